package dev.permacode.pipeline.files;

import dev.permacode.client.RowStream;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Cursor;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.Progress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends files' values to a load or an encoder, and afterwards writes the files with their codes.
 */
public final class Encoding {
  private record Section(Column column, int index, RowStream stream) {
    long approximateBytes() {
      return column.input().sectionBytes(index);
    }
  }

  private final List<Column> columns;
  private final Progress progress;
  private final List<List<Section>> sectionsByFile = new ArrayList<>();
  private final LongAdder rows = new LongAdder();
  private final LongAdder nulls = new LongAdder();
  private final LongAdder rowsWritten = new LongAdder();
  private final LongAdder rowsWithoutCode = new LongAdder();

  public Encoding(List<Column> columns, Supplier<RowStream> streams, Progress progress) {
    this.columns = columns;
    this.progress = progress;
    for (Column column : columns) {
      List<Section> sections = new ArrayList<>();
      for (int index = 0; index < column.input().sections(); index++) {
        sections.add(new Section(column, index, streams.get()));
      }
      sectionsByFile.add(sections);
    }
  }

  public void read() throws IOException, InterruptedException {
    progress.show("Reading", () -> Column.bytesRead(columns), Column.totalBytes(columns));
    Parallel.forEach(
        sectionsByFile.stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(Section::approximateBytes).reversed())
            .toList(),
        this::read);
  }

  private void read(Section section) throws InterruptedException {
    try (Batches<Strings> batches = section.column().input().readValues(section.index())) {
      for (Strings batch; (batch = batches.next()) != null; ) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        section.stream().add(batch);
        rows.add(batch.count());
        nulls.add(batch.nullCount());
      }
    }
    section.stream().end();
  }

  /** Writes the codes as they come: a row without one is a null. */
  public void write(Output output, long version, Layout layout)
      throws IOException, InterruptedException {
    write(output, version, layout, false);
  }

  /** Writes nothing if a value has no code, and says where it is. */
  public void writeOrRefuseMiss(Output output, long version, Layout layout)
      throws IOException, InterruptedException {
    write(output, version, layout, true);
  }

  private void write(Output output, long version, Layout layout, boolean refuseMiss)
      throws IOException, InterruptedException {
    progress.show("Writing", rowsWritten::sum, rows());
    if (output instanceof StandardOutput) {
      progress.hide();
    }
    output.write(
        version,
        (file, out) -> {
          List<Section> sections = sectionsByFile.get(file);
          columns
              .get(file)
              .input()
              .writeCodes(
                  out, layout, index -> new SectionCodes(sections, index, version, refuseMiss));
        });
  }

  public long rows() {
    return rows.sum();
  }

  public long nulls() {
    return nulls.sum();
  }

  /** Known once the codes are written. */
  public long misses() {
    return rowsWithoutCode.sum() - nulls();
  }

  /** A null and a miss both come without a code. Only reading the values again tells them apart. */
  private final class SectionCodes implements Batches<Codes> {
    private final List<Section> sections;
    private final Section section;
    private final long version;
    private final boolean refuseMiss;
    private long rowsBefore;
    private @Nullable Cursor<Strings> values;
    private long valuesPassed;

    SectionCodes(List<Section> sections, int index, long version, boolean refuseMiss) {
      this.sections = sections;
      this.section = sections.get(index);
      this.version = version;
      this.refuseMiss = refuseMiss;
    }

    @Override
    public @Nullable Codes next() {
      Codes codes = section.stream().borrowNextCodes();
      if (codes == null) {
        return null;
      }
      int withoutCode = codes.gaps();
      if (refuseMiss && withoutCode > 0) {
        refuseMisses(codes);
      }
      rowsBefore += codes.count();
      rowsWritten.add(codes.count());
      rowsWithoutCode.add(withoutCode);
      return codes;
    }

    private void refuseMisses(Codes codes) {
      for (int row = 0; row < codes.count(); row++) {
        if (!codes.has(row) && !isNull(rowsBefore + row)) {
          throw missing(rowsBefore + row);
        }
      }
    }

    private boolean isNull(long row) {
      if (values == null) {
        values = Cursor.overValues(section.column().input().readValues(section.index()));
      }
      for (; valuesPassed <= row; valuesPassed++) {
        if (!values.advance()) {
          throw section.column().source().changed();
        }
      }
      return values.batch().isNull(values.row());
    }

    private PermacodeException missing(long row) {
      long earlier =
          sections.stream().limit(section.index()).mapToLong(other -> other.stream().rows()).sum();
      return section
          .column()
          .source()
          .invalid(
              "row " + (earlier + row + 1),
              "this value is not in version %d. Load it first, or use --missing null."
                  .formatted(version));
    }

    @Override
    public void close() {
      if (values != null) {
        values.close();
      }
    }
  }
}

package dev.permacode.pipeline.columns;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Mark;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.client.values.Inspection;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Cursor;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.output.Output;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.Progress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Sends files' values to a load or an encoder, and afterwards writes the files with their codes.
 */
public final class Encoding {
  private record Section(Column column, int index, Inspection.Section cells, RowStream stream) {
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

  public Encoding(
      List<Column> columns,
      Function<Column, Inspection> inspections,
      Supplier<RowStream> streams,
      Progress progress) {
    this.columns = columns;
    this.progress = progress;
    for (Column column : columns) {
      List<Section> sections = new ArrayList<>();
      Inspection inspection = inspections.apply(column);
      for (int index = 0; index < column.input().sections(); index++) {
        sections.add(new Section(column, index, inspection.section(index), streams.get()));
      }
      sectionsByFile.add(sections);
    }
  }

  /** Reads the columns into the snapshot's encoder, and finishes that. */
  public static Encoding lookUp(
      List<Column> columns,
      Reading reading,
      Doubts doubts,
      Snapshot snapshot,
      BulkEncoder encoder,
      Progress progress)
      throws IOException, InterruptedException {
    Encoding encoding =
        new Encoding(
            columns,
            column -> column.inspection(reading, doubts, snapshot),
            encoder::newStream,
            progress);
    encoding.read();
    progress.show("Looking up");
    encoder.finish();
    return encoding;
  }

  /** Returns how many rows there are. */
  public long read() throws IOException, InterruptedException {
    progress.show("Reading", () -> Column.bytesRead(columns), Column.totalBytes(columns));
    Parallel.forEach(
        sectionsByFile.stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(Section::approximateBytes).reversed())
            .toList(),
        this::readSection);
    return rows();
  }

  private void readSection(Section section) throws InterruptedException {
    try (Batches<Strings> batches = section.column().input().readValues(section.index())) {
      for (Strings batch; (batch = batches.next()) != null; ) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        Strings values = section.cells().read(batch);
        section.stream().add(values);
        rows.add(values.count());
        nulls.add(values.nullCount());
      }
    }
    section.cells().end();
    section.stream().end();
  }

  /** Once an encoder has finished: refuses the first value that has no code. */
  public void refuseMisses(long version) {
    for (List<Section> sections : sectionsByFile) {
      long earlier = 0;
      for (Section section : sections) {
        OptionalLong miss = section.stream().firstMiss();
        if (miss.isPresent()) {
          throw section
              .column()
              .source()
              .invalid(
                  "row " + (earlier + miss.getAsLong() + 1),
                  "this value is not in version %d. Load it first, or use --missing null."
                      .formatted(version));
        }
        earlier += section.stream().rows();
      }
    }
  }

  /** Writes the codes as they come: a row without one is a null. */
  public void write(Output output, Mark mark, Layout layout)
      throws IOException, InterruptedException {
    progress.show("Writing", rowsWritten::sum, rows());
    output.write(
        mark,
        (file, to) -> {
          List<Section> sections = sectionsByFile.get(file);
          columns
              .get(file)
              .input()
              .writeCodes(to, layout, index -> codesOf(sections.get(index).stream()));
          return rowsOf(file);
        });
  }

  /**
   * In place of writing: refuses a row whose code, in another column of its file, is not its own.
   */
  public void checkAgainst(List<Column> codes, Snapshot snapshot)
      throws IOException, InterruptedException {
    Parallel.forEach(
        IntStream.range(0, columns.size()).boxed().toList(),
        file -> {
          long row = 0;
          Column written = codes.get(file);
          for (Section section : sectionsByFile.get(file)) {
            try (Cursor<Codes> right = Cursor.overCodes(codesOf(section.stream()));
                Cursor<Codes> found =
                    Cursor.overCodes(written.input().readCodes(section.index()))) {
              for (; right.advance(); row++) {
                if (!found.advance()) {
                  throw written.source().changed();
                }
                long code = found.batch().array()[found.row()];
                if (code != Codes.NONE && code != right.batch().array()[right.row()]) {
                  throw written
                      .source()
                      .invalid(
                          "row " + (row + 1),
                          "%d is not the code of this row's value in %s. Load the values again."
                              .formatted(code, snapshot));
                }
              }
            }
          }
        });
  }

  public long rowsOf(int file) {
    return sectionsByFile.get(file).stream().mapToLong(section -> section.stream().rows()).sum();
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

  private Batches<Codes> codesOf(RowStream stream) {
    return () -> {
      Codes codes = stream.borrowNextCodes();
      if (codes != null) {
        rowsWritten.add(codes.count());
        rowsWithoutCode.add(codes.gaps());
      }
      return codes;
    };
  }
}

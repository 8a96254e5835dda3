package dev.permacode.pipeline.columns;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Mark;
import dev.permacode.client.Origin;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Cursor;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.output.Output;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.Progress;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends files' values to a load or an encoder, and afterwards writes the files with their codes.
 */
public final class Encoding {
  private final List<Column> columns;
  private final Progress progress;
  private final List<List<Section>> sectionsByFile = new ArrayList<>();
  private final LongAdder rowsWritten = new LongAdder();
  private final LongAdder rowsWithoutCode = new LongAdder();

  /** The spool is for the invalid rows, and null if they are not to be listed. */
  public Encoding(
      List<Column> columns,
      Function<Origin, RowStream> streams,
      @Nullable Spool spool,
      Progress progress) {
    this.columns = columns;
    this.progress = progress;
    for (Column column : columns) {
      List<Section> sections = new ArrayList<>();
      while (sections.size() < column.input().sections()) {
        sections.add(new Section(column, sections, streams, spool));
      }
      sectionsByFile.add(sections);
    }
  }

  /** Reads the columns into the encoder, and finishes that. */
  public static Encoding lookUp(
      List<Column> columns, BulkEncoder encoder, @Nullable Spool spool, Progress progress)
      throws IOException, InterruptedException {
    Encoding encoding = new Encoding(columns, encoder::newStream, spool, progress);
    encoding.read();
    progress.show("Looking up");
    encoder.finish();
    return encoding;
  }

  /** Returns how many rows there are. */
  public long read() throws IOException, InterruptedException {
    progress.show("Reading", () -> Column.bytesRead(columns), Column.totalBytes(columns));
    Comparator<Section> bySize =
        Comparator.comparingLong(each -> each.column.input().sectionBytes(each.index));
    Parallel.forEach(sections().stream().sorted(bySize.reversed()).toList(), Section::read);
    return rows();
  }

  private List<Section> sections() {
    return sectionsByFile.stream().flatMap(List::stream).toList();
  }

  /** Once an encoder has finished: refuses a value that is invalid or has no code. */
  public void requireCodes(Snapshot snapshot) {
    for (Section section : sections()) {
      Section.Cell invalid = section.firstInvalid();
      if (invalid != null) {
        throw snapshot.invalid(
            invalid.bytes(), section.place(invalid.row()), "Correct it, or use --missing null.");
      }
      OptionalLong miss = section.stream.firstMiss();
      if (miss.isPresent()) {
        throw PermacodeException.invalid(
            "%s: this value is not in version %d. Load it first, or use --missing null."
                .formatted(section.place(miss.getAsLong()), snapshot.version()));
      }
    }
  }

  /**
   * Writes the codes as they come: a row without one is a null. Returns where the invalid rows are
   * listed, if they are.
   */
  public @Nullable String write(Output output, Mark mark, Layout layout)
      throws IOException, InterruptedException {
    progress.show("Writing", rowsWritten::sum, rows());
    String list = invalid() == 0 ? null : output.listInvalid(out -> listInvalid(layout, out));
    output.write(
        mark,
        (file, to) -> {
          List<Section> sections = sectionsByFile.get(file);
          columns
              .get(file)
              .input()
              .writeCodes(to, layout, index -> codesOf(sections.get(index).stream));
          return rowsOf(file);
        });
    return list;
  }

  private void listInvalid(Layout layout, OutputStream out) throws IOException {
    for (Section section : sections()) {
      section.listInvalid(layout, out);
    }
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
            try (Cursor<Codes> right = Cursor.overCodes(codesOf(section.stream));
                Cursor<Codes> found = Cursor.overCodes(written.input().readCodes(section.index))) {
              for (; right.advance(); row++) {
                if (!found.advance()) {
                  throw written.source().changed();
                }
                long code = found.batch().array()[found.row()];
                if (code != right.batch().array()[right.row()]) {
                  throw written
                      .source()
                      .invalid(
                          "row " + (row + 1),
                          "%s is not the code of this row's value in %s. Load the values again."
                              .formatted(code == Codes.NONE ? "a null" : code, snapshot));
                }
              }
            }
          }
        });
  }

  public long rowsOf(int file) {
    return sectionsByFile.get(file).stream().mapToLong(section -> section.stream.rows()).sum();
  }

  public long rows() {
    return sum(RowStream::rows);
  }

  public long nulls() {
    return sum(RowStream::nulls);
  }

  public long invalid() {
    return sum(RowStream::invalid);
  }

  private long sum(ToLongFunction<RowStream> count) {
    return sections().stream().map(section -> section.stream).mapToLong(count).sum();
  }

  /** Known once the codes are written. */
  public long misses() {
    return rowsWithoutCode.sum() - nulls() - invalid();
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

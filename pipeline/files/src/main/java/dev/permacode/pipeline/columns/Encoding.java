package dev.permacode.pipeline.columns;

import dev.permacode.client.Origin;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Cursor;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One column of some files, on its way through a load or an encoder. */
public final class Encoding {
  private final List<Column> columns;

  private final List<List<ColumnSection>> sectionsByFile = new ArrayList<>();
  private final LongAdder rowsWritten = new LongAdder();
  private final LongAdder rowsWithoutCode = new LongAdder();

  /** The spool is for the invalid rows, and null if they are not to be listed. */
  public Encoding(
      List<Column> columns, Function<Origin, RowStream> streams, @Nullable Spool spool) {
    this.columns = columns;
    for (Column column : columns) {
      List<ColumnSection> sections = new ArrayList<>();
      while (sections.size() < column.input().sections()) {
        sections.add(new ColumnSection(column, sections, streams, spool));
      }
      sectionsByFile.add(sections);
    }
  }

  List<Column> files() {
    return columns;
  }

  long rowsWritten() {
    return rowsWritten.sum();
  }

  List<ColumnSection> sectionsOf(int file) {
    return sectionsByFile.get(file);
  }

  List<ColumnSection> sections() {
    return sectionsByFile.stream().flatMap(List::stream).toList();
  }

  /** Once an encoder has finished: refuses a value that is invalid or has no code. */
  public void requireCodes(Snapshot snapshot) {
    for (ColumnSection section : sections()) {
      ColumnSection.Cell invalid = section.firstInvalid();
      if (invalid != null) {
        throw snapshot.invalid(
            invalid.bytes(), section.place(invalid.row()), "Correct it, or use --missing null.");
      }
      OptionalLong miss = section.stream.firstMiss();
      if (miss.isPresent()) {
        throw PermacodeException.invalid(
            "%s: this value is not in %s. Load it first, or use --missing null."
                .formatted(section.place(miss.getAsLong()), snapshot));
      }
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
          for (ColumnSection section : sectionsByFile.get(file)) {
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

  /** In place of writing: hands over every row's code, a batch at a time. */
  public void forEachCodes(Consumer<Codes> taker) {
    for (ColumnSection section : sections()) {
      try (Batches<Codes> batches = codesOf(section.stream)) {
        for (Codes codes; (codes = batches.next()) != null; ) {
          taker.accept(codes);
        }
      }
    }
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

  public Batches<Codes> codesOf(int file, int section) {
    return codesOf(sectionsByFile.get(file).get(section).stream);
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

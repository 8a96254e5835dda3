package dev.permacode.pipeline.columns;

import dev.permacode.client.Origin;
import dev.permacode.client.RowStream;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.text.SharedRead;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a column, which one thread reads into a stream of their own. */
final class ColumnSection implements Origin {
  record Cell(long row, String bytes) {}

  final Column column;
  final int index;
  final RowStream stream;
  private final List<ColumnSection> ofFile;
  private final @Nullable InvalidRows invalidRows;
  private @Nullable Cell firstInvalid;

  /** It is the next of the file's sections. Without a spool, its invalid rows are only counted. */
  ColumnSection(
      Column column,
      List<ColumnSection> ofFile,
      Function<Origin, RowStream> newStream,
      @Nullable Spool spool) {
    this.column = column;
    this.index = ofFile.size();
    this.ofFile = ofFile;
    this.invalidRows = spool == null ? null : new InvalidRows(spool);
    this.stream = newStream.apply(this);
  }

  void read() throws InterruptedException {
    addRows();
    end();
  }

  /** These are the same rows of each of the read's columns. */
  static void readTogether(List<ColumnSection> sections, SharedRead read)
      throws InterruptedException {
    try (Batches<List<Strings>> batches = read.readValues(sections.getFirst().index)) {
      for (List<Strings> columns; (columns = batches.next()) != null; ) {
        for (int i = 0; i < columns.size(); i++) {
          sections.get(i).add(columns.get(i));
        }
      }
    }
    sections.forEach(ColumnSection::end);
  }

  long bytes() {
    return column.input().sectionBytes(index);
  }

  private void add(Strings batch) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    stream.add(column.input().isText() ? batch.markAsText() : batch);
  }

  private void end() {
    stream.end();
    if (invalidRows != null) {
      invalidRows.flush();
    }
  }

  /** A frame of its own, so that the reader's pages are garbage while the stream ends. */
  private void addRows() throws InterruptedException {
    try (Batches<Strings> batches = column.input().readValues(index)) {
      for (Strings batch; (batch = batches.next()) != null; ) {
        add(batch);
      }
    }
  }

  @Override
  public void invalid(long row, String cell) {
    firstInvalid = firstInvalid == null ? new Cell(row, cell) : firstInvalid;
    if (invalidRows != null) {
      invalidRows.add(row, cell);
    }
  }

  @Nullable Cell firstInvalid() {
    return firstInvalid;
  }

  /** Codes alone may go to people who are not to see the values, and so may this list. */
  void listInvalid(Layout layout, boolean namesColumn, OutputStream out) throws IOException {
    if (invalidRows != null && firstInvalid != null) {
      boolean withValues = layout == Layout.WHOLE_TABLE && column.input().columnName() != null;
      invalidRows.list(
          column.fileName(),
          namesColumn ? column.input().columnName() : null,
          numberOf(0),
          withValues,
          out);
    }
  }

  @Override
  public String place(long row) {
    return column.source().name() + ", row " + numberOf(row);
  }

  /** In the file, from 1. */
  private long numberOf(long row) {
    long before = ofFile.stream().limit(index).mapToLong(earlier -> earlier.stream.rows()).sum();
    return column.input().rowsBefore(index).orElse(before) + row + 1;
  }

  @Override
  public boolean blankMayBeNull() {
    return column.input().emptyMayBeNull();
  }
}

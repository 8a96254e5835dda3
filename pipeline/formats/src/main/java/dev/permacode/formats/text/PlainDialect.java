package dev.permacode.formats.text;

import static dev.permacode.formats.text.OutputStyle.LINE_FEED;
import static dev.permacode.formats.text.OutputStyle.NOTHING;

import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One value a line. It also stands for a table that has no columns, and so no values. */
final class PlainDialect extends TableDialect {
  private PlainDialect(Table table) {
    super(table);
  }

  /** A table that has at most empty lines from {@code start} on. */
  static Dialect withoutColumns(TextFile file, long start) {
    return of(file, null, start, false);
  }

  static Dialect open(TextFile file, @Nullable String column) {
    String head = file.head();
    if (head.indexOf('\n') < 0 && head.stripTrailing().indexOf('\r') >= 0) {
      checkHasLineFeed(file);
    }
    int start = ByteOrderMark.skip(head);
    boolean marked = start > 0 && !head.startsWith(ByteOrderMark.TEXT, start);
    return of(file, column, start, marked);
  }

  /**
   * With {@code marked}, a line that starts with a byte order mark is taken for the start of a
   * second file, since this one starts with a mark that is not followed by another.
   */
  private static PlainDialect of(
      TextFile file, @Nullable String column, long start, boolean marked) {
    CellStyle style = CellStyle.of(file.framing(), RowShape.NO_DELIMITER);
    RowShape shape = new RowShape(RowShape.NO_DELIMITER, style, false, NOTHING, 1, 0);
    Function<Window, Rows> parser =
        window -> style == CellStyle.RAW ? new Lines(window, marked) : new CsvRows(window, shape);
    Table table = new Table(file, shape, List.of(), column, start, start, parser);
    return new PlainDialect(table);
  }

  /** A carriage return may be part of a value, unless the file has no other kind of line break. */
  private static void checkHasLineFeed(TextFile file) {
    try (Window window = file.window(new Span(0, Window.MAX_ROW_BYTES))) {
      while (window.nextBlock()) {
        if (ByteSearch.find(window.bytes, 0, window.limit, '\n') < window.limit) {
          return;
        }
      }
    }
    throw file.source()
        .invalid("its lines end in a carriage return alone. Save it with LF or CRLF line breaks.");
  }

  @Override
  public @Nullable String columnName() {
    return null;
  }

  @Override
  public OutputStyle output(NewColumn column, Layout layout) {
    CellStyle style = table.shape().style();
    CsvCells cells = new CsvCells(style, RowShape.NO_DELIMITER);
    byte[] none = column == NewColumn.VALUE ? cells.nullCell() : NOTHING;
    OutputStyle.ValueWriter values = style == CellStyle.RAW ? PlainDialect::writeValue : cells;
    return new OutputStyle(NOTHING, false, NOTHING, none, LINE_FEED, LINE_FEED, values);
  }

  static void writeValue(byte[] bytes, int start, int end, Sink out) {
    if (start == end) {
      throw cannotHold("is the empty string, which would be read as a null");
    }
    if (ByteSearch.find(bytes, start, end, '\n') < end || bytes[end - 1] == '\r') {
      throw cannotHold("has a line break in it");
    }
    out.add(bytes, start, end);
  }

  private static BadRow cannotHold(String reason) {
    return new BadRow(
        "a .txt file can't hold the value, because it " + reason + ". Use CSV or Parquet.");
  }

  private static final class Lines extends Rows {
    private final boolean marksStartFiles;

    Lines(Window window, boolean marksStartFiles) {
      super(window);
      this.marksStartFiles = marksStartFiles;
    }

    @Override
    boolean next() {
      boolean found = nextLine();
      if (rowEnd > rowStart && window.bytes[rowEnd - 1] == '\r') {
        throw new BadRow(
            "it ends in two carriage returns, as when line breaks are converted twice. Save the file with LF or CRLF line breaks.");
      }
      if (marksStartFiles && ByteOrderMark.starts(window.bytes, rowStart, rowEnd)) {
        throw new BadRow(
            "it starts with a byte order mark, as when files are joined. Give the files one by one, or remove the marks.");
      }
      value = window.bytes;
      valueStart = rowStart;
      valueLength = rowEnd > rowStart ? rowEnd - rowStart : NULL;
      return found;
    }

    /** Moves to the next line, which ends at LF, CRLF or the end of the file. */
    private boolean nextLine() {
      Window in = window;
      int end;
      while ((end = ByteSearch.find(in.bytes, in.position, in.limit, '\n')) == in.limit
          && !in.ended) {
        refill();
      }
      rowStart = in.position;
      in.position = Math.min(end + 1, in.limit);
      rowEnd = end > rowStart && in.bytes[end - 1] == '\r' ? end - 1 : end;
      return rowStart < in.limit;
    }

    @Override
    boolean copyOpenEnded(Sink out) {
      // The new column takes the place of the only one.
      return true;
    }
  }
}

package dev.permacode.formats.text;

import static dev.permacode.formats.text.OutputStyle.LINE_FEED;
import static dev.permacode.formats.text.OutputStyle.NOTHING;

import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One value a line. It also stands for a table that has no columns, and so no values. */
final class PlainDialect extends TableDialect {
  PlainDialect(TextFile file, long start) {
    super(new Table(file, shapeOf(file), List.of(), start));
  }

  private static RowShape shapeOf(TextFile file) {
    CellStyle style = CellStyle.of(file.framing(), Delimiter.NONE);
    return new RowShape(Delimiter.NONE, style, false, false, NOTHING, 1, 0);
  }

  static Dialect open(TextFile file) {
    String head = file.head();
    if (head.indexOf('\n') < 0 && head.stripTrailing().indexOf('\r') >= 0) {
      checkHasLineFeed(file);
    }
    return new PlainDialect(file, file.start());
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
  public Rows rows(Window window) {
    RowShape shape = table.shape();
    return shape.style() == CellStyle.RAW
        ? new Lines(window)
        : new CsvRows(window, shape, List.of(), false);
  }

  @Override
  public @Nullable String columnName() {
    return null;
  }

  @Override
  public List<String> newNames(List<String> originals, NewColumn kind, Layout layout) {
    return List.of();
  }

  @Override
  public OutputStyle output(List<String> originals, NewColumn kind, Layout layout) {
    CellStyle style = table.shape().style();
    CsvCells cells = new CsvCells(style, Delimiter.NONE, false);
    byte[] none = kind == NewColumn.VALUE ? cells.nullCell() : NOTHING;
    OutputStyle.ValueWriter values = style == CellStyle.RAW ? PlainDialect::writeValue : cells;
    return new OutputStyle(
        NOTHING, false, List.of(), List.of(NOTHING), none, false, LINE_FEED, LINE_FEED, values);
  }

  static void writeValue(byte[] bytes, int start, int end, ChunkSink out) {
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
    Lines(Window window) {
      super(window);
    }

    @Override
    boolean next() {
      boolean found = nextLine();
      if (rowEnd > rowStart && window.bytes[rowEnd - 1] == '\r') {
        throw new BadRow(
            "it ends in two carriage returns, as when line breaks are converted twice. Save the file with LF or CRLF line breaks.");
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
    boolean copyOpenEnded(ChunkSink out) {
      // The new column takes the place of the only one.
      return true;
    }
  }
}

package dev.permacode.formats.text;

import static dev.permacode.formats.text.OutputStyle.LINE_FEED;
import static dev.permacode.formats.text.OutputStyle.NOTHING;

import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One value a line. It also stands for a table that has neither a header nor rows.
 *
 * @param marksStartFiles whether a line that starts with a byte order mark is taken for the start
 *     of a second file, since this one starts with a mark that is not followed by another
 */
record PlainDialect(TextFile file, long start, boolean marksStartFiles) implements Dialect {
  /** A table that ends where its header would start. */
  static Dialect empty(TextFile file, long end) {
    return new PlainDialect(file, end, false);
  }

  static Dialect open(TextFile file) {
    String head = file.head();
    if (head.indexOf('\n') < 0 && head.stripTrailing().indexOf('\r') >= 0) {
      checkHasLineFeed(file);
    }
    int start = ByteOrderMark.skip(head);
    return new PlainDialect(file, start, start > 0 && !head.startsWith(ByteOrderMark.TEXT, start));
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
  public List<Span> sections(int sectionBytes) {
    return file.splitAtLines(start, sectionBytes);
  }

  @Override
  public Rows rows(Window window) {
    return new Lines(window, marksStartFiles);
  }

  @Override
  public OutputStyle output(NewColumn column, Layout layout) {
    return new OutputStyle(
        NOTHING, false, NOTHING, NOTHING, LINE_FEED, LINE_FEED, PlainDialect::writeValue);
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

    @Override
    boolean copyOpenEnded(Sink out) {
      // The new column takes the place of the only one.
      return true;
    }
  }
}

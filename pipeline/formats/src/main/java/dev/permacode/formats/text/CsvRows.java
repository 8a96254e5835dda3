package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses RFC 4180 rows as bytes. A row ends at LF, CRLF or CR. A quote means something only at the
 * start of a cell; {@link CsvSections} relies on the same rule.
 */
final class CsvRows extends Rows {
  private static final int MOST_COLUMNS = 100_000;

  private final int delimiter;
  private final byte[] header;
  private final int columns;
  private final int wanted;
  private byte[] unescaped = OutputStyle.NOTHING;
  private @Nullable List<String> names;

  CsvRows(Window window, int delimiter, byte[] header, int columns, int wanted) {
    super(window);
    this.delimiter = delimiter;
    this.header = header;
    this.columns = columns;
    this.wanted = wanted;
  }

  /** The cells of the next row that isn't an empty line, or none at the end of the file. */
  List<String> readHeader() {
    List<String> cells = new ArrayList<>();
    names = cells;
    while (next()) {
      if (rowEnd > rowStart) {
        return cells;
      }
    }
    return List.of();
  }

  @Override
  boolean next() {
    while (true) {
      rowStart = window.position;
      if (rowStart == window.limit && window.ended) {
        return false;
      }
      if (parseRow()) {
        return true;
      }
      refill();
    }
  }

  /** False if the row may go on past the window. */
  private boolean parseRow() {
    byte[] bytes = window.bytes;
    int limit = window.limit;
    int cells = 0;
    int at = rowStart - 1;
    valueLength = NULL;
    if (names != null) {
      names.clear();
    }
    do {
      int start = at + 1;
      boolean quoted = start < limit && bytes[start] == '"';
      at =
          quoted
              ? afterQuotes(start)
              : ByteSearch.findAny(bytes, start, limit, delimiter, '\n', '\r');
      // Two bytes are needed to tell CR from CRLF.
      if (at + 1 >= limit && !window.ended) {
        return false;
      }
      if (cells++ == wanted || names != null) {
        takeCell(start, at, quoted);
      }
    } while (at < limit && bytes[at] == delimiter);
    endRow(at, cells);
    return true;
  }

  private int afterQuotes(int openingQuote) {
    int limit = window.limit;
    int at = openingQuote;
    do {
      at = ByteSearch.find(window.bytes, at + 1, limit, '"') + 1;
    } while (at < limit && window.bytes[at] == '"');
    if (at > limit && window.ended) {
      throw new BadRow("a quote is never closed. Check whether the file was cut short.");
    }
    return at;
  }

  private void takeCell(int start, int end, boolean quoted) {
    value = window.bytes;
    valueStart = start;
    valueLength = end > start ? end - start : NULL;
    if (quoted) {
      unquote(start + 1, end - 1);
    }
    if (names != null) {
      if (names.size() == MOST_COLUMNS) {
        throw new BadRow("it has more than the " + MOST_COLUMNS + " columns allowed.");
      }
      names.add(new String(value, valueStart, Math.max(0, valueLength), UTF_8));
    }
  }

  private void unquote(int start, int end) {
    byte[] bytes = window.bytes;
    valueStart = start;
    valueLength = end - start;
    if (ByteSearch.find(bytes, start, end, '"') == end) {
      return;
    }
    if (unescaped.length < valueLength) {
      unescaped = new byte[2 * valueLength];
    }
    value = unescaped;
    valueStart = 0;
    valueLength = 0;
    for (int at = start; at < end; at += bytes[at] == '"' ? 2 : 1) {
      unescaped[valueLength++] = bytes[at];
    }
  }

  private void endRow(int end, int cells) {
    byte[] bytes = window.bytes;
    int limit = window.limit;
    if (end < limit && bytes[end] != '\n' && bytes[end] != '\r') {
      throw new BadRow(
          "text follows a closing quote. Look for a quote that is not closed, or one inside a"
              + " quoted cell that is not doubled. A backslash doesn't escape a quote.");
    }
    if (cells != columns && end > rowStart && names == null) {
      throw new BadRow(
          "the row has "
              + (cells == 1 ? "1 cell" : cells + " cells")
              + " but the header has "
              + columns
              + ". Look for a cell that needs quotes, or a row that was cut short.");
    }
    if (repeatsHeader(end)) {
      throw new BadRow(
          "it repeats the header, as when files are joined. Give the files one by one, or remove the line.");
    }
    boolean crlf = end + 1 < limit && bytes[end] == '\r' && bytes[end + 1] == '\n';
    rowEnd = end;
    window.position = Math.min(limit, end + (crlf ? 2 : 1));
  }

  /** With one column and no byte order mark, such a row may well be a value. */
  private boolean repeatsHeader(int end) {
    int start = end - header.length;
    boolean fits =
        start == rowStart
            ? columns > 1
            : columns > 0
                && start == rowStart + ByteOrderMark.LENGTH
                && ByteOrderMark.starts(window.bytes, rowStart, start);
    return fits && Arrays.equals(window.bytes, start, end, header, 0, header.length);
  }

  @Override
  boolean copyOpenEnded(Sink out) {
    if (rowEnd == rowStart && columns > 1) {
      return false;
    }
    out.add(window.bytes, rowStart, rowEnd);
    out.add(delimiter);
    return true;
  }
}

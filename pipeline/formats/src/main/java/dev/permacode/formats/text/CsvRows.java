package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts rows into cells, as bytes, in any {@link CellStyle}. A quote means something only at the
 * start of a cell; {@link CsvSections} relies on the same rule.
 */
final class CsvRows extends Rows {
  private static final int MOST_COLUMNS = 100_000;
  private static final String OTHER_STYLES =
      " If PostgreSQL or MySQL wrote the file, use --escape backslash; if Spark, --escape spark."
          + " --quote double and --quote none say whether quotes enclose cells.";

  private final RowShape shape;
  private final CellStyle style;
  private final int delimiter;
  private final int searchedDelimiter;
  private final int wanted;
  private final boolean returnEndsRow;
  private final boolean quotesAreCertain;
  private final CellText text;
  private int columns;
  private boolean strict;
  private @Nullable List<String> names;

  CsvRows(Window window, RowShape shape) {
    super(window);
    this.shape = shape;
    style = shape.style();
    delimiter = shape.delimiter();
    searchedDelimiter = delimiter == RowShape.NO_DELIMITER ? '\n' : delimiter;
    wanted = shape.wanted();
    columns = shape.columns();
    returnEndsRow = shape.linesEndInReturn() || style == CellStyle.RFC_4180;
    quotesAreCertain = CellStyle.alwaysHasQuotes(delimiter);
    text = new CellText(shape);
  }

  /** From now on, refuses any cell that no writer of the style would have written. */
  void beStrict() {
    strict = true;
  }

  /** The cells of the next row that isn't an empty line, or none at the end of the file. */
  List<String> readCells() {
    List<String> cells = new ArrayList<>();
    names = cells;
    try {
      while (next()) {
        if (rowEnd > rowStart) {
          return cells;
        }
      }
      return List.of();
    } finally {
      names = null;
    }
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
    rivals = 0;
    if (names != null) {
      names.clear();
    }
    do {
      int start = at + 1;
      boolean quoted = start < limit && bytes[start] == '"' && style.hasQuotes();
      at = quoted ? afterQuotes(start, cells == wanted) : endOfBareCell(start);
      // Two bytes are needed to tell CR from CRLF.
      if (at + 1 >= limit && !window.ended) {
        return false;
      }
      if (strict && !text.isAsWritten(bytes, start, at, quoted)) {
        throw new BadRow("a cell is not in the style.");
      }
      if (names != null) {
        addName(names, start, at, quoted);
      } else if (cells == wanted) {
        text.take(bytes, start, at, quoted, this);
      }
      cells++;
    } while (at < limit && bytes[at] == delimiter);
    endRow(at, cells);
    return true;
  }

  private int endOfBareCell(int start) {
    byte[] bytes = window.bytes;
    int limit = window.limit;
    for (int at = start; ; at++) {
      at = ByteSearch.findAny(bytes, at, limit, searchedDelimiter, '\n', '\r');
      if (at == limit || style == CellStyle.RFC_4180 || endsCell(start, at)) {
        return at;
      }
    }
  }

  private boolean endsCell(int start, int at) {
    byte[] bytes = window.bytes;
    if (style.escapes(false) && isEscaped(start, at)) {
      return false;
    }
    return bytes[at] != '\r' || returnEndsRow || at + 1 == window.limit || bytes[at + 1] == '\n';
  }

  private boolean isEscaped(int cellStart, int at) {
    int first = at;
    while (first > cellStart && window.bytes[first - 1] == '\\') {
      first--;
    }
    return (at - first) % 2 == 1;
  }

  private int afterQuotes(int openingQuote, boolean isWanted) {
    byte[] bytes = window.bytes;
    int limit = window.limit;
    int at = openingQuote;
    while ((at = ByteSearch.findAny(bytes, at + 1, limit, '"', '\n', '\n')) < limit) {
      if (bytes[at] == '\n') {
        // Any lines at all could be the rows of a lone column.
        rivals |= columns == 1 && quotesAreCertain ? 0 : Rivals.WITHOUT_QUOTES;
      } else if (style != CellStyle.RFC_4180) {
        if (!isEscaped(openingQuote, at)) {
          break;
        }
      } else {
        if (bytes[at - 1] == '\\') {
          rivals |= Rivals.ESCAPING_IN_QUOTES;
        }
        if (at + 1 == limit || bytes[at + 1] != '"') {
          break;
        }
        at++;
      }
    }
    if (at == limit && window.ended) {
      throw new BadRow(
          "a quote is never closed. Check whether the file was cut short." + OTHER_STYLES);
    }
    if (!quotesAreCertain && isWanted) {
      rivals |= Rivals.WITHOUT_QUOTES;
    }
    return at + 1;
  }

  private void addName(List<String> cells, int start, int end, boolean quoted) {
    if (cells.size() == MOST_COLUMNS) {
      throw new BadRow("it has more than the " + MOST_COLUMNS + " columns allowed.");
    }
    text.take(window.bytes, start, end, quoted, this);
    cells.add(new String(value, valueStart, Math.max(0, valueLength), UTF_8));
  }

  private void endRow(int end, int cells) {
    byte[] bytes = window.bytes;
    int limit = window.limit;
    if (end < limit && bytes[end] != '\n' && bytes[end] != '\r') {
      throw new BadRow(
          "text follows a closing quote. Look for a quote that is not closed, or one inside a"
              + " quoted cell that is not doubled."
              + OTHER_STYLES);
    }
    if (cells != columns && names == null) {
      checkCount(end, cells);
    }
    if (repeatsHeader(end)) {
      throw new BadRow(
          "it repeats the header, as when files are joined. Give the files one by one, or remove the line.");
    }
    int breakBytes = 1;
    if (end + 1 < limit && bytes[end] == '\r') {
      if (bytes[end + 1] == '\n') {
        breakBytes = 2;
      } else if (!shape.linesEndInReturn() && bytes[end + 1] != '\r') {
        rivals |= Rivals.WITHOUT_QUOTES;
      }
    }
    rowEnd = end;
    window.position = Math.min(limit, end + breakBytes);
  }

  private void checkCount(int end, int cells) {
    if (end == rowStart) {
      valueLength = NULL;
    } else if (columns == 0 && cells > wanted) {
      columns = cells;
    } else {
      throw new BadRow(
          "the row has %s but the %s has %d. Look for a cell that needs quotes, or a row that was cut short."
                  .formatted(
                      cells == 1 ? "1 cell" : cells + " cells",
                      shape.header().length > 0 ? "header" : "first",
                      columns)
              + OTHER_STYLES);
    }
  }

  /** With one column and no byte order mark, such a row may be a value, and is only doubted. */
  private boolean repeatsHeader(int end) {
    byte[] header = shape.header();
    int start = end - header.length;
    boolean fits =
        start == rowStart
            ? columns > 1
            : start == rowStart + ByteOrderMark.LENGTH
                && ByteOrderMark.starts(window.bytes, rowStart, start);
    return fits
        && header.length > 0
        && Arrays.equals(window.bytes, start, end, header, 0, header.length);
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

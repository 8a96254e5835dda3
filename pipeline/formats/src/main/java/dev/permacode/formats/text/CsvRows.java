package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts rows into cells, as bytes, in any {@link CellStyle}. A quote means something only at the
 * start of a cell; {@link CsvSections} relies on the same rule.
 */
final class CsvRows extends Rows {
  private static final int MOST_COLUMNS = 100_000;
  static final String RUNS_INTO_DELIMITER =
      "its last cell ends as the delimiter starts, so a new cell after it would be misread. Put"
          + " the cell between quotes, or write the new column alone, with --codes-only or"
          + " --values-only.";
  private static final String OTHER_STYLES = CellStyle.SAY_ESCAPE + CellStyle.SAY_QUOTE;

  private final RowShape shape;
  private final CellStyle style;
  private final Delimiter delimiter;
  private final int wanted;
  private final boolean returnEndsRow;
  private final boolean firstHitEndsCell;
  private final boolean checksLastCell;
  private final CellText text;
  private final Header header;
  private @Nullable List<String> names;
  private BitSet dropped = new BitSet();

  /** Where each cell of the row ends, if any is dropped. */
  private int[] cellEnds = {};

  /** With {@code gainsColumn}, it refuses a row that {@link #copyOpenEnded} would spoil. */
  CsvRows(Window window, RowShape shape, List<String> headerCells, boolean gainsColumn) {
    super(window);
    this.shape = shape;
    style = shape.style();
    delimiter = shape.delimiter();
    wanted = shape.wanted();
    returnEndsRow = shape.linesEndInReturn() || style == CellStyle.RFC_4180;
    firstHitEndsCell = style == CellStyle.RFC_4180 && delimiter.bytes.length <= 1;
    checksLastCell = gainsColumn && delimiter.bytes.length > 1;
    text = new CellText(shape);
    header = new Header(headerCells, shape);
  }

  /** Has copies of rows leave out the cells at these positions. */
  CsvRows dropping(BitSet positions) {
    dropped = positions;
    cellEnds = new int[positions.isEmpty() ? 0 : shape.columns()];
    return this;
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
    int width = delimiter.bytes.length;
    int at = rowStart - width;
    valueLength = NULL;
    hasQuotedLineBreak = false;
    bareReturns = 0;
    hasNullMarker = false;
    mayEscapeQuote = false;
    if (names != null) {
      names.clear();
    }
    int start;
    do {
      start = at + width;
      boolean quoted = start < limit && bytes[start] == '"' && style.hasQuotes();
      at = quoted ? afterQuotes(start) : endOfBareCell(start);
      // Three bytes are needed to tell the line breaks apart, and a delimiter may have more.
      if (at + 2 + width >= limit && !window.ended) {
        return false;
      }
      if (names != null) {
        addName(names, start, at, quoted);
      } else if (cells == wanted) {
        text.take(bytes, start, at, quoted, this);
      }
      hasNullMarker |= CellText.isNullMarker(bytes, start, at);
      if (cells < cellEnds.length) {
        cellEnds[cells] = at;
      }
      cells++;
    } while (at < limit && delimiter.isAt(bytes, at, limit));
    endRow(at, cells);
    if (checksLastCell
        && delimiter.startsEarlyAfter(bytes, start, at)
        && !endsInEscape(start, at)) {
      throw new BadRow(RUNS_INTO_DELIMITER);
    }
    return true;
  }

  private int endOfBareCell(int start) {
    byte[] bytes = window.bytes;
    int limit = window.limit;
    for (int at = start; ; at++) {
      at = ByteSearch.findAny(bytes, at, limit, delimiter.first, '\n', '\r');
      if (at == limit || firstHitEndsCell || endsCell(start, at)) {
        return at;
      }
    }
  }

  private boolean endsCell(int start, int at) {
    byte[] bytes = window.bytes;
    if (style.escapes(false) && isEscaped(start, at)) {
      return false;
    }
    if (bytes[at] != '\r') {
      return bytes[at] == '\n' || delimiter.isAt(bytes, at, window.limit);
    }
    boolean endsRow = returnEndsRow || at + 1 == window.limit || lineBreakBytes(at) > 1;
    bareReturns += endsRow ? 0 : 1;
    return endsRow;
  }

  /** Of the line break that starts there. */
  private int lineBreakBytes(int at) {
    byte[] bytes = window.bytes;
    int left = window.limit - at;
    if (left < 2 || bytes[at] != '\r') {
      return 1;
    }
    if (shape.doublesReturns() && left > 2 && bytes[at + 1] == '\r' && bytes[at + 2] == '\n') {
      return 3;
    }
    return bytes[at + 1] == '\n' ? 2 : 1;
  }

  private boolean endsInEscape(int cellStart, int end) {
    return style.escapes(false) && isEscaped(cellStart, end - 1);
  }

  private boolean isEscaped(int cellStart, int at) {
    int first = at;
    while (first > cellStart && window.bytes[first - 1] == '\\') {
      first--;
    }
    return (at - first) % 2 == 1;
  }

  private int afterQuotes(int openingQuote) {
    byte[] bytes = window.bytes;
    int limit = window.limit;
    int at = openingQuote;
    boolean isFirst = true;
    int lineEnd = shape.linesEndInReturn() ? '\r' : '\n';
    while ((at = ByteSearch.findAny(bytes, at + 1, limit, '"', '\n', lineEnd)) < limit) {
      if (bytes[at] != '"') {
        hasQuotedLineBreak = true;
      } else if (style != CellStyle.RFC_4180) {
        if (!isEscaped(openingQuote, at)) {
          break;
        }
      } else {
        mayEscapeQuote |= bytes[at - 1] == '\\' && isFirst && isEscaped(openingQuote, at);
        isFirst = false;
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
    rowEnd = end;
    if (cells != shape.columns() && names == null) {
      checkEmpty(cells);
    }
    if (header.isRepeatedBy(this)) {
      throw new BadRow(
          "it repeats the header, as when files are joined. Give the files one by one, or remove the line.");
    }
    int breakBytes = lineBreakBytes(end);
    endsInOddReturn =
        breakBytes == 1
            && !shape.linesEndInReturn()
            && end + 1 < limit
            && bytes[end] == '\r'
            && bytes[end + 1] != '\r';
    window.position = Math.min(limit, end + breakBytes);
  }

  /** A line of spaces counts as an empty one, where it can't be a row. */
  private void checkEmpty(int cells) {
    if (!text().isBlank()) {
      throw new BadRow(
          "the row has %s but the %s has %d. Look for a cell that needs quotes, a row that was cut short, or lines above the table, which --skip-rows passes over."
                  .formatted(
                      cells == 1 ? "1 cell" : cells + " cells",
                      shape.header().length > 0 ? "header" : "first",
                      shape.columns())
              + OTHER_STYLES);
    }
    rowEnd = rowStart;
    valueLength = NULL;
  }

  @Override
  boolean isEmptyLine() {
    return rowEnd == rowStart && shape.columns() > 1;
  }

  @Override
  boolean copyOpenEnded(ChunkSink out) {
    if (isEmptyLine()) {
      return false;
    }
    int start = rowStart;
    int width = delimiter.bytes.length;
    for (int cell = -1; (cell = dropped.nextSetBit(cell + 1)) >= 0; ) {
      out.add(window.bytes, start, cell == 0 ? start : cellEnds[cell - 1] + width);
      start = cellEnds[cell] + width;
    }
    if (start <= rowEnd) {
      out.add(window.bytes, start, rowEnd);
      out.add(delimiter.bytes);
    }
    return true;
  }
}

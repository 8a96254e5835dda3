package dev.permacode.formats.text;

/**
 * What it takes to cut a table's rows into cells.
 *
 * @param linesEndInReturn whether the file's first line ends in a carriage return alone
 * @param doublesReturns whether CR CR LF is one line break, as Python's csv module writes on
 *     Windows
 * @param header the header's row, or nothing
 * @param columns how many cells each row has
 */
record RowShape(
    Delimiter delimiter,
    CellStyle style,
    boolean linesEndInReturn,
    boolean doublesReturns,
    byte[] header,
    int columns,
    int wanted) {
  /** For reading a first row, of which nothing is known yet. */
  static RowShape ofFirstRow(TextFile file, Delimiter delimiter) {
    CellStyle style = CellStyle.of(file.framing(), delimiter);
    return new RowShape(delimiter, style, file.linesEndInReturn(), true, OutputStyle.NOTHING, 0, 0);
  }

  RowShape with(byte[] headerRow, int columnCount, int wantedColumn) {
    return new RowShape(
        delimiter, style, linesEndInReturn, doublesReturns, headerRow, columnCount, wantedColumn);
  }

  /** Once the first row has shown its line break. */
  RowShape endingIn(byte[] lineBreak) {
    return new RowShape(
        delimiter, style, linesEndInReturn, lineBreak.length > 2, header, columns, wanted);
  }

  /** Whether nearly all of the row's lines have a row's delimiters, if quotes mean nothing. */
  boolean linesAreRows(Rows row) {
    byte[] bytes = row.window.bytes;
    int lineEnd = linesEndInReturn ? '\r' : '\n';
    int lines = 0;
    int rows = 0;
    for (int start = row.rowStart, end; start < row.rowEnd; start = end + 1) {
      end = ByteSearch.findAny(bytes, start, row.rowEnd, '\n', lineEnd, lineEnd);
      if (end > start && !(end == start + 1 && bytes[start] == '\r')) {
        lines++;
        rows += isRow(bytes, start, end) ? 1 : 0;
      }
    }
    // Any line is a row of a lone column, so there it takes one between the quotes' own.
    return 4 * rows > 3 * lines && (columns > 1 || lines > 2);
  }

  /** With a backslash as an escape, or as an ordinary character. */
  private boolean isRow(byte[] bytes, int start, int end) {
    int cellsInLine = 1;
    int escaped = 0;
    boolean escapes = false;
    for (int at = start; at < end; at++) {
      if (delimiter.isAt(bytes, at, end)) {
        cellsInLine++;
        escaped += escapes ? 1 : 0;
      }
      escapes = bytes[at] == '\\' && !escapes;
    }
    return cellsInLine == columns || cellsInLine - escaped == columns;
  }
}

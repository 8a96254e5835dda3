package dev.permacode.formats.text;

/**
 * What it takes to cut a table's rows into cells.
 *
 * @param linesEndInReturn whether the file's first line ends in a carriage return alone
 * @param header the header's row, or nothing
 * @param columns how many cells each row has
 */
record RowShape(
    Delimiter delimiter,
    CellStyle style,
    boolean linesEndInReturn,
    byte[] header,
    int columns,
    int wanted) {
  /** For reading a first row, of which nothing is known yet. */
  static RowShape ofFirstRow(TextFile file, Delimiter delimiter) {
    CellStyle style = CellStyle.of(file.framing(), delimiter);
    return new RowShape(delimiter, style, file.linesEndInReturn(), OutputStyle.NOTHING, 0, 0);
  }

  RowShape with(byte[] headerRow, int columnCount, int wantedColumn) {
    return new RowShape(delimiter, style, linesEndInReturn, headerRow, columnCount, wantedColumn);
  }
}

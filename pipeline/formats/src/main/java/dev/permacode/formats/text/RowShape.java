package dev.permacode.formats.text;

/**
 * What it takes to cut a table's rows into cells.
 *
 * @param linesEndInReturn whether the file's first line ends in a carriage return alone
 * @param header the header's row, or nothing
 * @param columns how many cells each row has, or 0 for as many as the first
 */
record RowShape(
    int delimiter,
    CellStyle style,
    boolean linesEndInReturn,
    byte[] header,
    int columns,
    int wanted) {
  /** The delimiter of a file that has one value a line. No byte equals it. */
  static final int NO_DELIMITER = 256;

  /** For reading a first row, of which nothing is known yet. */
  static RowShape ofFirstRow(TextFile file, int delimiter) {
    CellStyle style = CellStyle.of(file.framing(), delimiter);
    return new RowShape(delimiter, style, file.linesEndInReturn(), OutputStyle.NOTHING, 0, 0);
  }

  RowShape with(CellStyle other) {
    return new RowShape(delimiter, other, linesEndInReturn, header, columns, wanted);
  }

  RowShape with(byte[] headerRow, int columnCount, int wantedColumn) {
    return new RowShape(delimiter, style, linesEndInReturn, headerRow, columnCount, wantedColumn);
  }
}

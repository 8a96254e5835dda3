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
}

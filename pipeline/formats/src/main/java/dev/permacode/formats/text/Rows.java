package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A parser that steps through the rows in a window, and finds one column's value in each. */
abstract class Rows {
  static final int NULL = -1;

  final Window window;

  /** The current row's place in the window, without its line break. */
  int rowStart;

  int rowEnd;

  /** The current value, until the next call. */
  byte[] value;

  int valueStart;

  /** {@link #NULL} for a null. */
  int valueLength;

  boolean valueIsQuoted;

  boolean hasQuotedLineBreak;

  /** Whether a carriage return alone ends the row, in a file whose other rows have line feeds. */
  boolean endsInOddReturn;

  /** How many carriage returns a table's row keeps as text, with no quotes or escape. */
  int bareReturns;

  /** Whether a cell of the row is a bare {@code \N}. */
  boolean hasNullMarker;

  /** Whether a backslash comes before the first quote after a cell's opening one. */
  boolean mayEscapeQuote;

  Rows(Window window) {
    this.window = window;
    value = window.bytes;
  }

  /** Moves to the next row, and says whether there is one. */
  abstract boolean next();

  /**
   * Copies the current row so that one more cell can follow. Copies nothing and gives false for an
   * empty line that should stay one.
   */
  abstract boolean copyOpenEnded(ChunkSink out);

  /** Whether the current line is no row of the table. */
  boolean isEmptyLine() {
    return rowEnd == rowStart;
  }

  /** Where in the file the current row starts, also when it could not be parsed. */
  final long rowOffset() {
    return window.offsetOf(rowStart);
  }

  /** Whether the file ends in the current row. */
  final boolean lacksLineBreak() {
    return rowEnd == window.limit;
  }

  /** The current row as it is written. */
  final String text() {
    return new String(window.bytes, rowStart, rowEnd - rowStart, UTF_8);
  }

  /** The current value, which must not be null. */
  final String valueText() {
    return new String(value, valueStart, valueLength, UTF_8);
  }

  final void refill() {
    rowStart = 0;
    window.refill();
  }
}

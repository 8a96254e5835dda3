package dev.permacode.formats.text;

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
  abstract boolean copyOpenEnded(Sink out);

  /** Where in the file the current row starts, also when it could not be parsed. */
  final long rowOffset() {
    return window.offsetOf(rowStart);
  }

  final void refill() {
    rowStart = 0;
    window.refill();
  }

  /** Moves to the next line, which ends at LF, CRLF or the end of the file. */
  final boolean nextLine() {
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
}

package dev.permacode.formats.text;

/**
 * How to write a file with a new column.
 *
 * @param header what comes before the first row
 * @param copiesRows whether each row starts with the input's row
 * @param opening what comes before the new cell
 * @param none the cell for a null
 * @param closing what comes after the new cell, with the line break
 * @param lineBreak all that is written for an empty line
 */
record OutputStyle(
    byte[] header,
    boolean copiesRows,
    byte[] opening,
    byte[] none,
    byte[] closing,
    byte[] lineBreak,
    ValueWriter values) {
  static final byte[] NOTHING = {};
  static final byte[] LINE_FEED = {'\n'};

  /** A null code that is alone in its row of a table. */
  static final byte[] LONE_NULL = {'"', '"'};

  /** Writes a value so that it reads back the same, or throws {@link BadRow}. */
  interface ValueWriter {
    /** The array must have {@link ByteSearch#SLACK}, as that of a batch of values does. */
    void write(byte[] bytes, int start, int end, Sink out);
  }
}

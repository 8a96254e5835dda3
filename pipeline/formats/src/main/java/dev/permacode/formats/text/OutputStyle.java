package dev.permacode.formats.text;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to write a file with new columns.
 *
 * @param header what comes before the first row
 * @param copiesRows whether each row starts with the input's row
 * @param dropped the columns that such a copy lacks
 * @param openings what comes before each new cell
 * @param none the cell for a null, unless the file can't hold one
 * @param keepsEmptyLines whether an empty line of the input stays one, where rows are not copied
 * @param closing what comes after the last new cell, with the line break
 * @param lineBreak all that is written for an empty line
 */
record OutputStyle(
    byte[] header,
    boolean copiesRows,
    List<String> dropped,
    List<byte[]> openings,
    byte @Nullable [] none,
    boolean keepsEmptyLines,
    byte[] closing,
    byte[] lineBreak,
    ValueWriter values) {
  static final byte[] NOTHING = {};
  static final byte[] LINE_FEED = {'\n'};

  /** A null code that is alone in its row of a table. */
  static final byte[] LONE_NULL = {'"', '"'};

  void writeNull(ChunkSink out) {
    if (none == null) {
      throw new BadRow(
          "its null would be an empty line, which many readers skip, and the later values would move"
              + " up to other rows. Leave out --values-only, or add --as-is for readers that keep"
              + " empty lines.");
    }
    out.add(none);
  }

  /** Writes a value so that it reads back the same, or throws {@link BadRow}. */
  interface ValueWriter {
    /** The array must have {@link ByteSearch#SLACK}, as that of a batch of values does. */
    void write(byte[] bytes, int start, int end, ChunkSink out);
  }
}

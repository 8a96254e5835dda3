package dev.permacode.core;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;

/**
 * The last 16 bytes of a bitmap's cell, which name the dictionary of its codes: the identity that
 * marks begin with, highest byte first, and then the letters {@code permdict}. Roaring says its own
 * length, so other readers stop before them.
 *
 * <p>A tag can only refuse a merge. It tells nothing of histories, and a merged cell keeps the tag
 * even if some of its parts had none.
 */
public final class DictionaryTag {
  public static final int BYTES = 2 * Long.BYTES;

  /** Stands for the dictionary of a cell that has no tag. */
  public static final long NONE = 0;

  /** The letters {@code permdict}. */
  private static final long ENDING = 0x7065726d64696374L;

  private DictionaryTag() {}

  /** Of a dictionary's identity, as a mark has it. */
  public static long of(String identity) {
    return HexFormat.fromHexDigitsToLong(identity);
  }

  /** The dictionary that the buffer's remaining bytes end with, or {@link #NONE}. */
  public static long atEndOf(ByteBuffer cell) {
    int end = cell.limit();
    return cell.remaining() >= BYTES && inOrderOf(cell, cell.getLong(end - Long.BYTES)) == ENDING
        ? inOrderOf(cell, cell.getLong(end - BYTES))
        : NONE;
  }

  /** Writes nothing for {@link #NONE}. */
  public static ByteBuffer put(ByteBuffer out, long dictionary) {
    return dictionary == NONE
        ? out
        : out.putLong(inOrderOf(out, dictionary)).putLong(inOrderOf(out, ENDING));
  }

  private static long inOrderOf(ByteBuffer buffer, long number) {
    return buffer.order() == ByteOrder.BIG_ENDIAN ? number : Long.reverseBytes(number);
  }

  /** Whether two cells are known to be of different dictionaries. */
  public static boolean differ(long one, long other) {
    return one != other && one != NONE && other != NONE;
  }
}

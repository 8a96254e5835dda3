package dev.permacode.core.strings;

import static dev.permacode.core.strings.PackedBlock.GROUP;

import dev.permacode.core.Bytes;

/**
 * A few strings of a stored block, in rising order, each with one of another block that it is to be
 * compared with. Reusable; not thread-safe.
 */
public final class IndexPairs {
  public static final int MOST = Long.SIZE;

  final int[] own = new int[MOST];
  final int[] others = new int[MOST];

  /** Where the stored keys start, once they have been placed. */
  final int[] starts = new int[MOST];

  int count;

  /** Sets a pair, and makes it the last. */
  public void setLast(int number, int ownIndex, int otherIndex) {
    own[number] = ownIndex;
    others[number] = otherIndex;
    count = number + 1;
  }

  void placeEvenly(int firstKey, int stride) {
    for (int i = 0; i < count; i++) {
      starts[i] = firstKey + own[i] * stride;
    }
  }

  /** The table of offsets would start at {@code table}, and the block at {@code block}. */
  void placeByOffsets(byte[] offsets, int table, Shapes shapes, byte[] bytes, int block) {
    for (int i = 0; i < count; i++) {
      starts[i] = block + Bytes.getInt(offsets, table + Integer.BYTES * (own[i] / GROUP));
    }
    // By the bits of its place in its group, since the processor can't predict a loop over that.
    for (int keys = 1; keys < GROUP; keys *= 2) {
      skip(keys, shapes, bytes);
    }
  }

  private void skip(int keys, Shapes shapes, byte[] bytes) {
    long chosen = 0;
    for (int i = count - 1; i >= 0; i--) {
      chosen = 2 * chosen + (-(own[i] & keys) >>> 31);
    }
    for (int round = 0; round < keys; round++) {
      for (long left = chosen; left != 0; left &= left - 1) {
        int i = Long.numberOfTrailingZeros(left);
        starts[i] += shapes.keyLength(bytes, starts[i]);
      }
    }
  }
}

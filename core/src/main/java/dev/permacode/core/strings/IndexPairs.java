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

  /** Room for one stored string. */
  final Strings unpacked = new Strings(1, 128);

  /** Sets a pair, and makes it the last. */
  public void setLast(int number, int ownIndex, int otherIndex) {
    if (number > 0 && ownIndex < own[number - 1]) {
      throw new IndexOutOfBoundsException(ownIndex);
    }
    own[number] = ownIndex;
    others[number] = otherIndex;
    count = number + 1;
  }

  public boolean has(int number, int ownIndex, int otherIndex) {
    return own[number] == ownIndex && others[number] == otherIndex;
  }

  void placeEvenly(int firstKey, int stride) {
    for (int i = 0; i < count; i++) {
      starts[i] = firstKey + own[i] * stride;
    }
  }

  /** A bit for each pair whose stored key, which has been placed, has the other's bytes. */
  long equalWords(byte[] stored, EvenKeys keys) {
    int stride = keys.shape().packedLength;
    long equal = -1L >>> (MOST - count);
    for (int word = 0; word < stride; word += Long.BYTES) {
      equal &= ~differing(stored, keys, Math.min(word, stride - Long.BYTES));
    }
    return equal;
  }

  private long differing(byte[] stored, EvenKeys keys, int inKey) {
    byte[] block = keys.block();
    int first = keys.start() + inKey;
    int stride = keys.shape().packedLength;
    long differing = 0;
    for (int i = 0; i < count; i++) {
      if (Bytes.getLong(stored, starts[i] + inKey)
          != Bytes.getLong(block, first + others[i] * stride)) {
        differing |= 1L << i;
      }
    }
    return differing;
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

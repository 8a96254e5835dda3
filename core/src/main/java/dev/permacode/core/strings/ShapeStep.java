package dev.permacode.core.strings;

import dev.permacode.core.Bytes;

/**
 * Up to eight positions of a {@link Shape}, handled as one word. A step is taken for many strings
 * at once, in plain loops over arrays of words, which the JIT turns into vector instructions.
 *
 * @param halfBits eight for each packed byte
 * @param letterGap from the character after '9' to the first letter
 */
record ShapeStep(
    int position,
    int packedPosition,
    long fixedMask,
    long fixedBytes,
    int digitShift,
    long digitMask,
    int halfBits,
    long letterGap) {

  private static final long ONES = 0x0101010101010101L;
  private static final long NIBBLES = 0x0F * ONES;

  void pack(byte[] source, int[] starts, int count, long[][] words, long[] wrong, long[] scratch) {
    Words.load(source, starts, position, count, scratch);
    if (fixedMask != 0) {
      checkFixed(scratch, wrong, count);
    }
    if (digitMask == 0) {
      return;
    }
    toNibbles(scratch, wrong, count);
    int word = packedPosition / Long.BYTES;
    int shift = 8 * (packedPosition % Long.BYTES);
    fold(scratch, words[word], 0, shift, count);
    if (shift + halfBits > Long.SIZE) {
      fold(scratch, words[word + 1], Long.SIZE - shift, 0, count);
    }
  }

  /** Fills in its digits' part of {@link Kernels.Routes#nibbles}. */
  void route(int[] nibbles) {
    int half = halfBits / Byte.SIZE;
    for (int digit = 0; digit < Long.bitCount(digitMask) / Byte.SIZE; digit++) {
      nibbles[position + digitShift / Byte.SIZE + digit] =
          2 * (packedPosition + digit % half) + digit / half;
    }
  }

  private void checkFixed(long[] words, long[] wrong, int count) {
    for (int i = 0; i < count; i++) {
      wrong[i] |= (words[i] & fixedMask) ^ fixedBytes;
    }
  }

  /** A character is a digit only if its nibble turns back into it. */
  private void toNibbles(long[] words, long[] wrong, int count) {
    for (int i = 0; i < count; i++) {
      long digits = (words[i] >>> digitShift) & digitMask;
      long nibbles = ((digits & NIBBLES) + ((digits >>> 6) & ONES) * 9) & NIBBLES;
      wrong[i] |= characters(nibbles) ^ digits;
      words[i] = nibbles;
    }
  }

  private void fold(long[] nibbles, long[] into, int right, int left, int count) {
    long half = (1L << halfBits) - 1;
    for (int i = 0; i < count; i++) {
      into[i] |= ((nibbles[i] & half) | ((nibbles[i] >>> halfBits) << 4)) >>> right << left;
    }
  }

  void unpack(
      byte[] source,
      int[] ats,
      byte[] target,
      int[] starts,
      int count,
      int length,
      long[] scratch) {
    Words.load(source, ats, packedPosition, count, scratch);
    expandAll(scratch, count);
    Words.store(scratch, count, target, starts, position, length - position);
  }

  void unpack(byte[] source, int at, byte[] target, int start) {
    Bytes.setLong(target, start + position, expand(Bytes.getInt(source, at + packedPosition)));
  }

  private void expandAll(long[] words, int count) {
    for (int i = 0; i < count; i++) {
      words[i] = expand(words[i]);
    }
  }

  private long expand(long packed) {
    long halves = packed & ((1L << halfBits) - 1);
    long nibbles = (halves & NIBBLES) | (((halves >>> 4) & NIBBLES) << halfBits);
    return (characters(nibbles) << digitShift) | fixedBytes;
  }

  private long characters(long nibbles) {
    long letters = ((nibbles + 6 * ONES) >>> 4) & ONES;
    return (nibbles + '0' * ONES + (((letters << Byte.SIZE) - letters) & (letterGap * ONES)))
        & digitMask;
  }
}

package dev.permacode.core.strings;

import java.util.Arrays;

/**
 * Sorts non-negative longs: in linear time when they are evenly spread, as hashes are. A stable
 * radix sort of their leading bits leaves so little out of order that insertion finishes the job.
 */
public final class UniformSort {
  private static final int MAX_DIGIT_BITS = 11;

  /** Beyond those that tell the keys apart on average. */
  private static final int SPARE_BITS = 5;

  private long[] spare = new long[0];
  private int[] ends = new int[0];

  /** Returns an array, valid until the next call, that starts with the sorted keys. Spoils them. */
  public long[] sort(long[] keys, int count) {
    long differing = 0;
    long falls = 0;
    for (int i = 1; i < count; i++) {
      differing |= keys[i] ^ keys[0];
      falls |= keys[i] - keys[i - 1];
    }
    if (falls >= 0) {
      return keys;
    }
    int top = bitLength(differing);
    int bits = Math.min(top, bitLength(count) + SPARE_BITS);
    int passes = count < 16 ? 0 : (bits + MAX_DIGIT_BITS - 1) / MAX_DIGIT_BITS;
    if (spare.length < count) {
      spare = new long[count + count / 8];
    }
    long[] from = keys;
    for (int pass = 0, shift = top - bits; pass < passes; pass++) {
      int digitBits = (top - shift) / (passes - pass);
      long[] to = pass % 2 == 0 ? spare : keys;
      findStarts(from, count, shift, 1 << digitBits);
      scatter(from, count, shift, (1 << digitBits) - 1, to);
      shift += digitBits;
      from = to;
    }
    if (!finishByInsertion(from, count)) {
      Arrays.sort(from, 0, count);
    }
    return from;
  }

  private void findStarts(long[] keys, int count, int shift, int digits) {
    if (ends.length < digits) {
      ends = new int[digits];
    }
    int[] counts = ends;
    Arrays.fill(counts, 0, digits, 0);
    for (int i = 0; i < count; i++) {
      counts[(int) (keys[i] >>> shift) & (digits - 1)]++;
    }
    for (int digit = 0, start = 0; digit < digits; digit++) {
      int size = counts[digit];
      counts[digit] = start;
      start += size;
    }
  }

  private void scatter(long[] keys, int count, int shift, int mask, long[] into) {
    int[] next = ends;
    for (int i = 0; i < count; i++) {
      into[next[(int) (keys[i] >>> shift) & mask]++] = keys[i];
    }
  }

  /** Gives up, and returns false, when the keys turn out to be clustered. */
  private static boolean finishByInsertion(long[] keys, int count) {
    long movesLeft = 128 + 8L * count;
    for (int i = 1; i < count && movesLeft >= 0; i++) {
      long key = keys[i];
      if (keys[i - 1] > key) {
        int at = i;
        for (; at > 0 && keys[at - 1] > key; at--) {
          keys[at] = keys[at - 1];
        }
        keys[at] = key;
        movesLeft -= i - at;
      }
    }
    return movesLeft >= 0;
  }

  static int bitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}

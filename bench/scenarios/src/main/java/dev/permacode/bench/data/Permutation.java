package dev.permacode.bench.data;

import java.math.BigInteger;

/** A keyed shuffle of 0..size-1 that needs no table, so any machine can compute any element. */
public final class Permutation {
  private static final int ROUNDS = 4;

  private final long size;
  private final long mask;
  private final int shift;
  private final long[] keys = new long[ROUNDS];
  private final long[] inverseFactors = new long[ROUNDS];

  public Permutation(long size, long key) {
    int bits = Math.max(2, Long.SIZE - Long.numberOfLeadingZeros(Math.max(1, size - 1)));
    this.size = size;
    this.mask = (1L << bits) - 1;
    this.shift = bits / 2;
    for (int round = 0; round < ROUNDS; round++) {
      keys[round] = random(key, round);
      inverseFactors[round] =
          BigInteger.valueOf(keys[round] | 1)
              .modInverse(BigInteger.ONE.shiftLeft(bits))
              .longValue();
    }
  }

  /** Element {@code index} of a SplitMix64 stream. For one key, no two indexes give one value. */
  public static long random(long key, long index) {
    long z = key + (index + 1) * 0x9e3779b97f4a7c15L;
    z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }

  /** Shuffles the next power of two, and walks the cycle until it is back in range. */
  public long apply(long index) {
    long x = index;
    do {
      for (long key : keys) {
        x = (x * (key | 1) + (key >>> 20)) & mask;
        x ^= x >>> shift;
      }
    } while (x >= size);
    return x;
  }

  /** The index at which {@link #apply} gives this element. */
  long invert(long element) {
    long x = element;
    do {
      for (int round = ROUNDS - 1; round >= 0; round--) {
        x ^= (x >>> shift) ^ (x >>> (2 * shift));
        x = ((x - (keys[round] >>> 20)) * inverseFactors[round]) & mask;
      }
    } while (x >= size);
    return x;
  }
}

package dev.permacode.core.strings;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;

/**
 * Codes, and gaps where there is none, in as few whole bytes each as their range needs: a width
 * (u8), a count (u32), a base (u64), each code less the base or 0 for none, and 8 bytes of padding.
 */
public final class PackedCodes {
  private static final int HEADER = 1 + Integer.BYTES + Long.BYTES;

  private PackedCodes() {}

  public static byte[] pack(long[] codes) {
    long base = Long.MAX_VALUE;
    long max = 0;
    for (long code : codes) {
      base = Math.min(base, (code - 1) & Long.MAX_VALUE);
      max = Math.max(max, code);
    }
    int width = max == 0 ? 0 : (UniformSort.bitLength(max - base) + 7) / 8;
    byte[] packed = new byte[HEADER + width * codes.length + Long.BYTES];
    packed[0] = (byte) width;
    Bytes.setInt(packed, 1, codes.length);
    Bytes.setLong(packed, 5, base);
    for (int i = 0; i < codes.length; i++) {
      long distance = codes[i] - base;
      Bytes.setLong(packed, HEADER + i * width, distance & ~(distance >> 63));
    }
    return packed;
  }

  /** For bytes from a caller. */
  public static boolean isWellFormed(byte[] packed) {
    return packed.length >= HEADER
        && Byte.toUnsignedInt(packed[0]) <= Long.BYTES
        && count(packed) >= 0
        && packed.length == HEADER + (long) packed[0] * count(packed) + Long.BYTES;
  }

  /** How many have no code. */
  public static int gaps(byte[] packed) {
    int width = packed[0];
    long mask = Bytes.lowBytes(width);
    int gaps = 0;
    for (int i = count(packed) - 1; i >= 0; i--) {
      gaps += (int) (((Bytes.getLong(packed, HEADER + i * width) & mask) - 1) >>> 63);
    }
    return gaps;
  }

  public static int count(byte[] packed) {
    return Bytes.getInt(packed, 1);
  }

  public static void checkCount(byte[] packed, int expected) {
    if (count(packed) != expected) {
      throw PermacodeException.damaged("A node answered with the wrong number of codes.");
    }
  }

  /** Unpacks {@code count} codes, from number {@code first} on. */
  public static void unpackRange(byte[] packed, int first, long[] into, int at, int count) {
    int width = packed[0];
    long mask = Bytes.lowBytes(width);
    long base = Bytes.getLong(packed, 5);
    for (int i = 0; i < count; i++) {
      long distance = Bytes.getLong(packed, HEADER + (first + i) * width) & mask;
      into[at + i] = distance + (base & (-distance >> 63));
    }
  }

  public static long[] unpack(byte[] packed, int count) {
    long[] codes = new long[count];
    checkCount(packed, count);
    unpackRange(packed, 0, codes, 0, count);
    return codes;
  }
}

package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;

/** Numbers that lie end to end, lowest bit first. */
final class PackedBits {
  private PackedBits() {}

  /** The number in 0 to 64 bits from the given bit on. Reads up to 9 bytes from there. */
  static long get(byte[] bytes, long firstBit, int width) {
    int at = (int) (firstBit >>> 3);
    int shift = (int) firstBit & 7;
    long bits = Bytes.getLong(bytes, at) >>> shift;
    if (shift + width > Long.SIZE) {
      bits |= (long) bytes[at + Long.BYTES] << -shift;
    }
    return width == Long.SIZE ? bits : bits & ~(-1L << width);
  }
}

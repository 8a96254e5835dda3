package dev.permacode.storage;

import dev.permacode.core.Bytes;

/**
 * Part of a slab's index: entries sorted by fingerprint, which is a hash's place in its shard.
 *
 * <pre>
 * lines    64 bytes for about 40 entries, by fingerprint: seven 64-bit Bloom filters, then the
 *          number of the first entry (u32) and of the one after the last (u32)
 * entries  fingerprint (u32), then ordinal (u32) unless ordinals simply count up
 * </pre>
 *
 * A new string is turned away by its line, so only the lines, 1.6 bytes a string, need stay cached.
 *
 * @param firstOrdinal the first entry's ordinal if they count up, and otherwise -1
 * @param scale turns a fingerprint into the number of its filter
 */
record IndexBlock(long offset, int count, long first, long last, long scale, int firstOrdinal) {
  static final int MAX_COUNT = 1 << 16;
  static final int LINE_BYTES = 64;
  static final int FILTERS_PER_LINE = 7;
  static final int RANGE_IN_LINE = FILTERS_PER_LINE * Long.BYTES;
  private static final int ENTRIES_PER_LINE = 40;
  private static final int ORDINAL_BITS = 31;

  /** An entry as one number, which sorts by fingerprint and then ordinal. */
  static long entry(long fingerprint, int ordinal) {
    return fingerprint << ORDINAL_BITS | ordinal;
  }

  static long fingerprintOf(long entry) {
    return entry >>> ORDINAL_BITS;
  }

  static int ordinalOf(long entry) {
    return (int) entry & Integer.MAX_VALUE;
  }

  static IndexBlock of(long offset, long[] entries, int count) {
    boolean countsUp = true;
    for (int i = 1; i < count; i++) {
      countsUp &= ordinalOf(entries[i]) == ordinalOf(entries[0]) + i;
    }
    long first = fingerprintOf(entries[0]);
    long last = fingerprintOf(entries[count - 1]);
    return new IndexBlock(
        offset,
        count,
        first,
        last,
        scaleOf(count, first, last),
        countsUp ? ordinalOf(entries[0]) : -1);
  }

  private static long scaleOf(int count, long first, long last) {
    long filters = (long) Math.ceilDiv(count, ENTRIES_PER_LINE) * FILTERS_PER_LINE;
    return (filters << 32) / (last - first + 1);
  }

  /** Whether it makes sense, so that every fingerprint in its bounds leads to one of its lines. */
  boolean fitsBefore(long end) {
    return count > 0
        && first <= last
        && scale == scaleOf(count, first, last)
        && offset >= 0
        && offset <= end - length();
  }

  byte[] encode(long[] entries) {
    int entriesStart = (int) (entriesOffset() - offset);
    int entryBytes = entryBytes();
    byte[] bytes = new byte[entriesStart + count * entryBytes];
    int previousLine = -1;
    for (int i = 0; i < count; i++) {
      long fingerprint = fingerprintOf(entries[i]);
      int filter = filterOf(fingerprint);
      int line = filter / FILTERS_PER_LINE * LINE_BYTES;
      int word = line + filter % FILTERS_PER_LINE * Long.BYTES;
      Bytes.setLong(bytes, word, Bytes.getLong(bytes, word) | filterBits(fingerprint));
      if (line != previousLine) {
        Bytes.setInt(bytes, line + RANGE_IN_LINE, i);
        previousLine = line;
      }
      Bytes.setInt(bytes, line + RANGE_IN_LINE + Integer.BYTES, i + 1);
      Bytes.setInt(bytes, entriesStart + i * entryBytes, (int) fingerprint);
      if (firstOrdinal < 0) {
        Bytes.setInt(bytes, entriesStart + i * entryBytes + Integer.BYTES, ordinalOf(entries[i]));
      }
    }
    return bytes;
  }

  int filterOf(long fingerprint) {
    return (int) (((fingerprint - first) * scale) >>> 32);
  }

  long lineOffset(int filter) {
    return offset + (long) (filter / FILTERS_PER_LINE) * LINE_BYTES;
  }

  long entryOffset(int number) {
    return entriesOffset() + (long) number * entryBytes();
  }

  static long filterBits(long fingerprint) {
    long spread = (fingerprint + 1) * 0x9E3779B97F4A7C15L;
    return 1L << (spread >>> 58)
        | 1L << (spread >>> 52)
        | 1L << (spread >>> 46)
        | 1L << (spread >>> 40)
        | 1L << (spread >>> 34);
  }

  long entriesOffset() {
    return offset + (long) Math.ceilDiv(count, ENTRIES_PER_LINE) * LINE_BYTES;
  }

  long length() {
    return entriesOffset() - offset + (long) count * entryBytes();
  }

  int entryBytes() {
    return firstOrdinal < 0 ? 2 * Integer.BYTES : Integer.BYTES;
  }

  /**
   * The entries to search, first in the low half and end in the high, or 0 if none can match. The
   * filter's line lies at {@code bytes[at]}.
   */
  static long rangeIn(byte[] bytes, int at, int filter, long fingerprint) {
    int word = at + filter % FILTERS_PER_LINE * Long.BYTES;
    long absent = filterBits(fingerprint) & ~Bytes.getLong(bytes, word);
    // No branch: the processor could not predict it.
    return Bytes.getLong(bytes, at + RANGE_IN_LINE) & ~((absent | -absent) >> 63);
  }

  int bytesOf(long range) {
    return ((int) (range >>> 32) - (int) range) * entryBytes();
  }

  /** The ordinal of the first entry with the fingerprint, in a range at {@code bytes[at]}. */
  int firstMatch(byte[] bytes, int at, long range, long fingerprint) {
    int width = entryBytes();
    // Bisects without branches, which the processor could not predict.
    int low = 0;
    for (int left = (int) (range >>> 32) - (int) range; left > 1; left -= left >>> 1) {
      int half = left >>> 1;
      long probe = Integer.toUnsignedLong(Bytes.getInt(bytes, at + (low + half - 1) * width));
      low += half & (int) ((probe - fingerprint) >> 63);
    }
    return Bytes.getInt(bytes, at + low * width) == (int) fingerprint
        ? ordinalAt(bytes, at + low * width, (int) range + low)
        : SlabReader.ABSENT;
  }

  /** The ordinal of entry number {@code entry}, which lies at {@code bytes[at]}. */
  int ordinalAt(byte[] bytes, int at, int entry) {
    return firstOrdinal < 0 ? Bytes.getInt(bytes, at + Integer.BYTES) : firstOrdinal + entry;
  }
}

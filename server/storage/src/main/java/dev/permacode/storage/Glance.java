package dev.permacode.storage;

/**
 * Guesses where a string is in a slab, from just the bytes of the index that concern it and not
 * their pages. Nothing is checked, so a guess counts only once the string itself has been read and
 * compared, and no guess proves a miss (R4). Not thread-safe.
 */
final class Glance {
  private final byte[] bytes = new byte[2 * Pages.DATA_BYTES];

  /** Like {@link SlabReader#passFilter}. A range that makes no sense, or is very long, is none. */
  long passFilter(Slab slab, IndexBlock block, long fingerprint) {
    int filter = block.filterOf(fingerprint);
    slab.readUnchecked(block.lineOffset(filter), bytes, IndexBlock.LINE_BYTES);
    long range = IndexBlock.rangeIn(bytes, 0, filter, fingerprint);
    long first = Integer.toUnsignedLong((int) range);
    long end = range >>> Integer.SIZE;
    boolean usable =
        first < end && end <= block.count() && (end - first) * block.entryBytes() <= bytes.length;
    return usable ? range : 0;
  }

  /** Like {@link SlabReader#firstMatch}. */
  int firstMatch(Slab slab, IndexBlock block, long range, long fingerprint) {
    slab.readUnchecked(block.entryOffset((int) range), bytes, block.bytesOf(range));
    int ordinal = block.firstMatch(bytes, 0, range, fingerprint);
    return ordinal >= 0 && ordinal < slab.header().count() ? ordinal : SlabReader.ABSENT;
  }
}

package dev.permacode.storage;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;

/**
 * A slab is stored in pages of 512 bytes, each followed by its checksum, and is small enough to be
 * checked on every read (R4). Pages come in extents, which may lie anywhere in a pack file.
 */
final class SlabPages {
  static final int SHIFT = 9;
  static final int DATA_BYTES = 1 << SHIFT;
  static final int STORED_BYTES = DATA_BYTES + Integer.BYTES;
  static final int EXTENT_SHIFT = 11;
  static final int PER_EXTENT = 1 << EXTENT_SHIFT;

  private SlabPages() {}

  static void seal(byte[] bytes, int start, long salt, long page) {
    Bytes.setInt(bytes, start + DATA_BYTES, checksum(bytes, start, salt, page));
  }

  static boolean isSound(byte[] bytes, int start, long salt, long page) {
    return Bytes.getInt(bytes, start + DATA_BYTES) == checksum(bytes, start, salt, page);
  }

  static boolean isSoundExtent(byte[] pages, long salt, int extent) {
    for (int page = 0; page < pages.length / STORED_BYTES; page++) {
      if (!isSound(pages, page * STORED_BYTES, salt, ((long) extent << EXTENT_SHIFT) + page)) {
        return false;
      }
    }
    return true;
  }

  /** The salt and page number catch a good page in the wrong place. */
  private static int checksum(byte[] bytes, int start, long salt, long page) {
    return Bytes.checksum(bytes, start, DATA_BYTES) ^ (int) Digests.mix(salt + page);
  }
}

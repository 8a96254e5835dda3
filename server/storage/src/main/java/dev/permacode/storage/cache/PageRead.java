package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.PermacodeException;
import java.util.Arrays;

/** One read of the disk: some wanted pages of a file, and the gaps between them. */
final class PageRead {
  private static final byte[] NOTHING = {};

  private final CachedFile file;

  /** In rising order. */
  final long[] keys;

  /** The wanted pages, end to end, from their reading until they enter the cache. */
  private byte[] held = NOTHING;

  PageRead(CachedFile file, long[] keys) {
    this.file = file;
    this.keys = keys;
  }

  int bytes() {
    return offsetOf(keys[keys.length - 1] + 1);
  }

  private int offsetOf(long key) {
    return (int) (key - keys[0]) * PAGE_BYTES;
  }

  /** Does nothing if others have read the pages. If it fails, their next reader learns why. */
  void read(PageTable pages, Tier tier) {
    if (Arrays.stream(keys).allMatch(key -> pages.use(key, tier)) || !file.isSynced()) {
      return;
    }
    byte[] all;
    try {
      all = file.readPages(keys[0], keys[keys.length - 1] + 1);
    } catch (PermacodeException leftForTheReader) {
      return;
    }
    int gapBytes = bytes() - keys.length * PAGE_BYTES;
    if (gapBytes == 0) {
      held = all;
      return;
    }
    // The gaps are worth their copying only while they push nothing out.
    if (pages.room(Tier.ASKED) > pages.share(Tier.ASKED) + ReadPlan.MAX_PAGES) {
      file.admit(keys[0], all, 0, all.length, Tier.SPARE);
    }
    held = new byte[all.length - gapBytes];
    for (int i = 0, at = 0; i < keys.length; i++, at += PAGE_BYTES) {
      System.arraycopy(all, offsetOf(keys[i]), held, at, Math.min(PAGE_BYTES, held.length - at));
    }
  }

  void admit(Tier tier) {
    for (int from = 0, to = 1; held.length > 0 && from < keys.length; from = to++) {
      while (to < keys.length && keys[to] == keys[to - 1] + 1) {
        to++;
      }
      int at = from * PAGE_BYTES;
      file.admit(keys[from], held, at, Math.min(held.length, to * PAGE_BYTES) - at, tier);
    }
    held = NOTHING;
  }
}

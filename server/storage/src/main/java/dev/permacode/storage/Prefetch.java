package dev.permacode.storage;

import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the pages that a batch of lookups is about to read, so that their waits for the disk and
 * for memory overlap. No answer depends on this class.
 */
final class Prefetch {
  /** Few enough that their pages stay in the processor's caches. */
  private static final int BATCH = 1024;

  private final Ranges ranges = new Ranges();
  private @Nullable Cache cache;

  /** Gets ready for so many lookups on this slab's disk, and returns how many to make at once. */
  int begin(Slab slab, long lookups) {
    cache = slab.file().cache();
    return Math.clamp(lookups, 1, Math.min(BATCH, cache.batchPages()));
  }

  void add(Slab slab, long offset, int length) {
    slab.want(ranges, offset, length);
  }

  void run() {
    if (cache != null) {
      ranges.prefetch();
      cache.fetch(ranges, Priority.LOAD);
    }
  }
}

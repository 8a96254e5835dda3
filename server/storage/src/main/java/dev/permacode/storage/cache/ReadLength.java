package dev.permacode.storage.cache;

import dev.permacode.core.env.Memory;

/**
 * Keeps reads so short that one ends every few seconds, even on a disk that crawls. Nothing else
 * tells it from one that hangs. Not thread-safe.
 */
final class ReadLength {

  private static final double LONGEST_NANOS = 4e9;
  private static final double KEPT_OF_THE_PAST = 15.0 / 16;

  private double bytes;
  private double nanos;

  /** The time is the disk's own, without any wait for other operations. */
  void noteRead(int length, long took) {
    bytes = KEPT_OF_THE_PAST * bytes + length;
    nanos = KEPT_OF_THE_PAST * nanos + (double) Math.max(0, took);
  }

  /** Whether reads have to be shorter than usual. */
  boolean isCrawling() {
    return mostPages() < ReadPlan.MAX_PAGES;
  }

  int mostPages() {
    return nanos == 0
        ? ReadPlan.MAX_PAGES
        : Math.clamp(
            (long) (LONGEST_NANOS * bytes / nanos / Memory.PAGE_BYTES), 1, ReadPlan.MAX_PAGES);
  }
}

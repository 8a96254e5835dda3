package dev.permacode.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Asks the disk for scattered ranges of slabs, without waiting for it. Pages that lie close
 * together are asked for as one range, which turns a dense batch into a scan. Not thread-safe.
 */
final class ReadAhead {
  /** A gap that costs less to read than another request does. */
  private static final int MAX_GAP_PAGES = (16 << 10) / Pages.DATA_BYTES;

  private @Nullable Slab slab;
  private long[] pages = new long[16];
  private int count;

  /** A slab's ranges should come together, in any order. */
  void add(Slab next, long offset, int length) {
    if (next != slab) {
      start();
      slab = next;
    }
    long last = (offset + Math.max(0, length - 1)) >>> Pages.SHIFT;
    for (long page = offset >>> Pages.SHIFT; page <= last; page++) {
      if (count == pages.length) {
        pages = Arrays.copyOf(pages, 2 * count);
      }
      if (count == 0 || pages[count - 1] != page) {
        pages[count++] = page;
      }
    }
  }

  /** Asks for all that has been added. */
  void start() {
    Arrays.sort(pages, 0, count);
    for (int from = 0, to = 1; slab != null && from < count; from = to++) {
      while (to < count && pages[to] - pages[to - 1] <= MAX_GAP_PAGES) {
        to++;
      }
      slab.readAhead(pages[from] << Pages.SHIFT, (pages[to - 1] + 1 - pages[from]) << Pages.SHIFT);
    }
    count = 0;
  }
}

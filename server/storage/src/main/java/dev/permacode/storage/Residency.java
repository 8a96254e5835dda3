package dev.permacode.storage;

import dev.permacode.core.Digests;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * Remembers for about a second which mapped pages are in the page cache. Asking the kernel for a
 * page costs more than a lookup, and holds up other threads, so only missing ones are asked for. No
 * answer depends on this class.
 */
final class Residency {
  /** One bit each, beside a tag of as many bits. */
  static final int PAGES_PER_REGION = Integer.SIZE;

  private static final int NANOS_PER_PERIOD_BITS = 30;

  /** Pages go by their address divided by their size. */
  interface Kernel {
    /** A bit for each page that is cached, of up to a region's. */
    int cached(long firstPage, int pages);

    /** Starts reading up to a region's pages. */
    void read(long firstPage, int pages);
  }

  private final Kernel kernel;
  private final LongSupplier clock;
  private final AtomicLongArray regions;

  Residency(Kernel kernel, LongSupplier clock, int regionsRemembered) {
    this.kernel = kernel;
    this.clock = clock;
    this.regions = new AtomicLongArray(Integer.highestOneBit(regionsRemembered));
  }

  /** Starts reading those of a mapping's pages {@code from} to {@code to} that are missing. */
  void want(long mappingStart, long mappingPages, long from, long to) {
    long end = Math.min(to, mappingPages);
    for (long first = from & -PAGES_PER_REGION; first < end; first += PAGES_PER_REGION) {
      int pages = (int) Math.min(PAGES_PER_REGION, mappingPages - first);
      long wanted =
          (1L << Math.min(pages, end - first)) - (1L << Math.clamp(from - first, 0, pages));
      want(mappingStart + first, pages, (int) wanted);
    }
  }

  private void want(long region, int pages, int wanted) {
    long scattered = Digests.mix(region);
    int slot = (int) scattered & (regions.length() - 1);
    // Regions are forgotten at different moments.
    long period = (clock.getAsLong() + (scattered >>> Integer.SIZE)) >> NANOS_PER_PERIOD_BITS;
    long tag = Digests.mix(scattered + period) << Integer.SIZE;
    long known = regions.getOpaque(slot);
    boolean remembered = (known ^ tag) >>> Integer.SIZE == 0;
    int cached = remembered ? (int) known : kernel.cached(region, pages);
    int missing = wanted & ~cached;
    if (missing != 0) {
      int first = Integer.numberOfTrailingZeros(missing);
      kernel.read(region + first, Integer.SIZE - Integer.numberOfLeadingZeros(missing) - first);
    }
    if (missing != 0 || !remembered) {
      regions.setOpaque(slot, tag | Integer.toUnsignedLong(cached | wanted));
    }
  }
}

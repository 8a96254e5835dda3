package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.records.ReadPrice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Turns missing pages into the reads that the disk ends soonest. Reading across a gap saves an
 * operation and costs bytes, so gaps are closed, smallest first, until the two limits are even. A
 * dense batch becomes a scan that way. Not thread-safe.
 */
final class ReadPlan {
  /** Cloud volumes count a longer read as several. */
  static final int MAX_BYTES = 256 << 10;

  static final int MAX_PAGES = MAX_BYTES / PAGE_BYTES;

  private final NavigableMap<Long, CachedFile> filesByFirstKey = new TreeMap<>();
  private long[] keys = new long[16];
  private int count;

  void add(CachedFile file, long key) {
    if (count > 0 && keys[count - 1] == key) {
      return;
    } else if (count == 0 || !file.hasKey(keys[count - 1])) {
      filesByFirstKey.put(file.keyAt(0), file);
    }
    keys = count < keys.length ? keys : Arrays.copyOf(keys, 2 * count);
    keys[count++] = key;
  }

  /** Counts some pages twice. */
  int count() {
    return count;
  }

  /** Each of up to so many pages, in the order in which their pages were first added. */
  List<PageRead> reads(ReadPrice price, int mostPages) {
    long[] pages = distinctKeys();
    int[] otherEnds = join(pages, price, Math.min(MAX_PAGES, mostPages));
    int[] firsts = new int[pages.length];
    for (int first = 0; first < pages.length; first = otherEnds[first] + 1) {
      Arrays.fill(firsts, first, otherEnds[first] + 1, first);
    }
    List<PageRead> reads = new ArrayList<>();
    boolean[] listed = new boolean[pages.length];
    for (int i = 0; i < count; i++) {
      int first = firsts[Arrays.binarySearch(pages, keys[i])];
      if (!listed[first]) {
        listed[first] = true;
        CachedFile file = Objects.requireNonNull(filesByFirstKey.floorEntry(keys[i])).getValue();
        reads.add(new PageRead(file, Arrays.copyOfRange(pages, first, otherEnds[first] + 1)));
      }
    }
    return reads;
  }

  private long[] distinctKeys() {
    long[] sorted = Arrays.copyOf(keys, count);
    Arrays.sort(sorted);
    int kept = 0;
    for (long key : sorted) {
      if (kept == 0 || key != sorted[kept - 1]) {
        sorted[kept++] = key;
      }
    }
    return Arrays.copyOf(sorted, kept);
  }

  /**
   * Gives the index of each read's last page at that of its first, and the reverse. The disk's time
   * is that of the operations or of the bytes, whichever is longer.
   */
  private static int[] join(long[] pages, ReadPrice price, int mostPages) {
    int bytesPerOperation = price.bytesPerRead();
    int[] otherEnds = IntStream.range(0, pages.length).toArray();
    long spareBytes = (long) pages.length * (bytesPerOperation - PAGE_BYTES);
    for (long gapAndPage : gapsInOrder(pages)) {
      long gapBytes = (gapAndPage >>> Integer.SIZE) * PAGE_BYTES;
      // Other searches can use the operations that this one leaves, so small gaps always close.
      if (gapBytes > Math.max(bytesPerOperation / 2, spareBytes)
          || gapBytes > price.longestGapBytes()) {
        break;
      }
      int first = otherEnds[(int) gapAndPage - 1];
      int last = otherEnds[(int) gapAndPage];
      if (pages[last] - pages[first] < mostPages) {
        otherEnds[first] = last;
        otherEnds[last] = first;
        spareBytes -= gapBytes + bytesPerOperation;
      }
    }
    return otherEnds;
  }

  /** Each gap that a read could cross, in pages, above the index of the page after it. */
  private static long[] gapsInOrder(long[] pages) {
    return IntStream.range(1, pages.length)
        .filter(i -> pages[i] - pages[i - 1] < MAX_PAGES)
        .mapToLong(i -> (pages[i] - pages[i - 1] - 1) << Integer.SIZE | i)
        .sorted()
        .toArray();
  }
}

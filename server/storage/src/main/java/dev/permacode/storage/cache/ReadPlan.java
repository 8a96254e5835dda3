package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.storage.cache.DiskQueue.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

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

  /** Plans for the first {@code mostPages} of the pages. */
  List<Operation> reads(int bytesPerOperation, int mostPages, Tier tier) {
    long[] pages = distinctKeys(mostPages);
    int widestGap = widestGapToClose(pages, bytesPerOperation);
    List<Operation> reads = new ArrayList<>();
    for (int from = 0, to = 1; from < pages.length; from = to++) {
      while (to < pages.length
          && pages[to] - pages[to - 1] - 1 <= widestGap
          && pages[to] - pages[from] < MAX_PAGES) {
        to++;
      }
      long[] wanted = Arrays.copyOfRange(pages, from, to);
      CachedFile file = Objects.requireNonNull(filesByFirstKey.floorEntry(pages[from])).getValue();
      int bytes = (int) (pages[to - 1] + 1 - pages[from]) * PAGE_BYTES;
      reads.add(new Operation(bytes, () -> file.load(wanted, tier)));
    }
    return reads;
  }

  private long[] distinctKeys(int most) {
    Arrays.sort(keys, 0, count);
    int kept = 0;
    for (int i = 0; i < count && kept < most; i++) {
      if (kept == 0 || keys[i] != keys[kept - 1]) {
        keys[kept++] = keys[i];
      }
    }
    count = kept;
    return Arrays.copyOf(keys, kept);
  }

  /** In pages. The disk's time is that of the operations or of the bytes, whichever is longer. */
  private static int widestGapToClose(long[] pages, int bytesPerOperation) {
    long[] gaps = new long[MAX_PAGES];
    for (int i = 1; i < pages.length; i++) {
      gaps[(int) Math.min(MAX_PAGES - 1, pages[i] - pages[i - 1] - 1)]++;
    }
    long operations = pages.length;
    long bytes = operations * PAGE_BYTES;
    long leastTime = Long.MAX_VALUE;
    int best = 0;
    for (int gap = 0; gap < MAX_PAGES - 1; gap++) {
      operations -= gaps[gap];
      bytes += gaps[gap] * gap * PAGE_BYTES;
      long time = Math.max(operations * bytesPerOperation, bytes);
      best = time < leastTime ? gap : best;
      leastTime = Math.min(time, leastTime);
    }
    return best;
  }
}

package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** Ranges of files' bytes, in any order and with any repeats. Reusable; not thread-safe. */
public final class Ranges {
  private static final int MOST_PREFETCHED = 1024;

  private CachedFile[] files = new CachedFile[16];
  private long[] positions = new long[files.length];
  private int[] lengths = new int[files.length];
  private int count;

  @SuppressWarnings("unused") // Reads whose result went nowhere would be optimized away.
  private int sink;

  public void add(CachedFile file, long position, int length) {
    int last = count - 1;
    if (last >= 0 && positions[last] == position && files[last] == file) {
      lengths[last] = Math.max(lengths[last], length);
    } else if (length > 0 && position >= 0 && position < file.size()) {
      if (count == files.length) {
        files = Arrays.copyOf(files, 4 * count);
        positions = Arrays.copyOf(positions, 4 * count);
        lengths = Arrays.copyOf(lengths, 4 * count);
      }
      files[count] = file;
      positions[count] = position;
      lengths[count++] = length;
    }
  }

  public void addAll(Ranges others) {
    for (int i = 0; i < others.count; i++) {
      addFrom(others, i);
    }
  }

  void addFrom(Ranges others, int range) {
    add(others.files[range], others.positions[range], others.lengths[range]);
  }

  public int count() {
    return count;
  }

  public void clear() {
    count = 0;
  }

  /**
   * Pulls the short ranges into the processor's cache, so that their waits overlap, unless they are
   * more than it holds. The processor fetches long ones ahead by itself.
   */
  public void prefetch() {
    if (count == 0 || count > MOST_PREFETCHED) {
      return;
    }
    long[] keys = new long[2 * count];
    long[] starts = new long[keys.length];
    int[] parts = new int[keys.length];
    int filled = 0;
    for (int i = 0; i < count; i++) {
      long end = positions[i] + (lengths[i] <= PAGE_BYTES / 2 ? lengths[i] : 0);
      for (long at = positions[i]; at < end; at += parts[filled++]) {
        keys[filled] = files[i].keyAt(at);
        starts[filled] = at & (PAGE_BYTES - 1);
        parts[filled] = (int) Math.min(end - at, PAGE_BYTES - starts[filled]);
      }
    }
    sink = files[0].pages().prefetch(keys, starts, parts, filled);
  }

  /** How many pages the ranges touch, counting repeats. */
  long pages() {
    return IntStream.range(0, count).mapToLong(i -> lastKey(i) + 1 - firstKey(i)).sum();
  }

  /** The size of those pages. */
  public long bytes() {
    return pages() * PAGE_BYTES;
  }

  /** The first so many distinct pages, as ranges in the order of their files and places. */
  Ranges first(int pages) {
    Map<CachedFile, BitSet> chosen = new LinkedHashMap<>();
    for (int i = 0, room = pages; i < count && room > 0; i++) {
      BitSet inFile = chosen.computeIfAbsent(files[i], _ -> new BitSet());
      long base = files[i].keyAt(0);
      for (long key = firstKey(i), last = lastKey(i); key <= last && room > 0; key++) {
        room -= inFile.get((int) (key - base)) ? 0 : 1;
        inFile.set((int) (key - base));
      }
    }
    Ranges sorted = new Ranges();
    chosen.forEach(sorted::addPages);
    return sorted;
  }

  private void addPages(CachedFile file, BitSet pages) {
    for (int from, to = 0; (from = pages.nextSetBit(to)) >= 0; ) {
      to = Math.min(pages.nextClearBit(from), from + Integer.MAX_VALUE / PAGE_BYTES);
      add(file, (long) from * PAGE_BYTES, (to - from) * PAGE_BYTES);
    }
  }

  /** Shows the keys of those pages {@code from} to {@code to}. */
  void forPages(long from, long to, ObjLongConsumer<CachedFile> visitor) {
    long before = 0;
    for (int i = 0; i < count && before < to; i++) {
      long first = firstKey(i);
      long pages = lastKey(i) + 1 - first;
      for (long page = Math.max(0, from - before); page < Math.min(pages, to - before); page++) {
        visitor.accept(files[i], first + page);
      }
      before += pages;
    }
  }

  CachedFile file(int range) {
    return files[range];
  }

  long firstKey(int range) {
    return files[range].keyAt(positions[range]);
  }

  long lastKey(int range) {
    return files[range].keyAt(positions[range] + lengths[range] - 1);
  }
}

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

  void addAll(Ranges others) {
    for (int i = 0; i < others.count; i++) {
      add(others.files[i], others.positions[i], others.lengths[i]);
    }
  }

  public int count() {
    return count;
  }

  public void clear() {
    count = 0;
  }

  /** See {@link CachedFile#prefetch}. For no more ranges than the processor's caches hold. */
  public void prefetch() {
    // One byte of each comes first. The less there is between them, the more overlap.
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += files[i].prefetch(positions[i], 1);
    }
    for (int i = 0; i < count; i++) {
      sum += files[i].prefetch(positions[i], lengths[i]);
    }
    sink = sum;
  }

  /** How many pages the ranges touch, counting repeats. */
  long pages() {
    return IntStream.range(0, count).mapToLong(i -> lastKey(i) + 1 - firstKey(i)).sum();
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

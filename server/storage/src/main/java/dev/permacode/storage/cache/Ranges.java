package dev.permacode.storage.cache;

import java.util.Arrays;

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

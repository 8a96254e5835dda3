package dev.permacode.storage.cache;

import java.util.Arrays;

/** Ranges of files' bytes, in any order and with any repeats. Reusable; not thread-safe. */
public final class Ranges {
  private CachedFile[] files = new CachedFile[16];
  private long[] positions = new long[files.length];
  private int[] lengths = new int[files.length];
  private int count;

  public void add(CachedFile file, long position, int length) {
    int last = count - 1;
    if (last >= 0 && positions[last] == position && files[last] == file) {
      lengths[last] = Math.max(lengths[last], length);
    } else if (length > 0) {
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

  CachedFile file(int range) {
    return files[range];
  }

  long position(int range) {
    return positions[range];
  }

  int length(int range) {
    return lengths[range];
  }
}

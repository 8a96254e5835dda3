package dev.permacode.storage;

import dev.permacode.storage.cache.CachedFile;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * A slab that has just been written, read from the extents that are still in memory, and otherwise
 * a whole extent at a time: its file is written around the page cache. Not thread-safe.
 */
final class ReadBack implements FinishedFile {
  private static final int EXTENT_BYTES = Pages.PER_EXTENT * Pages.STORED_BYTES;

  /** Enough for a block of strings and the block of the index that lies near it. */
  private static final int RECENT_EXTENTS = 4;

  private final Slab written;
  private final Map<Integer, byte[]> inMemory;
  private final byte[][] recent = new byte[RECENT_EXTENTS][];
  private final int[] numbers = new int[RECENT_EXTENTS];

  private ReadBack(Slab written, Map<Integer, byte[]> inMemory) {
    this.written = written;
    this.inMemory = inMemory;
    Arrays.fill(numbers, -1);
  }

  static Slab of(Slab written, Map<Integer, byte[]> inMemory) {
    PackFile file = written.file();
    long[] extents =
        LongStream.range(0, written.header().extents()).map(n -> n * EXTENT_BYTES).toArray();
    return new PackFile(
            file.scheduler(),
            file.cache(),
            file.name(),
            new CachedFile(file.disk(), file.name(), new ReadBack(written, inMemory)))
        .add(written.header(), extents);
  }

  @Override
  public long size() {
    return written.header().pages() * Pages.STORED_BYTES;
  }

  /** Nothing is read across the end of an extent. */
  @Override
  public void read(long position, byte[] into, int offset, int length) {
    int number = (int) (position / EXTENT_BYTES);
    int slot = number % RECENT_EXTENTS;
    if (numbers[slot] != number) {
      byte[] kept = inMemory.get(number);
      recent[slot] = kept != null ? kept : written.readExtent(number);
      numbers[slot] = number;
    }
    System.arraycopy(recent[slot], (int) (position % EXTENT_BYTES), into, offset, length);
  }

  @Override
  public void close() {}
}

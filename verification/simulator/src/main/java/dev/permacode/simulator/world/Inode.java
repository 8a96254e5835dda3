package dev.permacode.simulator.world;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A file's bytes as the page cache has them, and as the device does. */
final class Inode {
  private static final int SECTOR_BYTES = 512;

  byte[] bytes = {};
  int size;

  /** Tells what was written, as a time would. Rot leaves it as it was. */
  long modified;

  /** When it was made, or 0 if that is not known. */
  long born;

  /** Never changed in place, so copies of a disk can share it. */
  byte[] synced = {};

  /** The sectors that the next sync will write. */
  private final BitSet dirty = new BitSet();

  static Inode holding(byte[] synced) {
    Inode inode = new Inode();
    inode.bytes = synced.clone();
    inode.size = synced.length;
    inode.synced = synced;
    inode.modified = Arrays.hashCode(synced);
    return inode;
  }

  void write(int position, byte[] from, int offset, int length) {
    size = Math.max(size, position + length);
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
    }
    System.arraycopy(from, offset, bytes, position, length);
    dirty.set(position / SECTOR_BYTES, Math.ceilDiv(position + length, SECTOR_BYTES));
  }

  void sync() {
    synced = uncached();
    modified = Arrays.hashCode(synced);
    dirty.clear();
  }

  /** As on Linux, the pages stay readable in the cache, and no later sync writes them. */
  void failSync(Chance chance) {
    synced = afterPowerLoss(chance);
    dirty.clear();
  }

  /** These bytes come from the device again, and so show its rot. Dirty ones never left. */
  void reload(int from, int to) {
    for (int start = from; start < Math.min(to, size); start += SECTOR_BYTES) {
      if (!dirty.get(start / SECTOR_BYTES)) {
        int end = Math.min(start + SECTOR_BYTES, size);
        int kept = Math.clamp(synced.length, start, end);
        if (kept > start) {
          System.arraycopy(synced, start, bytes, start, kept - start);
        }
        Arrays.fill(bytes, kept, end, (byte) 0);
      }
    }
  }

  long dirtyBytes() {
    return (long) dirty.cardinality() * SECTOR_BYTES;
  }

  /** What a read around the cache finds, which first sends the dirty sectors on their way. */
  byte[] uncached() {
    return dirty.isEmpty() && synced.length == size ? synced : withSectors(size, dirty.stream());
  }

  /** Any sectors of the unsynced writes may have reached the device, and any part of the length. */
  byte[] afterPowerLoss(Chance chance) {
    if (dirty.isEmpty() || chance.oneIn(3)) {
      return synced;
    }
    int length = chance.oneIn(2) ? size : chance.between(synced.length, size);
    int lossPercent = chance.pickOf(0, 10, 50, 100);
    return withSectors(length, dirty.stream().filter(_ -> !chance.percent(lossPercent)));
  }

  private byte[] withSectors(int length, IntStream sectors) {
    byte[] device = Arrays.copyOf(synced, length);
    sectors
        .map(sector -> sector * SECTOR_BYTES)
        .filter(start -> start < length)
        .forEach(
            start ->
                System.arraycopy(
                    bytes, start, device, start, Math.min(SECTOR_BYTES, length - start)));
    return device;
  }

  /** The change gets a copy. A new length always shows in the cache too. */
  void damage(UnaryOperator<byte[]> change, boolean cached) {
    byte[] seen = change.apply(Arrays.copyOf(bytes, size));
    synced = change.apply(synced.clone());
    if (cached || seen.length != size) {
      bytes = seen;
      size = seen.length;
    }
  }
}

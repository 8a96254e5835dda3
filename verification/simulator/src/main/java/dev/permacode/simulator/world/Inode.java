package dev.permacode.simulator.world;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A file's bytes as the page cache has them, and as the device does. */
final class Inode {
  private static final int SECTOR_BYTES = 512;

  /** May be the very array of {@link #synced}, until it is next changed. */
  byte[] bytes = {};

  private boolean isShared;
  int size;

  /** Tells what was written, as a time would. Rot leaves it as it was. */
  private long modified;

  /** What {@link #modified} has yet to be worked out from. */
  private byte @Nullable [] lastWritten;

  /** When it was made, or 0 if that is not known. */
  long born;

  /** Never changed in place, so copies of a disk can share it. */
  byte[] synced = {};

  /** The sectors that the next sync will write. */
  private final BitSet dirty = new BitSet();

  static Inode holding(byte[] synced) {
    Inode inode = new Inode();
    inode.bytes = synced;
    inode.isShared = true;
    inode.size = synced.length;
    inode.synced = synced;
    inode.lastWritten = synced;
    return inode;
  }

  long modified() {
    if (lastWritten != null) {
      modified = Arrays.hashCode(lastWritten);
      lastWritten = null;
    }
    return modified;
  }

  private void unshare() {
    if (isShared) {
      bytes = bytes.clone();
      isShared = false;
    }
  }

  void write(int position, byte[] from, int offset, int length) {
    unshare();
    size = Math.max(size, position + length);
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
    }
    System.arraycopy(from, offset, bytes, position, length);
    dirty.set(position / SECTOR_BYTES, Math.ceilDiv(position + length, SECTOR_BYTES));
  }

  void sync() {
    synced = uncached();
    lastWritten = synced;
    dirty.clear();
  }

  /** As on Linux, the pages stay readable in the cache, and no later sync writes them. */
  void failSync(Chance chance) {
    synced = afterPowerLoss(chance);
    dirty.clear();
  }

  /** These bytes come from the device again, and so show its rot. Dirty ones never left. */
  void reload(int from, int to) {
    unshare();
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

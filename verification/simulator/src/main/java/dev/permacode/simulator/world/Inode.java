package dev.permacode.simulator.world;

import java.util.Arrays;

/** A file's bytes as programs see them, and as the device holds them. */
final class Inode {
  private static final int SECTOR_BYTES = 512;

  byte[] bytes = {};
  int size;

  /** Never changed in place, so copies of a disk can share it. */
  byte[] synced = {};

  static Inode holding(byte[] synced) {
    Inode inode = new Inode();
    inode.bytes = synced.clone();
    inode.size = synced.length;
    inode.synced = synced;
    return inode;
  }

  void write(int position, byte[] from, int offset, int length) {
    size = Math.max(size, position + length);
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
    }
    System.arraycopy(from, offset, bytes, position, length);
  }

  void sync() {
    synced = Arrays.copyOf(bytes, size);
  }

  /** Any sectors of the unsynced writes may have reached the device, and any part of the length. */
  byte[] afterPowerLoss(Chance chance) {
    if (Arrays.equals(synced, 0, synced.length, bytes, 0, size) || chance.oneIn(3)) {
      return synced;
    }
    byte[] torn =
        Arrays.copyOf(synced, chance.oneIn(2) ? size : chance.between(synced.length, size));
    int lossPercent = chance.pickOf(0, 10, 50, 100);
    for (int start = 0; start < torn.length; start += SECTOR_BYTES) {
      if (!chance.percent(lossPercent)) {
        System.arraycopy(bytes, start, torn, start, Math.min(SECTOR_BYTES, torn.length - start));
      }
    }
    return torn;
  }

  void flipBit(int position, int bit) {
    bytes[position] = (byte) (bytes[position] ^ (1 << bit));
    if (position < synced.length) {
      synced = synced.clone();
      synced[position] = bytes[position];
    }
  }
}

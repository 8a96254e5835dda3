package dev.permacode.simulator.world;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.env.HeapMemory;
import dev.permacode.core.env.Memory;

/** A cache's memory, in which bits flip. */
final class FaultyMemory implements Memory {
  private final Drive drive;
  private final Memory bytes;

  /** How much of each page was last written, since a storm's files are often shorter than one. */
  private final int[] filled;

  FaultyMemory(Drive drive, long size) {
    this.drive = drive;
    this.bytes = new HeapMemory(size);
    this.filled = new int[(int) (size / PAGE_BYTES)];
  }

  @Override
  public long size() {
    return bytes.size();
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    bytes.read(position, into, offset, length);
    drive.memory.pass("read", into, offset, length);
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    bytes.write(position, from, offset, length);
    int page = (int) (position / PAGE_BYTES);
    int end = (int) (position % PAGE_BYTES) + length;
    filled[page] = end == length ? end : Math.max(end, filled[page]);
  }

  void wipe() {
    for (int page = 0; page < filled.length && filled[page] > 0; page++) {
      bytes.write((long) page * PAGE_BYTES, new byte[PAGE_BYTES], 0, PAGE_BYTES);
    }
  }

  boolean has(byte[] sought) {
    byte[] page = new byte[PAGE_BYTES];
    for (long start = 0; start < size(); start += PAGE_BYTES) {
      bytes.read(start, page, 0, PAGE_BYTES);
      if (new String(page, ISO_8859_1).contains(new String(sought, ISO_8859_1))) {
        return true;
      }
    }
    return false;
  }

  /** See {@link Drive#flipCachedBits}. */
  int flipBits(Chance chance, int percent) {
    int flips = 0;
    byte[] one = new byte[1];
    for (int page = 0; page < filled.length; page++) {
      if (filled[page] > 0 && chance.percent(percent)) {
        long position = (long) page * PAGE_BYTES + chance.below(filled[page]);
        bytes.read(position, one, 0, 1);
        one[0] ^= (byte) (1 << chance.below(Byte.SIZE));
        bytes.write(position, one, 0, 1);
        flips++;
      }
    }
    return flips;
  }
}

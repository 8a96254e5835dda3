package dev.permacode.storage;

/**
 * Gathers the bytes that a batch of lookups is about to read, and pulls them into the processor's
 * cache in tight loops, where the waits for memory overlap. While the disk is cold it asks that for
 * them first, so a batch waits about once for each step. No answer depends on this class.
 */
final class Prefetch {
  /** Few enough that their pages stay in the nearest caches. */
  private static final int BATCH = 256;

  /** Enough to keep a disk's queue deep, even if the pages lie in a row. */
  private static final int COLD_BATCH = 1 << 17;

  private final PackFile[] files = new PackFile[BATCH];
  private final long[] positions = new long[BATCH];
  private final int[] lengths = new int[BATCH];
  private final ReadAhead disk = new ReadAhead();
  private int count;
  private boolean cold;

  @SuppressWarnings("unused") // Reads whose result went nowhere would be optimized away.
  private int sink;

  /** Gets ready for so many lookups on this slab's disk, and returns how many to make at once. */
  int begin(Slab slab, long lookups) {
    cold = slab.file().isCold();
    return Math.clamp(lookups, 1, cold ? COLD_BATCH : BATCH);
  }

  boolean isCold() {
    return cold;
  }

  /** Adds the first and last page of a range, with their checksums. */
  void add(Slab slab, long offset, int length) {
    addForDisk(slab, offset, length);
    long first = offset >>> Pages.SHIFT;
    long last = (offset + Math.max(0, length - 1)) >>> Pages.SHIFT;
    addBytes(slab, slab.positionOf(first), Pages.STORED_BYTES);
    if (last != first) {
      addBytes(slab, slab.positionOf(last), Pages.STORED_BYTES);
    }
  }

  /** Adds just a range. It is a little off if that leaves its first page. */
  void addUnchecked(Slab slab, long offset, int length) {
    addForDisk(slab, offset, length);
    long position = slab.positionOf(offset >>> Pages.SHIFT) + (offset & (Pages.DATA_BYTES - 1));
    addBytes(slab, position, Math.min(length, Pages.DATA_BYTES));
  }

  void addForDisk(Slab slab, long offset, int length) {
    if (cold) {
      disk.add(slab, offset, length);
    }
  }

  private void addBytes(Slab slab, long position, int length) {
    if (count > 0 && positions[count - 1] == position && files[count - 1] == slab.file()) {
      return;
    }
    if (count == BATCH) {
      if (cold) {
        // Touching a page would wait for the disk before the rest had been asked for.
        return;
      }
      run();
    }
    files[count] = slab.file();
    positions[count] = position;
    lengths[count++] = length;
  }

  void run() {
    disk.start();
    int waiting = count;
    count = 0;
    int sum = 0;
    // One byte of each comes first. The less there is between them, the more overlap.
    for (int i = 0; i < waiting; i++) {
      sum += files[i].prefetch(positions[i], 1);
    }
    for (int i = 0; i < waiting; i++) {
      sum += files[i].prefetch(positions[i], lengths[i]);
    }
    sink = sum;
  }
}

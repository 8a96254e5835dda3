package dev.permacode.pipeline.support;

/**
 * Collects a resident process's garbage between its tasks. The next task then needs no collection,
 * and uses the same pages again, where the heap would otherwise go on to touch fresh ones.
 */
public final class IdleHeap {
  private static final long WORTH_COLLECTING_BYTES = 256 << 20;

  private long liveBytes;

  /** Call it once nobody is waiting for a task. */
  public synchronized void tidy() {
    if (usedBytes() > liveBytes + WORTH_COLLECTING_BYTES) {
      System.gc();
      liveBytes = usedBytes();
    }
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}

package dev.permacode.pipeline.support;

import java.util.concurrent.Semaphore;

/** Memory that tasks ask for before they use it. They are served in the order in which they ask. */
public final class MemoryPool {
  private static final int UNIT_BYTES = 1 << 20;

  /** Memory that a task has, until it closes this. */
  public final class Lease implements AutoCloseable {
    private final int units;

    private Lease(int units) {
      this.units = units;
    }

    public long bytes() {
      return (long) units * UNIT_BYTES;
    }

    @Override
    public void close() {
      free.release(units);
    }
  }

  private final int total;
  private final Semaphore free;

  public MemoryPool(long bytes) {
    total = Math.clamp(bytes / UNIT_BYTES, 1, Integer.MAX_VALUE);
    free = new Semaphore(total, true);
  }

  /** Waits until so much is free. One who asks for more than there is gets all of it. */
  public Lease lease(long bytes) throws InterruptedException {
    int units = Math.clamp(Math.ceilDiv(bytes, UNIT_BYTES), 1, total);
    free.acquire(units);
    return new Lease(units);
  }
}

package dev.permacode.core.env;

import java.util.concurrent.atomic.AtomicLong;

/** Bytes of memory that several users share (R12). Nothing here waits. */
public final class Budget {
  private final AtomicLong free;

  public Budget(long bytes) {
    this.free = new AtomicLong(bytes);
  }

  public long freeBytes() {
    return free.get();
  }

  /** It starts with nothing. */
  public Lease lease() {
    return new Lease();
  }

  /** One user's part, which only grows until it is given back whole. */
  public final class Lease implements AutoCloseable {
    private long held;
    private boolean closed;

    private Lease() {}

    /** Takes all of the bytes or none, and says which. A closed lease takes none. */
    public synchronized boolean grow(long bytes) {
      if (closed || free.getAndUpdate(left -> left < bytes ? left : left - bytes) < bytes) {
        return false;
      }
      held += bytes;
      return true;
    }

    public synchronized long bytes() {
      return held;
    }

    public synchronized boolean isClosed() {
      return closed;
    }

    @Override
    public synchronized void close() {
      closed = true;
      free.addAndGet(held);
      held = 0;
    }
  }
}

package dev.permacode.core.env;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Bytes of memory that several users share (R12). Nothing here waits. */
public final class Budget {
  private final AtomicLong free;
  private final @Nullable Budget whole;
  private final boolean hasFirstCall;

  public Budget(long bytes) {
    this(bytes, null, false);
  }

  private Budget(long bytes, @Nullable Budget whole, boolean hasFirstCall) {
    this.free = new AtomicLong(bytes);
    this.whole = whole;
    this.hasFirstCall = hasFirstCall;
  }

  /** A limit for one use, whose leases come out of this budget too. */
  public Budget part(long bytes) {
    return new Budget(bytes, this, false);
  }

  /** The same, but its leases may overdraw this budget. */
  public Budget partWithFirstCall(long bytes) {
    return new Budget(bytes, this, true);
  }

  private boolean take(long bytes) {
    if (free.getAndUpdate(left -> left < bytes ? left : left - bytes) < bytes) {
      return false;
    } else if (whole != null && hasFirstCall) {
      whole.add(-bytes);
    } else if (whole != null && !whole.take(bytes)) {
      free.addAndGet(bytes);
      return false;
    }
    return true;
  }

  private void add(long bytes) {
    free.addAndGet(bytes);
    if (whole != null) {
      whole.add(bytes);
    }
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
      if (closed || !take(bytes)) {
        return false;
      }
      held += bytes;
      return true;
    }

    /** Takes the bytes even if they are not free. Others then get none until enough are. */
    public synchronized void overdraw(long bytes) {
      if (!closed) {
        add(-bytes);
        held += bytes;
      }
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
      add(held);
      held = 0;
    }
  }
}

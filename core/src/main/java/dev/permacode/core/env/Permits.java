package dev.permacode.core.env;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A fair semaphore whose holders may block. With one permit it is a lock. */
public final class Permits {
  private record Waiter(int count, CompletableFuture<Boolean> granted) {}

  private final Scheduler scheduler;
  private final int total;
  private final Queue<Waiter> waiting = new ArrayDeque<>(0);
  private int free;

  public Permits(Scheduler scheduler, int count) {
    this.scheduler = scheduler;
    this.total = count;
    this.free = count;
  }

  public <T> T call(Supplier<T> work) {
    acquire(1);
    try {
      return work.get();
    } finally {
      release(1);
    }
  }

  public void run(Runnable work) {
    run(1, work);
  }

  /** Work that wants more permits than there are gets them all. */
  public void run(long wanted, Runnable work) {
    int count = (int) Math.min(wanted, total);
    acquire(count);
    try {
      work.run();
    } finally {
      release(count);
    }
  }

  public synchronized int waiters() {
    return waiting.size();
  }

  /** For permits that another thread will release. There must be so many in all. */
  public void acquire(int count) {
    CompletableFuture<Boolean> granted = new CompletableFuture<>();
    synchronized (this) {
      if (waiting.isEmpty() && free >= count) {
        free -= count;
        return;
      }
      waiting.add(new Waiter(count, granted));
    }
    try {
      scheduler.join(granted);
    } catch (RuntimeException interrupted) {
      release(granted.cancel(false) ? 0 : count);
      throw interrupted;
    }
  }

  public synchronized void release(int count) {
    free += count;
    while (!waiting.isEmpty() && waiting.element().count() <= free) {
      Waiter next = waiting.remove();
      free -= next.granted().complete(true) ? next.count() : 0;
    }
  }
}

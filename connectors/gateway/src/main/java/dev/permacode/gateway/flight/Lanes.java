package dev.permacode.gateway.flight;

import dev.permacode.core.env.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Spreads one call's work over some cores. Task n runs in lane n modulo their count, after that
 * lane's last task. Each gives a last step, and those run in order on the caller's thread.
 */
final class Lanes implements AutoCloseable {
  static final Runnable NOTHING_MORE = () -> {};

  private final Scheduler scheduler;
  private final int count;
  private final Queue<CompletableFuture<Runnable>> running = new ArrayDeque<>();
  private long started;

  Lanes(Scheduler scheduler, int count) {
    this.scheduler = scheduler;
    this.count = count;
  }

  /** Waits until the next task's lane is free, and returns its number. */
  int awaitNext() {
    if (running.size() == count) {
      finishOldest();
    }
    return (int) (started % count);
  }

  void start(Supplier<Runnable> task) {
    awaitNext();
    started++;
    running.add(scheduler.fork(task));
  }

  void finish() {
    while (!running.isEmpty()) {
      finishOldest();
    }
  }

  private void finishOldest() {
    scheduler.join(running.remove()).run();
  }

  /** After a failure, nothing may still be working on what the caller is about to close. */
  @Override
  public void close() {
    running.forEach(task -> scheduler.await(task, Scheduler.FOREVER));
  }
}

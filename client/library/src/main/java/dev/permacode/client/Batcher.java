package dev.permacode.client;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Works on one batch at a time, which is whatever came during the last. So a lone item waits for
 * nothing, and batches grow under backlog. It has no thread while it is idle.
 */
final class Batcher<T> {
  /** A batch that a pause or an outage held up says nothing of when its callers will be back. */
  private static final Duration LONGEST_LINGER = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final Consumer<List<T>> work;
  private final double linger;
  private final Signal arrived;
  private List<T> waiting = new ArrayList<>();
  private boolean busy;

  /**
   * The work must not throw.
   *
   * @param linger for what share of a batch's time it then waits for as many items to come again.
   *     Without that, callers that call in a loop take turns in two halves.
   */
  Batcher(Scheduler scheduler, double linger, Consumer<List<T>> work) {
    this.scheduler = scheduler;
    this.work = work;
    this.linger = linger;
    this.arrived = new Signal(scheduler);
  }

  void add(List<T> items) {
    boolean wasIdle;
    synchronized (this) {
      wasIdle = waiting.addAll(items) && !busy;
      busy |= wasIdle;
    }
    arrived.raise();
    if (wasIdle) {
      scheduler.execute(this::drain);
    }
  }

  private void drain() {
    for (List<T> batch = take(); !batch.isEmpty(); batch = take()) {
      long start = scheduler.nanoTime();
      work.accept(batch);
      int expected = count() + batch.size();
      long nanos = (long) (linger * (double) scheduler.since(start).toNanos());
      arrived.await(
          () -> count() >= expected, Duration.ofNanos(Math.min(nanos, LONGEST_LINGER.toNanos())));
    }
  }

  private synchronized int count() {
    return waiting.size();
  }

  private synchronized List<T> take() {
    List<T> batch = waiting;
    waiting = new ArrayList<>();
    busy = !batch.isEmpty();
    return batch;
  }
}

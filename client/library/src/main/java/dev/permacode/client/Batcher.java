package dev.permacode.client;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Works on one batch at a time, which is whatever came since the last. It has no thread while it is
 * idle.
 *
 * <p>With a pace, it waits after each batch for as many items again, but only until the pace is up.
 * So a lone caller waits for nothing, and callers that call in a loop go on as soon as all are
 * back. Items that keep coming meanwhile make each batch larger than the last, until the pace holds
 * them.
 */
final class Batcher<T> {
  /** Callers in a loop are back by then, however slow the batch was. A stream only loses by it. */
  private static final Duration LONGEST_LINGER = Duration.ofMillis(20);

  /** Without some wait after a slow batch, callers that call in a loop take turns in two halves. */
  private static final int BATCH_TIME_PER_LINGER = 4;

  private final Scheduler scheduler;
  private final Consumer<List<T>> work;
  private final Duration pace;
  private final Signal arrived;
  private List<T> waiting = new ArrayList<>();
  private boolean busy;
  private int expected;

  /** The work must not throw. */
  Batcher(Scheduler scheduler, Duration pace, Consumer<List<T>> work) {
    this.scheduler = scheduler;
    this.work = work;
    this.pace = pace;
    this.arrived = new Signal(scheduler);
  }

  void add(List<T> items) {
    boolean wasIdle;
    synchronized (this) {
      wasIdle = waiting.addAll(items) && !busy;
      busy |= wasIdle;
    }
    if (wasIdle) {
      scheduler.execute(this::drain);
    } else if (hasExpected()) {
      arrived.raise();
    }
  }

  private void drain() {
    for (List<T> batch = take(); !batch.isEmpty(); batch = take()) {
      long start = scheduler.nanoTime();
      work.accept(batch);
      if (!pace.isZero()) {
        linger(batch.size(), scheduler.since(start));
      }
    }
  }

  private void linger(int answered, Duration taken) {
    Duration least =
        Collections.min(List.of(taken.dividedBy(BATCH_TIME_PER_LINGER), LONGEST_LINGER));
    synchronized (this) {
      expected = waiting.size() + answered;
    }
    arrived.await(this::hasExpected, Collections.max(List.of(least, pace.minus(taken))));
  }

  private synchronized boolean hasExpected() {
    return waiting.size() >= expected;
  }

  private synchronized List<T> take() {
    List<T> batch = waiting;
    waiting = new ArrayList<>();
    busy = !batch.isEmpty();
    return batch;
  }
}

package dev.permacode.client;

import dev.permacode.core.env.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Works on one batch at a time, which is whatever came during the last. So nothing waits for a
 * timer, and batches grow under backlog. It has no thread while it is idle.
 */
final class Batcher<T> {
  private final Scheduler scheduler;
  private final Consumer<List<T>> work;
  private List<T> waiting = new ArrayList<>();
  private boolean busy;

  /** The work must not throw. */
  Batcher(Scheduler scheduler, Consumer<List<T>> work) {
    this.scheduler = scheduler;
    this.work = work;
  }

  void add(List<T> items) {
    synchronized (this) {
      waiting.addAll(items);
      if (busy || items.isEmpty()) {
        return;
      }
      busy = true;
    }
    scheduler.execute(
        () -> {
          for (List<T> batch = take(); !batch.isEmpty(); batch = take()) {
            work.accept(batch);
          }
        });
  }

  private synchronized List<T> take() {
    List<T> batch = waiting;
    waiting = new ArrayList<>();
    busy = !batch.isEmpty();
    return batch;
  }
}

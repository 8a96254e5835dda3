package dev.permacode.server;

import dev.permacode.core.env.Scheduler;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Knows how old the oldest of some unfinished things is. */
public final class Ages {
  private final Scheduler scheduler;
  private final SequencedMap<Object, Long> startNanos = new LinkedHashMap<>();

  public Ages(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public <T> T during(Supplier<T> work) {
    Runnable ended = begin();
    try {
      return work.get();
    } finally {
      ended.run();
    }
  }

  /** Returns the same future. */
  <T> CompletableFuture<T> watch(CompletableFuture<T> work) {
    Runnable ended = begin();
    var _ = work.whenComplete((_, _) -> ended.run());
    return work;
  }

  private synchronized Runnable begin() {
    Object thing = new Object();
    startNanos.put(thing, scheduler.nanoTime());
    return () -> end(thing);
  }

  private synchronized void end(Object thing) {
    startNanos.remove(thing);
  }

  /** 0 only if there is none. */
  public synchronized long oldestNanos() {
    return startNanos.isEmpty() ? 0 : 1 + scheduler.nanoTime() - startNanos.firstEntry().getValue();
  }
}

package dev.permacode.server;

import dev.permacode.core.env.Scheduler;
import dev.permacode.storage.cache.Cache;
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

  /**
   * Work that reads is as old as its last read, so that a slow disk is not taken for a hung one.
   */
  public <T> T during(Cache cache, Supplier<T> work) {
    Object thing = begin();
    try {
      return cache.observing(() -> renew(thing), work);
    } finally {
      end(thing);
    }
  }

  /** Returns the same future. */
  <T> CompletableFuture<T> watch(CompletableFuture<T> work) {
    Object thing = begin();
    var _ = work.whenComplete((_, _) -> end(thing));
    return work;
  }

  private synchronized Object begin() {
    Object thing = new Object();
    startNanos.put(thing, scheduler.nanoTime());
    return thing;
  }

  private synchronized void renew(Object thing) {
    if (startNanos.containsKey(thing)) {
      startNanos.putLast(thing, scheduler.nanoTime());
    }
  }

  private synchronized void end(Object thing) {
    startNanos.remove(thing);
  }

  /** 0 only if there is none. */
  public synchronized long oldestNanos() {
    return startNanos.isEmpty() ? 0 : 1 + scheduler.nanoTime() - startNanos.firstEntry().getValue();
  }
}

package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Work that may outlast the request that began it. That request's retries wait for the same work.
 */
final class SharedWork<V> {
  /** Well below the time after which a caller takes its request for lost. */
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  private static final Duration KEPT_FOR = Duration.ofMinutes(1);

  private record Begun<V>(CompletableFuture<V> result, Deadline kept) {}

  private final Scheduler scheduler;
  private final Map<Object, Begun<V>> begun = new HashMap<>();

  SharedWork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Throws {@code whileItLasts} if the work goes on. */
  V await(Object key, Supplier<V> work, PermacodeException whileItLasts) {
    Begun<V> shared = begin(key, work);
    if (!scheduler.await(shared.result(), PATIENCE)) {
      throw whileItLasts;
    }
    // A success is kept, since the request may have to wait for further work.
    if (shared.result().isCompletedExceptionally()) {
      synchronized (this) {
        begun.remove(key, shared);
      }
    }
    return scheduler.join(shared.result());
  }

  private synchronized Begun<V> begin(Object key, Supplier<V> work) {
    begun.values().removeIf(it -> it.result().isDone() && it.kept().passed());
    return begun.computeIfAbsent(
        key, _ -> new Begun<>(scheduler.fork(work), new Deadline(scheduler, KEPT_FOR)));
  }
}

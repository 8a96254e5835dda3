package dev.permacode.server.relay;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Does work once for all who want the same: while it is under way, and for a moment after. */
final class Shared<K, V> {
  /** A relay that was paused may be about to read an answer from before a restore. */
  private static final Duration JOINED_FOR = Duration.ofSeconds(2);

  private record Result<V>(CompletableFuture<V> value, Deadline fresh, Deadline joinable) {
    boolean isSpent() {
      return value.isCompletedExceptionally() || (value.isDone() ? fresh : joinable).passed();
    }
  }

  private final Scheduler scheduler;
  private final Duration freshFor;
  private final Map<K, Result<V>> results = new HashMap<>();

  Shared(Scheduler scheduler, Duration freshFor) {
    this.scheduler = scheduler;
    this.freshFor = freshFor;
  }

  V get(K key, Supplier<V> work) {
    CompletableFuture<V> own = new CompletableFuture<>();
    try {
      return doOrJoin(key, work, own);
    } catch (PermacodeException e) {
      if (own.isDone() || e.kind() != PermacodeException.Kind.HALTED) {
        throw e;
      }
      // An operator may have resumed between the start of that work and this call.
      return doOrJoin(key, work, new CompletableFuture<>());
    }
  }

  private V doOrJoin(K key, Supplier<V> work, CompletableFuture<V> value) {
    Result<V> own =
        new Result<>(value, new Deadline(scheduler, freshFor), new Deadline(scheduler, JOINED_FOR));
    Result<V> earlier;
    synchronized (this) {
      results.values().removeIf(Result::isSpent);
      earlier = results.putIfAbsent(key, own);
    }
    return scheduler.join(
        earlier == null ? own.value().completeAsync(work, Runnable::run) : earlier.value());
  }
}

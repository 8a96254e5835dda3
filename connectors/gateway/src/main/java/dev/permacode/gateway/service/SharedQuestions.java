package dev.permacode.gateway.service;

import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks once for all the callers that have the same question. A caller never takes an answer that
 * was asked for before it came, so each is as fresh as if it had asked alone.
 */
final class SharedQuestions<K, V> {
  /** A question that takes longer has met trouble, which the next may not. */
  private static final Duration PATIENCE_WITH_THE_LAST = Duration.ofMillis(50);

  private final Scheduler scheduler;
  private final Map<K, CompletableFuture<V>> asked = new HashMap<>();
  private final Map<K, CompletableFuture<V>> next = new HashMap<>();

  SharedQuestions(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  V ask(K question, Supplier<V> source) {
    CompletableFuture<V> own = new CompletableFuture<>();
    CompletableFuture<V> shared;
    CompletableFuture<V> last;
    synchronized (this) {
      shared = next.putIfAbsent(question, own);
      last = asked.get(question);
    }
    if (shared != null) {
      return scheduler.join(shared);
    }
    var _ = own.completeAsync(() -> askAfter(last, question, own, source), Runnable::run);
    return scheduler.join(own);
  }

  private V askAfter(
      @Nullable CompletableFuture<V> last,
      K question,
      CompletableFuture<V> own,
      Supplier<V> source) {
    try {
      if (last != null) {
        scheduler.await(last, PATIENCE_WITH_THE_LAST);
      }
      synchronized (this) {
        next.remove(question);
        asked.put(question, own);
      }
      return source.get();
    } finally {
      synchronized (this) {
        next.remove(question, own);
        asked.remove(question, own);
      }
    }
  }
}

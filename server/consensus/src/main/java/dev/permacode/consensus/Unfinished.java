package dev.permacode.consensus;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Futures that wait for Ratis, which abandons some of its own when it closes. */
final class Unfinished {
  private final Map<Long, CompletableFuture<?>> waiting = new ConcurrentHashMap<>();
  private final AtomicLong numbers = new AtomicLong();
  private volatile boolean closed;

  /** A copy of the future that fails, at the latest, with {@link #failAll}. */
  <T> CompletableFuture<T> watch(CompletableFuture<T> future) {
    long number = numbers.incrementAndGet();
    CompletableFuture<T> copy = future.copy();
    waiting.put(number, copy);
    if (closed) {
      failAll();
    }
    return copy.whenComplete((_, _) -> waiting.remove(number));
  }

  void failAll() {
    closed = true;
    waiting.values().forEach(future -> future.completeExceptionally(Failures.notLeading()));
  }
}

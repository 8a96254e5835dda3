package dev.permacode.client.routing;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Call;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Spots a node that has stopped for a moment, as for a collection, so that a small read can go
 * round it. A node that only has a queue keeps answering other calls, and is left alone: asking
 * twice would add to the work of a cluster that is already busy.
 */
final class Pauses {
  private static final Duration SHORTEST = Duration.ofMillis(4);

  /** If the other nodes take longer than this, a pause matters little. */
  private static final Duration SLOWEST_OTHERS = Duration.ofMillis(50);

  private final Scheduler scheduler;
  private final Map<Integer, Long> answeredNanos = new ConcurrentHashMap<>();
  private final Map<Integer, Long> pausedNanos = new ConcurrentHashMap<>();

  Pauses(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Watches calls that have just been made, by node, and returns a node to go round. */
  OptionalInt await(Map<Integer, Call<?>> calls) {
    long start = scheduler.nanoTime();
    AtomicInteger open = new AtomicInteger(calls.size());
    CompletableFuture<Boolean> oneLeft = new CompletableFuture<>();
    calls.forEach(
        (node, call) -> {
          var unused =
              call.future()
                  .thenRun(
                      () -> {
                        noteAnswer(node);
                        if (open.decrementAndGet() == 1) {
                          oneLeft.complete(true);
                        }
                      });
        });
    if (calls.size() < 2 || !scheduler.await(oneLeft, SLOWEST_OTHERS)) {
      return OptionalInt.empty();
    }
    return calls.entrySet().stream()
        .filter(call -> staysSilent(call.getKey(), call.getValue(), scheduler.since(start)))
        .mapToInt(Map.Entry::getKey)
        .findFirst();
  }

  private void noteAnswer(int node) {
    answeredNanos.put(node, scheduler.nanoTime());
    pausedNanos.remove(node);
  }

  private boolean staysSilent(int node, Call<?> call, Duration others) {
    long from = scheduler.nanoTime();
    if (scheduler.await(call.future(), Collections.max(List.of(SHORTEST, others)))
        || answeredNanos.getOrDefault(node, from) - from > 0) {
      return false;
    }
    // A longer silence is left to Patience, whose strike spares later calls even this wait.
    long paused = pausedNanos.computeIfAbsent(node, unused -> from);
    return scheduler.since(paused).compareTo(Patience.SHORT) < 0;
  }
}

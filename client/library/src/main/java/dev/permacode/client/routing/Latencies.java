package dev.permacode.client.routing;

import dev.permacode.core.protocol.Call;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How long nodes take to answer, so that a slow node can be told from a busy cluster. */
final class Latencies {
  private static final class Watch {
    /** Oldest first, each with its age when one before it was last answered. */
    final Map<Call<?>, Duration> open = new LinkedHashMap<>();

    long averageNanos;

    /** The call that ended the last time when none was open. */
    @Nullable Call<?> first;

    /** Open calls count too: when every node has a queue, none of them is lagging. */
    long nanos() {
      return open.isEmpty()
          ? averageNanos
          : Math.max(averageNanos, open.keySet().iterator().next().age().toNanos());
    }
  }

  private final Map<Integer, Watch> byNode = new HashMap<>();

  synchronized void started(int node, Call<?> call) {
    Watch watch = byNode.computeIfAbsent(node, id -> new Watch());
    watch.first = watch.open.isEmpty() ? call : watch.first;
    watch.open.put(call, Duration.ZERO);
  }

  /** The calls that were made after this one have moved up in the queue. */
  synchronized void arrived(int node, Call<?> call) {
    Watch watch = byNode.computeIfAbsent(node, id -> new Watch());
    Duration age = call.age();
    for (Map.Entry<Call<?>, Duration> other : watch.open.entrySet()) {
      if (other.getKey().age().compareTo(age) < 0) {
        other.setValue(other.getKey().age());
      }
    }
  }

  synchronized boolean movedUpWithin(int node, Call<?> call, Duration time) {
    return !movedAt(node, call).isZero() && stoodStill(node, call).compareTo(time) < 0;
  }

  /** How long the call has neither been answered nor moved up. */
  synchronized Duration stoodStill(int node, Call<?> call) {
    return call.age().minus(movedAt(node, call));
  }

  private Duration movedAt(int node, Call<?> call) {
    return byNode.computeIfAbsent(node, id -> new Watch()).open.getOrDefault(call, Duration.ZERO);
  }

  /** How long there has been an open call to the node, without a break. */
  synchronized Duration waitedFor(int node) {
    Watch watch = byNode.get(node);
    return watch == null || watch.first == null ? Duration.ZERO : watch.first.age();
  }

  synchronized void ended(int node, Call<?> call, boolean answered) {
    Watch watch = byNode.computeIfAbsent(node, id -> new Watch());
    watch.open.remove(call);
    if (answered) {
      long nanos = call.age().toNanos();
      watch.averageNanos = watch.averageNanos == 0 ? nanos : (3 * watch.averageNanos + nanos) / 4;
    }
  }

  /** The median of the other nodes, if anything is known of them. */
  synchronized Optional<Duration> usualWithout(int node) {
    long[] others =
        byNode.entrySet().stream()
            .filter(entry -> entry.getKey() != node)
            .mapToLong(entry -> entry.getValue().nanos())
            .filter(nanos -> nanos > 0)
            .toArray();
    Arrays.sort(others);
    return others.length == 0
        ? Optional.empty()
        : Optional.of(Duration.ofNanos(others[(others.length - 1) / 2]));
  }
}

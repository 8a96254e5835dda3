package dev.permacode.client.routing;

import dev.permacode.core.protocol.Call;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How long nodes take to answer, so that a slow node can be told from a busy cluster. */
final class Latencies {
  private static final class Watch {
    final Set<Call<?>> open = new LinkedHashSet<>();
    long averageNanos;

    /** The call that ended the last time when none was open. */
    @Nullable Call<?> first;

    /** Open calls count too: when every node has a queue, none of them is lagging. */
    long nanos() {
      return open.isEmpty()
          ? averageNanos
          : Math.max(averageNanos, open.iterator().next().age().toNanos());
    }
  }

  private final Map<Integer, Watch> byNode = new HashMap<>();

  synchronized void started(int node, Call<?> call) {
    Watch watch = byNode.computeIfAbsent(node, id -> new Watch());
    watch.first = watch.open.isEmpty() ? call : watch.first;
    watch.open.add(call);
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

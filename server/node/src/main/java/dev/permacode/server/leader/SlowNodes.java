package dev.permacode.server.leader;

import dev.permacode.core.protocol.Reply.Pace;
import dev.permacode.core.protocol.Work;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Remembers which nodes were late in past loads of several writers, so that the next starts without
 * them. A machine that is slow mostly stays so, and a move in the middle of a load costs a third of
 * a second on 250 machines. A wrong guess costs its stand-ins only a few shards more each.
 *
 * <p>A node that is avoided shows no pace, so its lateness fades until it is tried again. See
 * journal/fleet-hour.md.
 */
final class SlowNodes {
  /** Half of those that a load may avoid, so that {@link EarlyMoves} still has room. */
  private static final int NODES_PER_AVOIDED = 16;

  /** What is left of a lateness after a load that did not measure it. */
  private static final double FADING = 0.92;

  /** However late a node was, it is tried again within about 25 loads. */
  private static final int MOST_TIMES_THE_LIMIT = 8;

  /** So a node that falls silent once is not avoided, and one that does so twice running is. */
  private static final double LEAST_IF_STRUCK = 1.5;

  /** By node, in multiples of the lateness at which it is avoided. */
  private final Map<Integer, Double> lateness = new TreeMap<>();

  /** Takes the last paces of the nodes that served a load, and those that lost its work early. */
  synchronized void note(Map<Integer, Pace> paces, Set<Integer> struck) {
    long warm = paces.values().stream().filter(Pace::isAllInMemory).count();
    if (NODES_PER_AVOIDED * (paces.size() - warm) > paces.size()) {
      // A stand-in would have to read from its disk.
      lateness.clear();
      return;
    }
    Map<Integer, Double> seen = latenessIn(paces);
    struck.forEach(node -> seen.merge(node, LEAST_IF_STRUCK, Math::max));
    lateness.replaceAll((node, old) -> seen.containsKey(node) ? old : FADING * old);
    seen.forEach((node, now) -> lateness.put(node, (lateness.getOrDefault(node, 0.0) + now) / 2));
  }

  /** How much longer than the usual node each would have searched for the usual number of keys. */
  private static Map<Integer, Double> latenessIn(Map<Integer, Pace> paces) {
    Map<Integer, Work> searches = new TreeMap<>();
    paces.forEach((node, pace) -> searches.put(node, pace.searches()));
    searches.values().removeIf(work -> work.total() == 0);
    double usualKeys = median(searches, Work::done);
    double usualNanos = median(searches, Work::busyNanos);
    double limit = Math.max((double) EarlyMoves.LEAST_DELAY.toNanos(), usualNanos / 2);
    Map<Integer, Double> seen = new TreeMap<>();
    searches.forEach(
        (node, work) -> {
          double nanos = (double) work.busyNanos() * usualKeys / (double) Math.max(1, work.done());
          seen.put(node, Math.clamp((nanos - usualNanos) / limit, 0, MOST_TIMES_THE_LIMIT));
        });
    return seen;
  }

  /** The slowest of a cluster of so many nodes. */
  synchronized List<Integer> toAvoid(int nodes) {
    return lateness.entrySet().stream()
        .filter(it -> it.getValue() > 1)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(Math.max(1, nodes / NODES_PER_AVOIDED))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static double median(Map<Integer, Work> searches, ToLongFunction<Work> value) {
    long[] sorted = searches.values().stream().mapToLong(value).sorted().toArray();
    return sorted.length == 0 ? 0 : (double) sorted[(sorted.length - 1) / 2];
  }
}

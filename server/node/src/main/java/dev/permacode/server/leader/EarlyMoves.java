package dev.permacode.server.leader;

import dev.permacode.core.protocol.Reply.Pace;
import dev.permacode.core.protocol.Routing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * The rule for taking work from a node whose stand-ins have everything in memory. Such a move costs
 * little, so it is made once the node has been behind the others for as long as the move will take.
 * A wrong guess then at most doubles the delay. {@link Stragglers} judges all other cases.
 *
 * <p>Strikes can't cascade: no stand-in is judged, and at most an eighth of the nodes are avoided.
 */
final class EarlyMoves {
  /** About what it takes to tell the writers, and for them to report again. */
  static final Duration LEAST_DELAY = Duration.ofMillis(100);

  /** A healthy node that still gathers its pieces has done this share of what the others have. */
  private static final double LEAST_SHARE = 0.5;

  private static final int NODES_PER_MOVE = 8;

  private final Map<Integer, Long> nanosBehind = new HashMap<>();
  private long nanosAtWork;

  /**
   * One look at the nodes. Returns those that are to get a strike.
   *
   * @param paces the last word of each node that has answered
   * @param silent those that have a direct question open, which the others have answered
   * @param excused those whose last word may be old through a relay's fault
   * @param step the time since the last look
   */
  List<Integer> judge(
      Routing routing,
      Map<Integer, Pace> paces,
      Set<Integer> silent,
      Set<Integer> excused,
      Duration step) {
    Look look = new Look(routing, paces);
    if (look.usualProgress == 0) {
      return List.of();
    }
    nanosAtWork += step.toNanos();

    Map<Integer, Double> moveNanos = new TreeMap<>();
    for (int node : look.judged) {
      Optional<Double> move = look.nanosToMove(node);
      // An idle node's pieces may be waiting at a relay that has stopped.
      boolean mayBeStarved =
          look.of(node).searches().isIdle() && !(silent.isEmpty() && excused.isEmpty());
      if (move.isPresent()
          && (silent.contains(node) || (!mayBeStarved && look.isBehind(node, move.get())))) {
        moveNanos.put(node, move.get());
        nanosBehind.merge(node, excused.contains(node) ? 0 : step.toNanos(), Long::sum);
      }
    }
    nanosBehind.keySet().retainAll(moveNanos.keySet());

    List<Integer> struck = new ArrayList<>();
    int room = Math.max(1, look.nodes / NODES_PER_MOVE) - routing.strikes().nodes().length;
    moveNanos.forEach(
        (node, move) -> {
          if (struck.size() < room
              && !excused.contains(node)
              && (double) nanosBehind.getOrDefault(node, 0L)
                  >= Math.max((double) LEAST_DELAY.toNanos(), move)
              && look.standIns(node).keySet().stream().noneMatch(moveNanos::containsKey)) {
            struck.add(node);
          }
        });
    return struck;
  }

  private final class Look {
    final Routing routing;
    final Map<Integer, Pace> paces;
    final Map<Integer, List<Integer>> served = new TreeMap<>();
    final int nodes;

    /** The servers that have only shards of their own. */
    final List<Integer> judged;

    final double usualProgress;
    final double usualBusyNanos;
    final boolean mostAreIdle;

    Look(Routing routing, Map<Integer, Pace> paces) {
      this.routing = routing;
      this.paces = paces;
      this.nodes = routing.layout().nodes().length;
      List<Integer> standIns = new ArrayList<>();
      for (int shard = 0; shard < routing.layout().spec().shards(); shard++) {
        int server = routing.serverOf(shard);
        served.computeIfAbsent(server, _ -> new ArrayList<>()).add(shard);
        if (routing.isAvoided(server) || server != routing.layout().holdersOf(shard)[0]) {
          standIns.add(server);
        }
      }
      this.judged = served.keySet().stream().filter(it -> !standIns.contains(it)).toList();
      this.usualProgress = median(served.keySet(), this::progress);
      this.usualBusyNanos = median(served.keySet(), it -> (double) of(it).searches().busyNanos());
      this.mostAreIdle = median(served.keySet(), it -> of(it).searches().isIdle() ? 1 : 0) == 1;
    }

    Pace of(int node) {
      return paces.getOrDefault(node, Pace.UNKNOWN);
    }

    private int shardsOf(int node) {
      return served.getOrDefault(node, List.of()).size();
    }

    /** A shard's strings count once as they arrive, once when searched, and once when staged. */
    private double progress(int node) {
      Pace pace = of(node);
      double searched = (double) pace.searches().done();
      double staged = searched * pace.built() / shardsOf(node);
      return ((double) pace.searches().total() + searched + staged) / shardsOf(node);
    }

    /** Whether it has work left, and at its pace so far needs longer for that than a move takes. */
    boolean isBehind(int node, double moveNanos) {
      Pace pace = of(node);
      double share = progress(node) / usualProgress;
      double nanosLeft = (double) nanosAtWork * (1 / share - 1);
      return paces.containsKey(node)
          && (!pace.searches().isIdle() || pace.built() < shardsOf(node))
          && (share < LEAST_SHARE
              || (mostAreIdle && nanosLeft > moveNanos + (double) LEAST_DELAY.toNanos()));
    }

    /** How many of the node's shards each other holder would get. */
    Map<Integer, Integer> standIns(int node) {
      Routing after = routing.striking(node);
      Map<Integer, Integer> shards = new TreeMap<>();
      served
          .getOrDefault(node, List.of())
          .forEach(shard -> shards.merge(after.serverOf(shard), 1, Integer::sum));
      return shards;
    }

    /** What the stand-ins would need to do the work so far again, if all of them are warm. */
    Optional<Double> nanosToMove(int node) {
      Map<Integer, Integer> moved = standIns(node);
      if (moved.keySet().stream()
          .anyMatch(it -> it == node || routing.isAvoided(it) || !of(it).isAllInMemory())) {
        return Optional.empty();
      }
      return moved.values().stream()
          .max(Integer::compare)
          .map(most -> usualBusyNanos * most / shardsOf(node));
    }
  }

  /** Of an even number, the lower of the middle two. */
  private static double median(Collection<Integer> nodes, ToDoubleFunction<Integer> value) {
    return nodes.stream().mapToDouble(value).sorted().toArray()[(nodes.size() - 1) / 2];
  }
}

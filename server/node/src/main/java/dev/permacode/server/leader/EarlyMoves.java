package dev.permacode.server.leader;

import dev.permacode.core.protocol.Reply.Pace;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.Strikes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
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
 * <p>Strikes can't cascade: no node that has taken work over is judged, and at most an eighth of
 * the nodes are avoided.
 */
final class EarlyMoves {
  /** About what it takes to tell the writers, and for them to report again. */
  static final Duration LEAST_DELAY = Duration.ofMillis(100);

  /** A healthy node that still gathers its pieces has done this share of what the others have. */
  private static final double LEAST_SHARE = 0.5;

  private static final int NODES_PER_MOVE = 8;

  /** In one load. Each has all writers send and report again, however large the cluster is. */
  private static final int MOST_MOVES = 8;

  /** What staging a shard's keys costs, as a share of searching for them. */
  private static final double STAGING_PER_SEARCH = 0.3;

  private final Map<Integer, Long> nanosBehind = new HashMap<>();
  private final Strikes firstStrikes;

  /** The stand-ins of nodes that the load has avoided from its start are judged like any other. */
  EarlyMoves(Strikes firstStrikes) {
    this.firstStrikes = firstStrikes;
  }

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
    if (moveNanos.size() > MOST_MOVES) {
      // The whole cluster is short of cores, and the stand-ins have no time either.
      nanosBehind.clear();
      return struck;
    }
    int avoided = routing.strikes().nodes().length;
    int room =
        Math.min(
            Math.max(1, look.nodes / NODES_PER_MOVE) - avoided,
            MOST_MOVES + firstStrikes.nodes().length - avoided);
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

    /** The servers that have taken over no shard during the load. */
    final List<Integer> judged;

    final double usualProgress;
    final double usualBusyNanos;
    final double usualKeysOfAShard;
    final double usualNanosLeft;

    Look(Routing routing, Map<Integer, Pace> paces) {
      this.routing = routing;
      this.paces = paces;
      this.nodes = routing.layout().nodes().length;
      Set<Integer> standIns = new HashSet<>();
      Routing first = new Routing(routing.layout(), firstStrikes);
      for (int shard = 0; shard < routing.layout().spec().shards(); shard++) {
        int server = routing.serverOf(shard);
        served.computeIfAbsent(server, _ -> new ArrayList<>()).add(shard);
        if (routing.isAvoided(server) || server != first.serverOf(shard)) {
          standIns.add(server);
        }
      }
      this.judged = served.keySet().stream().filter(it -> !standIns.contains(it)).toList();
      this.usualProgress = median(served.keySet(), this::progress);
      this.usualBusyNanos = median(served.keySet(), it -> (double) of(it).searches().busyNanos());
      this.usualKeysOfAShard =
          median(served.keySet(), it -> (double) of(it).searches().total() / shardsOf(it));
      this.usualNanosLeft = median(served.keySet(), this::nanosLeft);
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

    /**
     * At its own pace so far. Until it has searched a little, that is not known, and this is low.
     */
    private double nanosLeft(int node) {
      Pace pace = of(node);
      double done = (double) pace.searches().done();
      double keys = Math.max((double) pace.searches().total(), usualKeysOfAShard * shardsOf(node));
      double toStage = keys * Math.max(0, shardsOf(node) - pace.built()) / shardsOf(node);
      double nanosAKey = (double) pace.searches().busyNanos() / (1 + Math.max(done, keys / 4));
      return nanosAKey * (keys - done + STAGING_PER_SEARCH * toStage);
    }

    /** Whether it has work left, and needs so much longer for that than others that a move pays. */
    boolean isBehind(int node, double moveNanos) {
      Pace pace = of(node);
      double share = progress(node) / usualProgress;
      // Every writer must hear of a move, send again, and wait for a new search and staging.
      double cost = moveNanos + 2 * (double) LEAST_DELAY.toNanos();
      return paces.containsKey(node)
          && (!pace.searches().isIdle() || pace.built() < shardsOf(node))
          && (share < LEAST_SHARE || nanosLeft(node) > 2 * usualNanosLeft + cost);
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

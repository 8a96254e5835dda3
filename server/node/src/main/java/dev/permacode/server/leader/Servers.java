package dev.permacode.server.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses which of each shard's holders comes first, and so serves it. A busy node hands a shard to
 * another of its holders, which may hand one on in turn, until one reaches a node with room.
 */
final class Servers {
  private static final int UNREACHED = -1;

  /** New servers start cold, so all are changed only if a failure would then spread much wider. */
  private static final double WORTH_COLD_CACHES = 1.4;

  private final int[] holders;
  private final int replicas;
  private final List<List<Integer>> served = new ArrayList<>();

  private Servers(int[] holders, int replicas) {
    this.holders = holders;
    this.replicas = replicas;
    IntStream.rangeClosed(0, Arrays.stream(holders).max().orElseThrow())
        .forEach(_ -> served.add(new ArrayList<>()));
    for (int shard = 0; shard < holders.length / replicas; shard++) {
      served.get(holders[shard * replicas]).add(shard);
    }
  }

  /** The nodes that share shards take turns in coming first. */
  static int[] inTurn(int turn, int[] nodes) {
    int[] sorted = Arrays.stream(nodes).sorted().toArray();
    return IntStream.range(turn, turn + nodes.length).map(i -> sorted[i % nodes.length]).toArray();
  }

  /**
   * Reorders each shard's holders in place, so that serving is as even as they allow, and so is
   * standing in for any one node.
   */
  static void even(int[] holders, int replicas) {
    Map<Set<Integer>, Integer> turns = new HashMap<>();
    int[] afresh =
        IntStream.range(0, holders.length / replicas)
            .mapToObj(s -> Arrays.copyOfRange(holders, s * replicas, (s + 1) * replicas))
            .map(
                nodes ->
                    inTurn(
                        turns.merge(
                            Arrays.stream(nodes).boxed().collect(Collectors.toSet()),
                            1,
                            Integer::sum),
                        nodes))
            .flatMapToInt(Arrays::stream)
            .toArray();
    if (new Servers(holders, replicas).even()
        > WORTH_COLD_CACHES * new Servers(afresh, replicas).even()) {
      System.arraycopy(afresh, 0, holders, 0, holders.length);
    }
  }

  /** Returns the sum of the squares of the shards that each node would take from each other. */
  private double even() {
    relieveTheBusiest();
    return served.stream()
        .filter(shards -> replicas > 1 && !shards.isEmpty())
        .mapToDouble(shards -> evenStandIns(shards.stream().sorted().toList()))
        .sum();
  }

  private void relieveTheBusiest() {
    List<Integer> busy =
        new ArrayList<>(Arrays.stream(holders).distinct().sorted().boxed().toList());
    while (!busy.isEmpty()) {
      Integer busiest = busy.stream().max(Comparator.comparingInt(this::load)).orElseThrow();
      if (!relieve(busiest)) {
        busy.remove(/* element */ busiest);
      }
    }
  }

  private int load(int node) {
    return served.get(node).size();
  }

  /** Searches breadth first for a node that serves at least two shards fewer. */
  private boolean relieve(int busy) {
    int[] slotThatReached = new int[served.size()];
    Arrays.fill(slotThatReached, UNREACHED);
    Queue<Integer> reached = new ArrayDeque<>(List.of(busy));
    while (!reached.isEmpty()) {
      for (int shard : served.get(reached.remove()).reversed()) {
        for (int slot = shard * replicas + 1; slot < (shard + 1) * replicas; slot++) {
          int node = holders[slot];
          if (node != busy && slotThatReached[node] == UNREACHED) {
            slotThatReached[node] = slot;
            reached.add(node);
            if (load(node) + 1 < load(busy)) {
              while (node != busy) {
                node = promote(slotThatReached[node]);
              }
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  /** Makes the slot's node its shard's server, and returns the one that was. */
  private int promote(int slot) {
    int shard = slot / replicas;
    int former = holders[shard * replicas];
    holders[shard * replicas] = holders[slot];
    holders[slot] = former;
    served.get(former).remove(/* index */ served.get(former).lastIndexOf(shard));
    served.get(holders[shard * replicas]).add(shard);
    return former;
  }

  /** The same problem, for one server's shards without it. */
  private double evenStandIns(List<Integer> shards) {
    int others = replicas - 1;
    int[] rest =
        shards.stream()
            .flatMapToInt(s -> Arrays.stream(holders, s * replicas + 1, (s + 1) * replicas))
            .toArray();
    Servers standIns = new Servers(rest, others);
    standIns.relieveTheBusiest();
    for (int i = 0; i < shards.size(); i++) {
      System.arraycopy(rest, i * others, holders, shards.get(i) * replicas + 1, others);
    }
    return standIns.served.stream().mapToDouble(taken -> Math.pow(taken.size(), 2)).sum();
  }
}

package dev.permacode.server.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Chooses which of each shard's holders comes first, and so serves it. A busy node hands a shard to
 * another of its holders, which may hand one on in turn, until one reaches a node with room.
 */
final class Servers {
  private static final int UNREACHED = -1;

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

  /** Reorders each shard's holders in place, so that serving is as even as they allow. */
  static void even(int[] holders, int replicas) {
    Servers servers = new Servers(holders, replicas);
    servers.relieveTheBusiest();
    servers.alternateStandIns();
  }

  private void relieveTheBusiest() {
    List<Integer> busy = new ArrayList<>(IntStream.range(0, served.size()).boxed().toList());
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

  /** The stand-ins take turns in coming first, so that they share a failed server's work. */
  private void alternateStandIns() {
    for (int first = 1; first < holders.length && replicas > 1; first += replicas) {
      int[] standIns = Arrays.stream(holders, first, first + replicas - 1).sorted().toArray();
      for (int i = 0; i < standIns.length; i++) {
        holders[first + i] = standIns[(i + first / replicas) % standIns.length];
      }
    }
  }
}

package dev.permacode.server.leader;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Nodes in a circle that alternates racks. Only neighbours share shards, so few pairs of failures
 * cost any shard its majority. The order is kept in the layout and changed only where a node comes
 * or goes, since every node that gets new neighbours has to copy.
 */
final class Ring {
  /** Racks are kept apart unless that would give some node more than this many even shares. */
  private static final int MOST_SHARES = 2;

  private final List<Member> nodes;
  private final int replicas;

  private Ring(List<Member> nodes, int replicas) {
    this.nodes = new ArrayList<>(nodes);
    this.replicas = replicas;
  }

  /** Spreads each rack's nodes evenly around the circle. */
  static Ring of(List<Member> members, int replicas) {
    Map<Member, Double> place = new HashMap<>();
    for (List<Member> rack : racks(members).values()) {
      for (int i = 0; i < rack.size(); i++) {
        place.put(rack.get(i), (double) i / rack.size());
      }
    }
    Comparator<Member> order = Comparator.comparingDouble(node -> place.getOrDefault(node, 0.0));
    Ring ring =
        new Ring(members.stream().sorted(order.thenComparing(Member::rack)).toList(), replicas);
    ring.untangle();
    return ring;
  }

  /** The layout's ring, changed as little as it takes to consist of these members. */
  static Ring adapt(Layout layout, List<Member> members) {
    Map<Integer, Member> unplaced = new LinkedHashMap<>();
    members.forEach(member -> unplaced.put(member.id(), member));
    List<Member> kept = new ArrayList<>();
    for (int id : layout.ring()) {
      if (unplaced.containsKey(id)) {
        kept.add(unplaced.remove(id));
      }
    }
    if (unplaced.size() >= kept.size()) {
      // Most replicas have to move anyway.
      return of(members, layout.spec().replicas());
    }
    Ring ring = new Ring(kept, layout.spec().replicas());
    for (Member newcomer : unplaced.values()) {
      ring.nodes.add(ring.bestGap(newcomer, partners(layout, newcomer)), newcomer);
    }
    ring.untangle();
    return ring;
  }

  private static Map<String, List<Member>> racks(List<Member> members) {
    return members.stream()
        .collect(Collectors.groupingBy(Member::rack, TreeMap::new, Collectors.toList()));
  }

  /** How many shards a node that comes back still shares with each other node. */
  private static Map<Integer, Integer> partners(Layout layout, Member node) {
    Map<Integer, Integer> shared = new HashMap<>();
    for (int shard : layout.shardsOf(node.id())) {
      Arrays.stream(layout.holdersOf(shard)).forEach(other -> shared.merge(other, 1, Integer::sum));
    }
    return shared;
  }

  /** Moves single nodes for as long as that keeps racks further apart. */
  private void untangle() {
    for (boolean moved = nodes.size() > replicas && mostInARack() == 1; moved; ) {
      moved = false;
      for (int at = 0; at < nodes.size(); at++) {
        Member node = nodes.remove(at);
        int here = cost(node, at);
        int best = clashes(node, at) > 0 ? bestGap(node, Map.of()) : at;
        boolean better = cost(node, best) < here;
        nodes.add(better ? best : at, node);
        moved |= better;
      }
    }
  }

  /** Of the cheapest gaps, the one among the node's partners, and otherwise the last. */
  private int bestGap(Member node, Map<Integer, Integer> partners) {
    int best = 0;
    long bestScore = Long.MIN_VALUE;
    for (int gap = 1; gap <= nodes.size(); gap++) {
      long score =
          ((long) -cost(node, gap) << Integer.SIZE)
              + partners.getOrDefault(at(gap - 1).id(), 0)
              + partners.getOrDefault(at(gap).id(), 0);
      if (score >= bestScore) {
        best = gap;
        bestScore = score;
      }
    }
    return best;
  }

  /** The clashes that the node would bring to the gap, less those that it would end there. */
  private int cost(Member node, int gap) {
    int parted = 0;
    for (int before = 1; before < replicas; before++) {
      for (int after = 0; before + after < replicas; after++) {
        parted += sameRack(at(gap - before), at(gap + after));
      }
    }
    return clashes(node, gap) - parted;
  }

  /** Two nodes of a rack clash once for each run of neighbours that includes both. */
  private int clashes(Member node, int gap) {
    int clashes = 0;
    for (int distance = 1; distance < replicas; distance++) {
      int near = sameRack(node, at(gap - distance)) + sameRack(node, at(gap + distance - 1));
      clashes += near * (replicas - distance);
    }
    return clashes;
  }

  private static int sameRack(Member one, Member other) {
    return one.rack().equals(other.rack()) ? 1 : 0;
  }

  private Member at(int position) {
    return nodes.get(Math.floorMod(position, nodes.size()));
  }

  int[] ids() {
    return nodes.stream().mapToInt(Member::id).toArray();
  }

  /** The sets of nodes that may share a shard: each node with the next ones that racks allow. */
  List<int[]> copysets() {
    int most = mostInARack();
    Map<List<Integer>, int[]> distinct = new LinkedHashMap<>();
    for (int position = 0; position < nodes.size(); position++) {
      Map<String, Integer> inRack = new HashMap<>();
      int[] copyset = new int[replicas];
      for (int next = position, found = 0; found < replicas; next++) {
        if (inRack.merge(at(next).rack(), 1, Integer::sum) <= most) {
          copyset[found++] = at(next).id();
        }
      }
      distinct.putIfAbsent(Arrays.stream(copyset).sorted().boxed().toList(), copyset);
    }
    return List.copyOf(distinct.values());
  }

  /** How many of a shard's replicas one rack may have. */
  private int mostInARack() {
    List<Integer> sizes = racks(nodes).values().stream().map(List::size).toList();
    int most = 1;
    while (!hasRoom(sizes, most)) {
      most++;
    }
    return most;
  }

  private boolean hasRoom(List<Integer> rackSizes, int most) {
    int seats = 0;
    int shares = 0;
    for (int size : rackSizes) {
      seats += Math.min(most, size);
      shares += Math.min(most * nodes.size(), MOST_SHARES * replicas * size);
    }
    return seats >= replicas && shares >= replicas * nodes.size();
  }
}

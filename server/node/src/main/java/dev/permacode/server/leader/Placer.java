package dev.permacode.server.leader;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides where shards belong. Each starts in the {@link Ring}'s copyset that is most like its
 * present holders. Shards then go from the fullest copyset to the emptiest for as long as that
 * makes the nodes more even, so a layout that is even is left as it is.
 */
final class Placer {
  /** How many of a copyset's shards are compared when it has to give one up. */
  private static final int CANDIDATES = 256;

  /** The fullest node sets a load's pace, so too much weighs more than too little. */
  private static final long OVERLOAD = 30;

  private record Copyset(int[] nodes, List<Integer> shards) {}

  private final Layout present;
  private final int replicas;
  private final Ring ring;
  private final List<Copyset> copysets;
  private final int[] stored;
  private final int share;

  private Placer(Layout present, Ring ring) {
    this.present = present;
    this.replicas = present.spec().replicas();
    this.ring = ring;
    this.copysets =
        ring.copysets().stream().map(ids -> new Copyset(ids, new ArrayList<>())).toList();
    this.stored = new int[Arrays.stream(ring.ids()).max().orElseThrow() + 1];
    this.share = Math.ceilDiv(present.holders().length, ring.ids().length);
  }

  /**
   * Enough shards to spread over ten times as many nodes, unless the cluster is huge. Large
   * machines get enough for a few hundred, since they hardly notice the cost.
   */
  static int defaultShards(int nodes, boolean areLargeMachines) {
    return Math.clamp(Integer.highestOneBit(32 * nodes - 1), areLargeMachines ? 1024 : 256, 8192);
  }

  static Layout initial(DictionarySpec spec, List<Member> members) {
    Ring ring = Ring.of(members, spec.replicas());
    List<int[]> copysets = ring.copysets();
    int[] holders =
        IntStream.range(0, spec.shards())
            .mapToObj(
                shard ->
                    Servers.inTurn(
                        shard,
                        copysets.get((int) ((long) shard * copysets.size() / spec.shards()))))
            .flatMapToInt(Arrays::stream)
            .toArray();
    return new Placer(new Layout(spec, 1, holders, List.of(), ring.ids()), ring).place();
  }

  /** The even layout on these members that is nearest to the present one. */
  static Layout target(Layout layout, List<Member> members) {
    return new Placer(layout, Ring.adapt(layout, members)).place();
  }

  private Layout place() {
    keepWhereTheyAre();
    even();
    int[] holders = new int[present.holders().length];
    for (Copyset copyset : copysets) {
      int turn = 0;
      for (int shard : copyset.shards()) {
        int[] nodes = Servers.inTurn(turn++, copyset.nodes());
        if (kept(shard, copyset) == replicas) {
          nodes = present.holdersOf(shard);
        }
        System.arraycopy(nodes, 0, holders, shard * replicas, replicas);
      }
    }
    Servers.even(holders, replicas);
    return new Layout(present.spec(), present.epoch(), holders, List.of(), ring.ids());
  }

  private void keepWhereTheyAre() {
    List<List<Copyset>> ofNode = new ArrayList<>();
    Arrays.stream(stored).forEach(_ -> ofNode.add(new ArrayList<>()));
    copysets.forEach(set -> Arrays.stream(set.nodes()).forEach(node -> ofNode.get(node).add(set)));
    for (int number = 0; number < present.spec().shards(); number++) {
      int shard = number;
      Comparator<Copyset> likeness = Comparator.comparingInt(copyset -> -kept(shard, copyset));
      add(
          shard,
          Arrays.stream(present.holdersOf(shard))
              .filter(node -> node < stored.length)
              .boxed()
              .flatMap(node -> ofNode.get(node).stream())
              .min(likeness.thenComparingLong(copyset -> burden(copyset, 1)))
              .orElse(copysets.get(shard % copysets.size())));
    }
    // Those that have to be copied anyway are the first to be given up.
    copysets.forEach(set -> set.shards().sort(Comparator.comparingInt(shard -> -kept(shard, set))));
  }

  /** Each shift lowers the total burden, so this ends. */
  private void even() {
    for (boolean shifted = true; shifted; ) {
      shifted = shift(heaviest(), lightest()) || shiftAmongNeighbours();
    }
  }

  private Copyset heaviest() {
    return copysets.stream()
        .filter(copyset -> !copyset.shards().isEmpty())
        .max(Comparator.comparingLong(copyset -> burden(copyset, 0)))
        .orElseThrow();
  }

  private Copyset lightest() {
    return Collections.min(copysets, Comparator.comparingLong(copyset -> burden(copyset, 1)));
  }

  /** Fills a node whose partners are full: it takes the place of the one just beyond them. */
  private boolean shiftAmongNeighbours() {
    boolean shifted = false;
    for (int i = 0; i < copysets.size(); i++) {
      Copyset one = copysets.get(i);
      Copyset next = copysets.get((i + 1) % copysets.size());
      shifted |= shift(one, next) || shift(next, one);
    }
    return shifted;
  }

  private boolean shift(Copyset from, Copyset to) {
    long relief = burden(from, 0);
    count(from, -1);
    if (from.shards().isEmpty() || burden(to, 1) >= relief) {
      count(from, 1);
      return false;
    }
    add(takeCheapest(from, to), to);
    return true;
  }

  private int takeCheapest(Copyset from, Copyset to) {
    List<Integer> shards = from.shards();
    int cheapest = shards.size() - 1;
    for (int i = cheapest - 1; i >= Math.max(0, shards.size() - CANDIDATES); i--) {
      if (copies(shards.get(i), from, to) < copies(shards.get(cheapest), from, to)) {
        cheapest = i;
      }
    }
    return shards.remove(/* index */ cheapest);
  }

  private int copies(int shard, Copyset from, Copyset to) {
    return kept(shard, from) - kept(shard, to);
  }

  private void add(int shard, Copyset copyset) {
    copyset.shards().add(shard);
    count(copyset, 1);
  }

  private void count(Copyset copyset, int shards) {
    Arrays.stream(copyset.nodes()).forEach(node -> stored[node] += shards);
  }

  /** What the last shard would weigh on the copyset's nodes, if they had so many more. */
  private long burden(Copyset copyset, int more) {
    long burden = 0;
    for (int node : copyset.nodes()) {
      int load = stored[node] + more;
      burden += load + OVERLOAD * Math.max(0, load - share);
    }
    return burden;
  }

  /** How many of the copyset's nodes have the shard already. */
  private int kept(int shard, Copyset copyset) {
    int kept = 0;
    for (int node : copyset.nodes()) {
      kept += present.holds(node, shard) ? 1 : 0;
    }
    return kept;
  }
}

package dev.permacode.server.leader;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Prints what each width of spread does to a layout of 250 nodes. */
final class SpreadTrial {
  private static final int NODES = 250;
  private static final int SHARDS = 4096;

  private SpreadTrial() {}

  static void main() {
    for (int racks : new int[] {10, 3}) {
      for (int partners : new int[] {4, 6, 12, 18}) {
        System.setProperty("permacode.partners", String.valueOf(partners));
        List<Member> members = IntStream.range(0, NODES).mapToObj(id -> member(id, racks)).toList();
        Layout layout = Placer.initial(new DictionarySpec(1, "d", 1, SHARDS, 3, 64, 1), members);
        System.out.printf(
            "%d racks, %d partners: %s; a drain copies %.1f shares%n",
            racks, partners, risks(layout, racks), sharesForADrain(layout, members));
      }
    }
  }

  private static Member member(int id, int racks) {
    return new Member(id, new Address("node", id + 1), "rack " + id % racks, false);
  }

  private static String risks(Layout layout, int racks) {
    Set<List<Integer>> pairs = new HashSet<>();
    Set<List<Integer>> triples = new HashSet<>();
    Set<Integer> besideARack = new HashSet<>();
    int[][] taken = new int[NODES][NODES];
    int uncovered = 0;
    int[] place = new int[NODES];
    IntStream.range(0, NODES).forEach(i -> place[layout.ring()[i]] = i);
    for (int shard = 0; shard < SHARDS; shard++) {
      int[] holders = layout.holdersOf(shard);
      taken[holders[0]][holders[1]]++;
      List<Integer> all = Arrays.stream(holders).sorted().boxed().toList();
      triples.add(all);
      pairs.addAll(List.of(all.subList(0, 2), all.subList(1, 3), List.of(all.get(0), all.get(2))));
      if (all.stream().anyMatch(node -> node % racks == 0)) {
        all.stream().filter(node -> node % racks != 0).forEach(besideARack::add);
      }
      uncovered += all.stream().anyMatch(node -> place[node] % 3 == 0) ? 0 : 1;
    }
    return "most for a stand-in %.1f; pairs %.1f%%; triples %d; beside a rack %.0f%%; uncovered %.0f%%"
        .formatted(
            Arrays.stream(taken).mapToInt(row -> Arrays.stream(row).max().orElse(0)).sum()
                / (double) NODES,
            200.0 * pairs.size() / NODES / (NODES - 1),
            triples.size(),
            100.0 * besideARack.size() / (NODES - Math.ceilDiv(NODES, racks)),
            100.0 * uncovered / SHARDS);
  }

  private static double sharesForADrain(Layout layout, List<Member> members) {
    Random random = new Random(1);
    long copies = 0;
    for (int trial = 0; trial < 10; trial++) {
      List<Member> fewer = new ArrayList<>(members);
      fewer.remove(random.nextInt(NODES));
      int[] after = Placer.target(layout, fewer).holders();
      copies += IntStream.range(0, after.length).filter(i -> !layout.holds(after[i], i / 3)).count();
    }
    return (double) copies / 10 / (3.0 * SHARDS / NODES);
  }
}

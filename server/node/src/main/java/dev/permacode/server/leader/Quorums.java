package dev.permacode.server.leader;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts what each shard's holders say of it, until a majority have said the same (R7). */
final class Quorums<T> {
  private final Layout layout;

  /** What each holder last said, in the order of {@link Layout#holders}. */
  private final List<@Nullable T> said;

  private final List<@Nullable T> agreed;

  /** The same as {@code agreed}, in another holder's words if there is one. */
  private final List<@Nullable T> seconded;

  private final BitSet disputed = new BitSet();
  private int reached;

  Quorums(Layout layout) {
    this.layout = layout;
    this.said = blanks(layout.holders().length);
    this.agreed = blanks(layout.spec().shards());
    this.seconded = blanks(layout.spec().shards());
  }

  private List<@Nullable T> blanks(int count) {
    List<@Nullable T> blanks = new ArrayList<>(count);
    while (blanks.size() < count) {
      blanks.add(null);
    }
    return blanks;
  }

  /**
   * As {@link #count}, but an only holder must say it twice running, since no other can second it.
   */
  void countSeconded(int node, int shard, T answer) {
    if (layout.spec().majority() > 1) {
      count(node, shard, answer);
    } else if (layout.holds(node, shard) && agreed.get(shard) == null) {
      T before = seconded.get(shard);
      if (answer.equals(before)) {
        count(node, shard, answer);
      }
      seconded.set(shard, answer.equals(before) ? before : answer);
    }
  }

  /** Counts the node once, and only if it holds the shard. */
  void count(int node, int shard, T answer) {
    int alike = 0;
    T other = answer;
    for (int slot = firstSlot(shard); slot < firstSlot(shard + 1); slot++) {
      if (layout.holders()[slot] == node) {
        said.set(slot, answer);
      }
      if (answer.equals(said.get(slot))) {
        alike++;
        other = layout.holders()[slot] == node ? other : said.get(slot);
      } else if (said.get(slot) != null) {
        disputed.set(shard);
      }
    }
    if (agreed.get(shard) == null && alike >= layout.spec().majority()) {
      agreed.set(shard, answer);
      seconded.set(shard, other);
      reached++;
    }
  }

  private int firstSlot(int shard) {
    return shard * layout.spec().replicas();
  }

  private IntStream answers(int shard) {
    return IntStream.range(firstSlot(shard), firstSlot(shard + 1))
        .filter(slot -> said.get(slot) != null);
  }

  boolean hasAnswered(int node, int shard) {
    for (int slot = firstSlot(shard); slot < firstSlot(shard + 1); slot++) {
      if (layout.holders()[slot] == node) {
        return said.get(slot) != null;
      }
    }
    return false;
  }

  boolean allReached() {
    return reached == agreed.size();
  }

  IntStream unreached() {
    return IntStream.range(0, agreed.size()).filter(shard -> agreed.get(shard) == null);
  }

  /** Each shard's answer, once all are reached. */
  Stream<T> agreed() {
    return agreed.stream().map(Objects::requireNonNull);
  }

  Stream<T> seconded() {
    return seconded.stream().map(Objects::requireNonNull);
  }

  /** The shards on which two holders have differed. */
  IntStream disputed() {
    return disputed.stream();
  }

  /** The holders that a majority has contradicted or, while there is none, that any other has. */
  int[] contradicted(int shard) {
    T truth = agreed.get(shard);
    return answers(shard)
        .filter(
            slot ->
                truth == null
                    ? answers(shard)
                        .anyMatch(other -> !Objects.equals(said.get(other), said.get(slot)))
                    : !truth.equals(said.get(slot)))
        .map(slot -> layout.holders()[slot])
        .toArray();
  }

  /** Says which nodes keep a shard from its majority, given the trouble that some are in. */
  String explain(Topology topology, Map<Integer, String> trouble, IntPredicate isUp) {
    return explainWith(
        topology,
        trouble,
        nodes ->
            nodes.allMatch(isUp)
                ? "These nodes are running. See whether they are overloaded, or their disks or links fail."
                : "Bring these nodes back.");
  }

  String explain(Topology topology, Map<Integer, String> trouble, String advice) {
    return explainWith(topology, trouble, _ -> advice);
  }

  private String explainWith(
      Topology topology, Map<Integer, String> trouble, Function<IntStream, String> advice) {
    return unreached()
        .mapToObj(
            shard -> {
              int[] nodes =
                  Arrays.stream(layout.holdersOf(shard))
                      .filter(node -> !hasAnswered(node, shard) && trouble.containsKey(node))
                      .toArray();
              String reasons =
                  Arrays.stream(nodes)
                      .mapToObj(node -> topology.member(node) + ": " + trouble.get(node))
                      .collect(Collectors.joining(" "));
              return reasons.isEmpty()
                  ? ""
                  : "Shard %d (one of %d) lacks a majority of its replicas. %s %s"
                      .formatted(
                          shard,
                          agreed.size() - reached,
                          reasons,
                          advice.apply(Arrays.stream(nodes)));
            })
        .filter(sentence -> !sentence.isEmpty())
        .findFirst()
        .orElse("");
  }
}

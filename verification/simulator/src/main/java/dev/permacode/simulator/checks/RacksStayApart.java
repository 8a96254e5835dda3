package dev.permacode.simulator.checks;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Layout.Move;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holders change only by listed moves. None of those puts more of a shard's replicas in one rack
 * than it has, or than its ring's racks force, unless the shard may have lacked its majority.
 */
final class RacksStayApart extends Check {
  private static final Duration RESCUE_AFTER = Duration.ofSeconds(10);

  /** The leader's thread may stall between a plan and its entry in the log. */
  private static final Duration LONGEST_STALL = Duration.ofSeconds(20);

  /** By host, when the leader itself last heard that it was sound. */
  private final Map<String, Long> heardAtNanos = new HashMap<>();

  private final Map<String, Long> outageEndedAtNanos = new HashMap<>();
  private @Nullable Layout before;

  RacksStayApart(Cluster cluster, Ledger ledger) {
    super(cluster, ledger);
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (cluster.settings.hasRacks()
        && reply instanceof Reply.Health health
        && health.trouble().isEmpty()
        && cluster.leader().filter(it -> it.process().equals(to)).isPresent()) {
      if (isOut(from.host())) {
        outageEndedAtNanos.put(from.host(), cluster.world.nanos());
      }
      heardAtNanos.put(from.host(), cluster.world.nanos());
    }
  }

  private boolean isOut(String host) {
    Duration patience = Collections.min(List.of(cluster.settings.repairAfter(), RESCUE_AFTER));
    return cluster.world.nanos() - heardAtNanos.getOrDefault(host, 0L) > 0.8 * patience.toNanos();
  }

  private boolean mayBeLost(int node) {
    String host = topology().member(node).address().host();
    Long ended = outageEndedAtNanos.get(host);
    return isOut(host)
        || (ended != null && cluster.world.nanos() - ended < LONGEST_STALL.toNanos());
  }

  @Override
  public void logged(Command command) {
    Layout earlier = before;
    Layout now = exists() ? layout() : null;
    before = now;
    if (!(command instanceof Command.Place) || earlier == null || now == null) {
      return;
    }
    for (int shard = 0; shard < now.spec().shards(); shard++) {
      requireListedMove(earlier, now, shard);
    }
    now.moves().stream()
        .filter(move -> !earlier.moves().contains(move))
        .forEach(move -> requireNoCrowding(now, move));
  }

  private void requireListedMove(Layout earlier, Layout now, int shard) {
    int[] left = IntStream.of(earlier.holdersOf(shard)).filter(n -> !now.holds(n, shard)).toArray();
    int[] came = IntStream.of(now.holdersOf(shard)).filter(n -> !earlier.holds(n, shard)).toArray();
    require(
        left.length == 0
            || (left.length == 1 && earlier.moves().contains(new Move(shard, left[0], came[0]))),
        () -> "the holders of shard " + shard + " changed by no listed move");
  }

  private void requireNoCrowding(Layout layout, Move move) {
    int[] holders = layout.holdersOf(move.shard());
    long present = Collections.max(racks(IntStream.of(holders)));
    long after =
        Collections.max(racks(IntStream.of(holders).map(n -> n == move.from() ? move.to() : n)));
    long sound = IntStream.of(holders).filter(node -> !mayBeLost(node)).count();
    require(
        after <= Math.max(present, forced(layout)) || sound < layout.spec().majority(),
        () -> move + " puts " + after + " replicas in one rack");
  }

  /** The fewest for each rack with which no node of the ring gets over twice its share. */
  private int forced(Layout layout) {
    int nodes = layout.ring().length;
    int replicas = layout.spec().replicas();
    Collection<Long> sizes = racks(IntStream.of(layout.ring()));
    return IntStream.range(1, replicas)
        .filter(most -> sizes.stream().mapToLong(size -> Math.min(most, size)).sum() >= replicas)
        .filter(
            most ->
                sizes.stream()
                        .mapToLong(size -> Math.min((long) most * nodes, 2L * replicas * size))
                        .sum()
                    >= (long) replicas * nodes)
        .findFirst()
        .orElse(replicas);
  }

  /** How many of the nodes each rack has. */
  private Collection<Long> racks(IntStream nodes) {
    return nodes
        .mapToObj(node -> topology().member(node).rack())
        .collect(groupingBy(rack -> rack, counting()))
        .values();
  }

  private Topology topology() {
    return cluster.truth.catalog().topology();
  }
}

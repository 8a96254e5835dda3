package dev.permacode.server.leader;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.protocol.Tree;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Chooses the inner nodes of the {@link Tree}, and steers round nodes that have lately failed. */
final class Relays {
  private static final Duration SUSPECTED_FOR = Duration.ofSeconds(10);
  private static final Duration LEAST_SLACK = Duration.ofMillis(300);
  private static final Duration MOST_SLACK = Duration.ofSeconds(3);
  private static final int TIMES_THE_USUAL = 4;

  private final Scheduler scheduler;
  private final int fanOut;
  private final Map<Integer, Deadline> suspects = new HashMap<>();

  /** By group: how long its last call took beyond the time for which a relay may hold one. */
  private final Map<Integer, Duration> lateness = new HashMap<>();

  private volatile Duration slack = LEAST_SLACK;

  Relays(Scheduler scheduler, int fanOut) {
    this.scheduler = scheduler;
    this.fanOut = fanOut;
  }

  int width(Topology topology) {
    return Tree.widthFor(topology.members().size(), fanOut);
  }

  /**
   * How long to wait for a relay. When most are late, replacing them would only add to the load.
   */
  Duration patience() {
    return NodeRequest.Distribute.HOLD.plus(slack);
  }

  /** A call to the group's relay was answered, or given up, after this long. */
  synchronized void noteCall(int group, Duration took) {
    lateness.put(group, took.minus(NodeRequest.Distribute.HOLD));
    List<Duration> sorted = lateness.values().stream().sorted().toList();
    Duration usual = sorted.get((sorted.size() - 1) / 2);
    slack =
        Duration.ofNanos(
            Math.clamp(
                TIMES_THE_USUAL * usual.toNanos(), LEAST_SLACK.toNanos(), MOST_SLACK.toNanos()));
  }

  /** The node could not be reached, or did not answer in time. */
  synchronized void suspect(int node) {
    suspects.values().removeIf(Deadline::passed);
    suspects.put(node, new Deadline(scheduler, SUSPECTED_FOR));
  }

  /**
   * A suspect is asked directly: its relay may be what can't reach it, and its group need not wait
   * for it. But a cluster full of suspects is only busy, and needs its tree most.
   */
  synchronized boolean isAskedDirectly(Topology topology, int node) {
    return isSmall(topology) || (!suspicion(node).isZero() && suspects.size() <= 2 * fanOut);
  }

  boolean isSmall(Topology topology) {
    return topology.members().size() <= fanOut;
  }

  private Duration suspicion(int node) {
    Deadline until = suspects.get(node);
    return until == null ? Duration.ZERO : until.left();
  }

  /** The least suspected of the node's group: if possible, one with no other duty. */
  synchronized int relayFor(Topology topology, int node, List<Address> voters) {
    int width = width(topology);
    return topology.members().stream()
        .skip(node - node % width)
        .limit(width)
        .min(
            Comparator.<Member, Duration>comparing(member -> suspicion(member.id()))
                .thenComparing(member -> member.draining() || voters.contains(member.address())))
        .orElseThrow()
        .id();
  }

  Tree tree(Topology topology, List<Address> voters) {
    if (isSmall(topology)) {
      return Tree.NONE;
    }
    int width = width(topology);
    return new Tree(
        width,
        IntStream.range(0, Math.ceilDiv(topology.members().size(), width))
            .map(group -> relayFor(topology, group * width, voters))
            .toArray());
  }
}

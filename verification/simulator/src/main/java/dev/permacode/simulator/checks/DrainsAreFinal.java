package dev.permacode.simulator.checks;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** An operator stops a draining node once it has no replicas, so it must never be given one. */
final class DrainsAreFinal extends Check {
  /** The members that were drained after their folders had got their ids. */
  private final Set<Integer> drained = new TreeSet<>();

  private @Nullable Layout before;

  DrainsAreFinal(Cluster cluster, Ledger ledger) {
    super(cluster, ledger);
  }

  @Override
  public void logged(Command command) {
    Topology topology = cluster.truth.catalog().topology();
    if (command instanceof Command.Drain(int node)
        && cluster.hosts().stream()
            .anyMatch(
                host -> Autopsy.memberIn(host.drive().durableImage(), Autopsy.IDENTITY) == node)) {
      drained.add(node);
    }
    // A folder that was emptied is a new machine.
    drained.removeIf(node -> cluster.harmed.contains(node) && !topology.member(node).draining());
    for (int node : drained) {
      require(topology.member(node).draining(), () -> "the drain of member " + node + " ended");
    }
    Layout earlier = before;
    before = exists() ? layout() : null;
    if (earlier != null && before != null) {
      for (int node : drained) {
        require(
            Arrays.stream(before.shardsOf(node)).allMatch(shard -> earlier.holds(node, shard)),
            () -> "the draining member " + node + " is given a replica");
      }
    }
  }
}

package dev.permacode.simulator.workload;

import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The leader and a bare majority of the voters are cut off from the other nodes. One of them runs
 * on there, and is replaced beside the others on a snapshot of its volume, so each side has a
 * majority.
 */
final class SecondMajority {
  private final Cluster cluster;
  private final Chance chance;
  private final Host old;
  private final Host replacement;
  private final List<Host> oldSide = new ArrayList<>();
  private final List<Host> newSide = new ArrayList<>();

  /** The catalog must have three voters or more. */
  SecondMajority(Cluster cluster, Host leader) {
    this.cluster = cluster;
    this.chance = cluster.chance;
    List<Host> others = new ArrayList<>(cluster.hosts());
    others.removeIf(it -> !it.isVoter() || it.equals(leader));
    oldSide.add(leader);
    while (oldSide.size() <= cluster.voters() / 2) {
      oldSide.add(others.remove(chance.below(others.size())));
    }
    this.old = chance.pick(oldSide);
    cluster.world.log("FAULT", () -> old.name() + " is replaced behind a cut, and runs on");
    this.replacement = cluster.addHost(old.address(), old.drive().imageAfterPowerLoss());
    cluster.hosts().stream().filter(it -> !oldSide.contains(it)).forEach(newSide::add);
    cluster.hosts().forEach(it -> place(it.process(), oldSide.contains(it)));
    if (chance.oneIn(2)) {
      // The two of the same name can't be told apart there.
      oldSide.stream().filter(it -> !it.equals(old)).forEach(cluster.witness::cutOff);
    }
  }

  /** From now on the process reaches only the nodes of that side. */
  void place(SimProcess process, boolean isOnTheOldSide) {
    for (Host far : isOnTheOldSide ? newSide : oldSide) {
      if (!far.address().equals(old.address())) {
        cluster.network.swallow(process, far.name());
      }
    }
    Host near = isOnTheOldSide ? old : replacement;
    cluster.network.route(process, old.address(), near.process());
  }

  /** The cut ends. An operator then stops one of the two, unless one has exited by itself. */
  void end() {
    cluster.network.endRoutes();
    cluster.witness.endCutOffs();
    cluster.world.runFor(chance.millis(1, 10_000));
    if (!old.isRetired() && !replacement.isRetired()) {
      old.retire();
    }
    Recollection.require(!old.isRetired() || !replacement.isRetired(), "both processes exited");
    cluster.world.runFor(Duration.ofSeconds(20));
  }
}

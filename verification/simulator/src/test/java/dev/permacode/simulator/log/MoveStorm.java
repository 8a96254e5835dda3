package dev.permacode.simulator.log;

import dev.permacode.core.env.Address;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.List;

/**
 * The power fails while the logs differ, and the last leader's then starts at another address. It
 * may be an image whose original runs too, or else another voter may be restored.
 */
final class MoveStorm {
  private static final Address ELSEWHERE = new Address("elsewhere", 7000);

  private MoveStorm() {}

  /** Returns what happened to the log, and whether the cluster went on with no operator. */
  static String play(World world) {
    Chance chance = world.chance();
    int size = chance.pickOf(3, 3, 5);
    LogCluster cluster = new LogCluster(world, size, 0, chance.pickOf(8, 32, 1000));
    cluster.withhold(chance.pickOf(0, 5));
    cluster.settle(size);
    List<LogNode> voters = cluster.voters();
    List<Drive.Image> old = voters.stream().map(it -> it.drive.imageAfterPowerLoss()).toList();
    for (int splits = chance.below(4); splits > 0; splits--) {
      workInTwoParts(cluster);
    }
    cluster.network.mendAll();
    LogNode mover = cluster.leader();
    cluster.cutOff(mover);
    work(cluster, chance.millis(20, 1_500));
    voters.forEach(LogNode::losePower);

    String kind = chance.pick(List.of("moved", "moved beside a restore", "cloned"));
    if (kind.equals("cloned")) {
      cluster.add(ELSEWHERE).stopWith(mover.drive.imageAfterPowerLoss());
      cluster.nodes.stream().filter(it -> !it.equals(mover)).forEach(LogNode::start);
    } else {
      mover.moveTo(ELSEWHERE, mover.seeds());
      int restored = chance.below(size);
      if (!kind.equals("moved")) {
        voters.get(restored).stopWith(old.get(restored));
      }
      cluster.nodes.forEach(LogNode::start);
    }
    cluster.harmed.addAll(cluster.nodes);
    cluster.network.mendAll();
    world.runFor(chance.millis(2, 1_000));
    for (int faults = kind.equals("moved") ? 0 : chance.below(5); faults > 0; faults--) {
      cluster.nodes.stream().filter(_ -> chance.oneIn(5)).forEach(LogNode::losePower);
      cluster.nodes.forEach(LogNode::start);
      cluster.deliverWithheld(Duration.ofSeconds(2));
      workInTwoParts(cluster);
    }
    cluster.network.mendAll();
    cluster.nodes.forEach(LogNode::start);
    return kind + (cluster.tryToCommit(Duration.ofSeconds(20)) ? ": commits" : ": waits");
  }

  private static void workInTwoParts(LogCluster cluster) {
    cluster.network.mendAll();
    cluster.splitAtRandom();
    work(cluster, cluster.chance.millis(100, 4_000));
  }

  private static void work(LogCluster cluster, Duration span) {
    for (long end = cluster.world.nanos() + span.toNanos(); cluster.world.nanos() < end; ) {
      var _ = cluster.offerToAll();
      cluster.world.runFor(cluster.chance.millis(20, 300));
    }
  }
}

package dev.permacode.simulator.log;

import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.List;

/**
 * Any of the voters are restored by copying files, among crashes. Nothing is lost without a word,
 * and a minority needs none.
 */
final class CopyStorm {
  private CopyStorm() {}

  /** Returns whether the log warned of a loss, and whether it lost anything. */
  static String play(World world) {
    Chance chance = world.chance();
    int size = chance.pickOf(1, 3, 3, 5);
    LogCluster cluster = new LogCluster(world, size, 0, chance.pickOf(8, 32, 1000));
    cluster.withhold(chance.pickOf(0, 5));
    cluster.commit(chance.below(20));
    cluster.settle(size);
    world.runFor(Duration.ofSeconds(1));
    List<Drive.Image> copies =
        cluster.nodes.stream().map(it -> it.drive.imageAfterPowerLoss().copied()).toList();

    cluster.nodes.stream().filter(_ -> chance.oneIn(2)).limit(size / 2).forEach(cluster::cutOff);
    cluster.commit(chance.between(1, 20));
    List<String> before = cluster.history();

    int restored = 0;
    for (int node = 0; node < size; node++) {
      if (!chance.oneIn(3)) {
        cluster.nodes.get(node).stopWith(copies.get(node));
        cluster.harmed.add(cluster.nodes.get(node));
        restored++;
      } else if (chance.oneIn(2)) {
        cluster.nodes.get(node).losePower();
      }
    }
    if (2 * restored > size) {
      cluster.allowLossAtAWarning();
    }
    cluster.network.mendAll();
    for (int crashes = chance.below(8); crashes > 0; crashes--) {
      cluster.nodes.forEach(LogNode::start);
      world.runFor(chance.millis(5, 1500));
      chance.pick(cluster.nodes).losePower();
    }
    cluster.nodes.forEach(LogNode::start);
    cluster.settle(size);
    world.runFor(Duration.ofSeconds(1));

    List<String> after = cluster.history();
    cluster.nodes.forEach(LogNode::losePower);
    cluster.nodes.forEach(LogNode::start);
    cluster.settle(size);
    boolean warned = after.contains(LogCluster.LOSS_WARNING);
    if (warned != (2 * restored > size)
        || cluster.history().lastIndexOf(LogCluster.LOSS_WARNING) >= after.size()) {
      throw new Violation(
          "LossWarning", restored + " of " + size + " are copies: " + cluster.history());
    }
    return !warned ? "healed" : after.containsAll(before) ? "warned" : "warned, and lost";
  }
}

package dev.permacode.simulator.log;

import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Voters restart, some on old disks, among cuts and a witness that comes and goes. Then a minority
 * stays down or is emptied, and there is no operator. The rest must go on if one of them has the
 * last confirmed command.
 */
final class FenceStorm {
  private final Chance chance;
  private final int size;
  private final LogCluster cluster;
  private final List<List<Drive.Image>> backups = new ArrayList<>();
  private final List<LogNode> forgetful = new ArrayList<>();

  private FenceStorm(World world) {
    chance = world.chance();
    size = chance.pickOf(3, 3, 3, 5);
    cluster = new LogCluster(world, size, 0, chance.pickOf(8, 32, 1000));
  }

  static String play(World world) {
    return new FenceStorm(world).play();
  }

  private String play() {
    cluster.withhold(chance.pickOf(0, 5, 20));
    cluster.settle(size);
    cluster.world.runFor(Duration.ofSeconds(1));
    backUp();
    for (int count = chance.below(size / 2 + 2);
        count > 0 && forgetful.size() < size / 2;
        count--) {
      forgetful.add(chance.pick(cluster.nodes));
    }
    cluster.harmed.addAll(forgetful);
    for (int hours = chance.between(1, 8); hours > 0; hours--) {
      badHour();
    }
    String ending = end();
    cluster.harmed.addAll(cluster.nodes);
    cluster.nodes.forEach(LogNode::start);
    List<String> confirmed = cluster.confirmed();
    cluster.settle(size);
    if (!cluster.history().subList(0, confirmed.size()).equals(confirmed)) {
      throw new Violation("Lost", "a confirmed command is gone");
    }
    return ending + (cluster.hasRevoked() ? ", an unconfirmed commit revoked" : "");
  }

  private void backUp() {
    backups.add(cluster.nodes.stream().map(it -> it.drive.imageAfterPowerLoss()).toList());
  }

  private void badHour() {
    cluster.network.mendAll();
    cluster.witness.mend();
    cluster.witness.failCalls(chance.pickOf(0, 0, 10, 100));
    cluster.nodes.stream().filter(_ -> chance.oneIn(5)).forEach(cluster.witness::cutOff);
    for (int cuts = chance.below(size / 2 + 1); cuts > 0; cuts--) {
      cluster.cutOff(chance.oneIn(2) ? cluster.leaderNow().orElse(anyNode()) : anyNode());
    }
    work(chance.millis(1, 1_500));
    for (LogNode node : cluster.nodes) {
      if (forgetful.contains(node) && chance.oneIn(2)) {
        node.stopWith(chance.pick(backups).get(cluster.nodes.indexOf(node)));
      } else if (chance.oneIn(4)) {
        node.losePower();
      }
    }
    if (chance.oneIn(2)) {
      cluster.network.mendAll();
      cluster.witness.mend();
      cluster.leaderNow().ifPresent(cluster::cutOff);
    }
    cluster.nodes.stream().filter(_ -> !chance.oneIn(6)).forEach(LogNode::start);
    cluster.deliverWithheld(Duration.ofSeconds(4));
    work(chance.millis(100, 6_000));
    if (chance.oneIn(3)) {
      backUp();
    }
  }

  private String end() {
    cluster.nodes.stream().filter(_ -> chance.oneIn(2)).forEach(LogNode::losePower);
    List<LogNode> rest = new ArrayList<>(cluster.nodes);
    List<LogNode> gone = new ArrayList<>();
    while (gone.size() < size / 2) {
      gone.add(rest.remove(chance.below(rest.size())));
    }
    gone.forEach(LogNode::losePower);
    cluster.network.mendAll();
    cluster.witness.mend();
    rest.forEach(LogNode::start);
    // A write that is still on its way may yet move the position.
    cluster.world.runFor(Duration.ofSeconds(10));
    boolean holdsIt = rest.stream().anyMatch(this::holdsPosition);
    if (holdsIt && forgetful.isEmpty() && chance.oneIn(2)) {
      cluster.harmed.addAll(gone);
      gone.forEach(LogNode::wipe);
      gone.forEach(LogNode::start);
    }
    if (cluster.tryToCommit(Duration.ofSeconds(holdsIt ? 60 : 10)) != holdsIt) {
      throw new Violation(holdsIt ? "Progress" : "WentOn", "with " + rest);
    }
    return holdsIt ? "a majority goes on" : "waits for the holder";
  }

  private boolean holdsPosition(LogNode node) {
    return node.is(log -> log.mayHold(cluster.witness.position()));
  }

  private LogNode anyNode() {
    return chance.pick(cluster.nodes);
  }

  private void work(Duration span) {
    for (long end = cluster.world.nanos() + span.toNanos(); cluster.world.nanos() < end; ) {
      var _ = cluster.offerToAll();
      cluster.world.runFor(chance.millis(5, 300));
    }
  }
}

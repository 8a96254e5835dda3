package dev.permacode.simulator.log;

import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A minority of the voters start again on snapshots, under their own addresses, while their old
 * processes run on. Each caller reaches one of the two, among cuts, restarts and a witness that
 * comes and goes. One of each pair then ends, and with no operator all must go on and lose nothing.
 */
final class TwiceStorm {
  private final Chance chance;
  private final int size;
  private final LogCluster cluster;
  private final List<List<LogNode>> pairs = new ArrayList<>();

  private TwiceStorm(World world) {
    chance = world.chance();
    size = chance.pickOf(3, 3, 3, 5);
    cluster = new LogCluster(world, size, 0, chance.pickOf(8, 32, 1000));
  }

  static String play(World world) {
    return new TwiceStorm(world).play();
  }

  private String play() {
    cluster.withhold(chance.pickOf(0, 0, 5));
    cluster.settle(size);
    cluster.world.runFor(Duration.ofSeconds(1));
    List<LogNode> once = new ArrayList<>(cluster.nodes);
    for (int count = chance.between(1, size / 2); count > 0; count--) {
      LogNode old = once.remove(chance.below(once.size()));
      pairs.add(List.of(old, cluster.addTwinOf(old)));
    }
    for (int hours = chance.between(1, 6); hours > 0; hours--) {
      badHour();
    }
    return end();
  }

  private void badHour() {
    cluster.witness.mend();
    cluster.witness.failCalls(chance.pickOf(0, 0, 0, 10, 100));
    cluster.nodes.stream().filter(_ -> chance.oneIn(8)).forEach(cluster.witness::cutOff);
    cluster.nodes.stream().filter(_ -> chance.oneIn(6)).forEach(LogNode::losePower);
    cluster.nodes.forEach(LogNode::start);
    rewire();
    cluster.deliverWithheld(Duration.ofSeconds(4));
    Duration span = chance.millis(500, 8_000);
    for (long end = cluster.world.nanos() + span.toNanos(); cluster.world.nanos() < end; ) {
      // Without commands the position stays, so that either side can fence.
      if (!chance.oneIn(3)) {
        var _ = cluster.offerToAll();
      }
      cluster.world.runFor(chance.millis(5, 600));
    }
  }

  /** Two sides with a process of each pair, where a few calls, or all, get across. */
  private void rewire() {
    List<LogNode> west = new ArrayList<>();
    cluster.nodes.stream()
        .filter(node -> pairs.stream().noneMatch(it -> it.contains(node)) && chance.oneIn(2))
        .forEach(west::add);
    pairs.forEach(pair -> west.add(chance.pick(pair)));
    int leakPercent = chance.pickOf(0, 0, 20, 100);
    cluster.world.log(
        "FAULT", () -> "one side has " + west.stream().map(cluster.nodes::indexOf).toList());
    cluster.mendCalls();
    for (LogNode from : cluster.nodes) {
      for (LogNode to : cluster.nodes) {
        boolean isNear = west.contains(from) == west.contains(to);
        SimProcess caller = from.process();
        if (pairs.stream().anyMatch(it -> it.contains(to))) {
          if (isNear) {
            cluster.network.route(caller, to.address(), to.process());
          }
        } else if (!isNear && !chance.percent(leakPercent)) {
          cluster.cutCallsOf(from, to);
        }
      }
    }
  }

  private String end() {
    cluster.mendCalls();
    cluster.witness.mend();
    for (List<LogNode> pair : pairs) {
      LogNode loser = chance.pick(pair);
      loser.losePower();
      cluster.nodes.remove(loser);
      cluster.harmed.addAll(pair);
    }
    cluster.nodes.forEach(LogNode::start);
    cluster.network.endRoutes();
    // The side that was left behind first applies its own log again.
    cluster.world.runFor(Duration.ofSeconds(20));
    List<String> confirmed = cluster.confirmed();
    cluster.settle(size);
    if (!cluster.history().subList(0, confirmed.size()).equals(confirmed)) {
      throw new Violation("Lost", "a confirmed command is gone");
    }
    return cluster.hasRevoked() ? "both sides committed" : "one history";
  }
}

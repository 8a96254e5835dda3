package dev.permacode.simulator.log;

import dev.permacode.consensus.RaftConsensus;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Scheduler;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Network;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One seed: the catalog's log alone goes through rounds of faults, and must heal after each. */
final class LogStorm {
  private final LogCluster cluster;
  private final World world;
  private final Chance chance;
  private final int size;
  private final Map<LogNode, List<Drive.Image>> backups = new LinkedHashMap<>();

  private LogStorm(World world) {
    this.world = world;
    this.chance = world.chance();
    this.size = chance.pickOf(3, 3, 3, 5);
    this.cluster = new LogCluster(world, size, 2, chance.pickOf(8, 32, 1000));
    if (chance.oneIn(2)) {
      cluster.tellOfAllNodes();
    }
  }

  /** Throws the first violation, and otherwise returns the cluster as it ends. */
  static LogCluster play(World world) {
    LogStorm storm = new LogStorm(world);
    storm.cluster.withhold(world.chance().pickOf(0, 5, 20));
    // Until a new cluster's first write, the witness has no record to fence.
    storm.cluster.commit(1);
    for (int round = 0; round < 4; round++) {
      storm.round();
    }
    if (storm.cluster.history().contains(LogCluster.LOSS_WARNING)) {
      throw new Violation("LossWarning", "copies of a minority needed an operator");
    }
    return storm.cluster;
  }

  private void round() {
    cluster.nodes.forEach(this::backUp);
    cluster.deliverWithheld(Duration.ofSeconds(4));
    List<LogNode> victims = new ArrayList<>();
    while (victims.size() < size / 2) {
      victims.add(chance.pick(cluster.voters()));
    }

    if (chance.oneIn(3)) {
      ambush(victims);
    } else if (chance.oneIn(4)) {
      restartWithout(victims.getFirst());
    } else {
      storm(victims);
    }
    world.log("CALM", () -> "every fault is undone");
    cluster.network.mendAll();
    cluster.witness.mend();
    cluster.network.setWeather(Network.Weather.CALM);
    for (LogNode node : cluster.nodes) {
      node.drive.mend();
      node.process().resume();
      node.start();
    }
    world.runFor(Duration.ofSeconds(1));
    cluster.nodes.forEach(LogNode::start);
    cluster.settle(size);
  }

  private void backUp(LogNode node) {
    backups.computeIfAbsent(node, _ -> new ArrayList<>()).add(node.drive.imageAfterPowerLoss());
  }

  /** Those who took part in the last commits forget them, and are left with those who didn't. */
  private void ambush(List<LogNode> victims) {
    LogNode leader = cluster.leader();
    List<LogNode> bystanders = new ArrayList<>(cluster.voters());
    bystanders.removeAll(victims);
    bystanders.remove(leader);
    bystanders.stream().limit(size / 2).forEach(cluster::cutOff);
    if (chance.oneIn(2)) {
      changeAVoter(leader);
    }
    for (int left = chance.between(1, 40);
        left > 0 && cluster.tryToCommit(Duration.ofSeconds(1)); ) {
      left--;
    }
    victims.forEach(this::harm);
    cluster.network.mendAll();
    if (chance.oneIn(2)) {
      cluster.cutOff(leader);
    }
    victims.forEach(LogNode::start);
    world.runFor(chance.millis(5, 500));
    cluster.cutOff(leader);
    work(Duration.ofSeconds(3));
  }

  /** A voter is cut off, and the rest must go on through their restarts with no operator. */
  private void restartWithout(LogNode gone) {
    List<LogNode> rest = new ArrayList<>(cluster.nodes);
    rest.remove(gone);

    work(chance.millis(2, 50));
    cluster.cutOff(gone);
    cluster.network.setWeather(new Network.Weather(chance.pickOf(0, 20), 2, chance.pickOf(0, 10)));

    for (int steps = chance.between(1, 12); steps > 0; steps--) {
      LogNode node = chance.pick(rest);
      if (chance.oneIn(2)) {
        node.losePower();
        node.start();
      }
      work(chance.millis(2, 2_000));
    }
    cluster.network.setWeather(Network.Weather.CALM);
    cluster.await(
        "a leader that does without " + gone.address(),
        () -> cluster.tryToCommit(Duration.ofMillis(200)));
  }

  private void storm(List<LogNode> victims) {
    Duration span = chance.millis(1_000, 8_000);
    if (chance.oneIn(2)) {
      cluster.network.setWeather(
          new Network.Weather(
              chance.pickOf(0, 2, 15), chance.pickOf(0, 2, 20), chance.pickOf(0, 2, 15)));
    }
    long end = world.nanos() + span.toNanos();
    while (world.nanos() < end) {
      strike(chance.oneIn(3) ? cluster.leaderNow().orElse(anyNode()) : anyNode(), victims);
      work(chance.millis(2, 1_000));
    }
  }

  private LogNode anyNode() {
    return chance.pick(cluster.nodes);
  }

  private void strike(LogNode node, List<LogNode> victims) {
    int kind = chance.below(15);
    world.log("FAULT", () -> "of kind " + kind + " at " + node.address());
    switch (kind) {
      case 0 -> node.process().kill();
      case 1 -> node.losePower();
      case 2 -> cluster.nodes.forEach(LogNode::losePower);
      case 3 -> cluster.cutOff(node);
      case 4 -> cluster.network.cut(node.address().host(), anyNode().address().host());
      case 5 -> node.process().pause();
      case 6 -> node.drive.failOperations(chance.pickOf(5, 30, 100));
      case 7 -> harm(chance.pick(victims));
      case 8 -> cluster.leaderNow().ifPresent(this::changeAVoter);
      case 9 ->
          node.log()
              .ifPresent(
                  log -> node.process().execute(() -> node.process().join(log.handOverLead())));
      case 10 -> node.damageState();
      case 11 -> backUp(node);
      case 12 -> cluster.witness.failCalls(chance.pickOf(0, 10, 100));
      case 13 -> cluster.witness.cutOff(node);
      default -> cluster.network.mendAll();
    }
    if (!chance.oneIn(4)) {
      cluster.nodes.forEach(LogNode::start);
      anyNode().process().resume();
      anyNode().drive.mend();
    }
  }

  private void harm(LogNode node) {
    cluster.harmed.add(node);
    int kind = chance.below(5);
    world.log("FAULT", () -> "harm of kind " + kind + " to " + node.address());
    if (kind == 0) {
      node.wipe();
    } else if (kind > 1) {
      Drive.Image old = chance.pick(backups.getOrDefault(node, List.of()));
      node.stopWith(kind == 2 ? old.copied() : old);
    } else if (!node.drive.names().isEmpty()) {
      node.rot(chance.pick(node.drive.names()));
    }
  }

  private void changeAVoter(LogNode leader) {
    RaftConsensus log = leader.log().orElseThrow();
    List<Address> seen = log.voters();
    List<Address> wanted = new ArrayList<>(seen);
    Address successor = anyNode().address();
    if (wanted.size() == size && !wanted.contains(successor)) {
      wanted.set(chance.below(size), successor);
      SimProcess process = leader.process();
      process.execute(() -> process.await(log.changeVoters(seen, wanted), Scheduler.FOREVER));
    }
  }

  /** Every node that believes that it leads is given commands. */
  private void work(Duration span) {
    for (long end = world.nanos() + span.toNanos(); world.nanos() < end; ) {
      var _ = cluster.offerToAll();
      world.runFor(chance.millis(2, 300));
    }
  }
}

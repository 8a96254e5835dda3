package dev.permacode.simulator.log;

import dev.permacode.consensus.RaftConsensus;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Scheduler;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * An operator who never waits for a clean status. Any node may be drained, emptied or moved at any
 * moment. The cluster may stop for good, but must never answer wrongly.
 */
final class UpkeepStorm {
  private final Chance chance;
  private final int size;
  private final LogCluster cluster;
  private final List<Address> seeds;
  private final List<Drive.Image> backups = new ArrayList<>();
  private final LogNode forgetful;
  private final boolean words;
  private int places;

  private UpkeepStorm(World world, boolean words) {
    this.words = words;
    chance = world.chance();
    size = chance.pickOf(3, 3, 3, 5);
    cluster = new LogCluster(world, size, 2, 32);
    seeds = LogCluster.addresses("n", size);
    forgetful = cluster.nodes.get(chance.below(size));
  }

  /**
   * Either voters are given up at random, or one machine's disk goes back in time and is copied.
   */
  static String play(World world, boolean words) {
    return new UpkeepStorm(world, words).play() ? "commits" : "waits";
  }

  private boolean play() {
    cluster.settle(size);
    cluster.withhold(chance.pickOf(0, 0, 5));
    backUp();
    for (int hour = 0; hour < 8; hour++) {
      cluster.harmed.addAll(cluster.nodes);
      for (int steps = chance.below(3); steps > 0; steps--) {
        upkeep();
        work(chance.millis(2, 1_500));
      }
      badHour();
    }
    cluster.network.mendAll();
    cluster.nodes.forEach(LogNode::start);
    return cluster.tryToCommit(Stories.A_WHILE);
  }

  private void backUp() {
    backups.add(forgetful.drive.imageAfterPowerLoss());
  }

  private void upkeep() {
    LogNode node = chance.pick(cluster.nodes);
    switch (chance.below(8)) {
      case 0 -> backUp();
      case 1 -> {
        node.wipe();
        node.start();
      }
      case 2 -> {
        Address home = node.address();
        node.moveTo(new Address("moved" + ++places, 7000), seeds);
        node.start();
        if (chance.oneIn(2)) {
          add(home).start();
        }
      }
      case 3 -> {
        if (words) {
          return;
        }
        LogNode copy = add(new Address("copy" + ++places, 7000));
        copy.stopWith(forgetful.drive.imageAfterPowerLoss());
        cluster.network.cut(copy.address().host(), forgetful.address().host());
        copy.start();
      }
      case 4 -> node.losePower();
      default -> cluster.leaderNow().ifPresent(this::drain);
    }
  }

  private LogNode add(Address address) {
    LogNode added = cluster.add(address);
    cluster.harmed.add(added);
    return added;
  }

  /** The leaver may be dead, and may be emptied as soon as the leader says that it has left. */
  private void drain(LogNode leader) {
    RaftConsensus log = leader.log().orElseThrow();
    List<Address> seen = log.voters();
    List<Address> wanted = new ArrayList<>(seen);
    Address successor = chance.pick(cluster.nodes).address();
    if (wanted.size() == size && !wanted.contains(successor)) {
      Address leaving = wanted.set(chance.below(size), successor);
      List<LogNode> leaver =
          cluster.nodes.stream().filter(it -> it.address().equals(leaving)).toList();
      leaver.stream()
          .filter(it -> !it.equals(leader) && chance.oneIn(2))
          .forEach(LogNode::losePower);
      SimProcess process = leader.process();
      process.execute(() -> process.await(log.changeVoters(seen, wanted), Scheduler.FOREVER));
      work(chance.millis(100, 3_000));
      if (chance.oneIn(2) && leader.is(it -> !it.voters().contains(leaving))) {
        leaver.forEach(LogNode::wipe);
      }
    }
  }

  private void badHour() {
    cluster.network.mendAll();
    if (!words && chance.oneIn(2)) {
      forgetful.stopWith(chance.pick(backups));
    }
    cluster.nodes.stream().filter(_ -> chance.oneIn(4)).forEach(LogNode::losePower);
    cluster.splitAtRandom();
    cluster.nodes.forEach(LogNode::start);
    cluster.deliverWithheld(Duration.ofSeconds(2));
    work(Duration.ofSeconds(3));
    if (!chance.oneIn(3)) {
      cluster.network.mendAll();
      work(chance.millis(100, 3_000));
    }
  }

  private void work(Duration span) {
    for (long end = cluster.world.nanos() + span.toNanos(); cluster.world.nanos() < end; ) {
      var _ = cluster.offerToAll();
      if (words) {
        Address gone = chance.pick(List.copyOf(cluster.dialled));
        cluster.nodes.stream()
            .filter(_ -> chance.oneIn(2))
            .forEach(node -> node.log().ifPresent(log -> log.doWithout(gone)));
      }
      cluster.world.runFor(chance.millis(20, 300));
    }
  }
}

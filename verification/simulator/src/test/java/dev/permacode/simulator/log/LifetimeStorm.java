package dev.permacode.simulator.log;

import dev.permacode.core.env.Address;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Years of upkeep, each step ending in a whole cluster. Then a power failure, after which retired
 * machines return, and as many folders are restored as docs/promises.md allows.
 */
final class LifetimeStorm {

  /** An image of a machine has its seeds, as well as its folder. */
  private record Backup(Drive.Image folder, List<Address> seeds) {}

  private final Chance chance;
  private final int size;
  private final LogCluster cluster;

  /** Five voters survive two restored folders, so long as no machine is emptied or moved. */
  private final int restores;

  /** The voters before each step. */
  private final List<Map<LogNode, Backup>> past = new ArrayList<>();

  private List<Address> seeds;

  private LifetimeStorm(World world) {
    chance = world.chance();
    size = chance.pickOf(3, 3, 5);
    restores = size == 5 ? chance.between(1, 2) : 1;
    cluster = new LogCluster(world, size, 0, 32);
    seeds = LogCluster.addresses("n", size);
  }

  /** The upkeep has no operator. Returns whether the power failure needed one. */
  static String play(World world) {
    LifetimeStorm storm = new LifetimeStorm(world);
    storm.keepUp();
    storm.failPower();
    return storm.size + " voters, " + (storm.cluster.words() == 0 ? "unaided" : "with a word");
  }

  private void keepUp() {
    cluster.withhold(chance.pickOf(0, 5));
    cluster.settle(size);
    for (int steps = chance.between(1, 3); steps > 0; steps--) {
      Map<LogNode, Backup> voters = new LinkedHashMap<>();
      for (LogNode voter : cluster.voters()) {
        voters.put(voter, new Backup(voter.drive.imageAfterPowerLoss(), voter.seeds()));
      }
      past.add(voters);
      switch (restores > 1 ? 2 : chance.below(5)) {
        case 0 -> loseADiskInAFullRestart();
        case 1 -> move();
        default -> replace(chance.between(1, 2));
      }
      cluster.settle(size);
    }
  }

  private void loseADiskInAFullRestart() {
    List<LogNode> voters = cluster.voters();
    voters.forEach(LogNode::losePower);
    chance.pick(voters).wipe();
    voters.forEach(LogNode::start);
  }

  private void move() {

    LogNode voter = chance.pick(cluster.voters());
    Address home = voter.address();
    voter.moveTo(new Address("moved" + past.size(), 7000), seeds);
    voter.start();
    cluster.settle(size);
    if (chance.oneIn(2)) {
      cluster.add(home).start();
    }
  }

  /** Retired machines keep the seeds that they had. The rest may be given new ones. */
  private void replace(int count) {
    List<LogNode> next = new ArrayList<>(cluster.voters());
    Map<LogNode, LogNode> successors = new LinkedHashMap<>();
    for (int seat = chance.below(size); successors.size() < count; seat = (seat + 1) % size) {
      LogNode successor = cluster.add(new Address("n" + cluster.nodes.size(), 7000));
      successors.put(next.set(seat, successor), successor);
    }
    boolean relists = chance.oneIn(2);
    if (relists) {
      seeds = next.stream().map(LogNode::address).toList();
    }
    for (LogNode node : relists ? next : List.copyOf(successors.values())) {
      node.moveTo(node.address(), seeds);
      node.start();
      cluster.settle(size);
    }
    successors.forEach(this::retire);
  }

  private void retire(LogNode leaver, LogNode successor) {
    if (chance.oneIn(2)) {
      leaver.losePower();
    }

    // As the leader's pulses do.
    List<Address> voters = cluster.leader().log().orElseThrow().voters();
    successor.log().orElseThrow().noteVoters(voters);
    cluster.replace(leaver, successor);
    cluster.settle(size);
    leaver.losePower();
    if (restores == 1 && chance.oneIn(2)) {
      leaver.wipe();
    }
  }

  /** The machines of some earlier roster are the first to start. */
  private void failPower() {
    Map<LogNode, Backup> then = chance.pick(past);
    List<LogNode> first = new ArrayList<>(then.keySet());
    cluster.nodes.forEach(LogNode::losePower);
    int from = chance.below(size);
    for (int seat = from; seat < from + restores; seat++) {
      LogNode victim = first.get(seat % size);
      first.set(seat % size, restore(victim, Objects.requireNonNull(then.get(victim))));
    }
    first.forEach(LogNode::start);
    for (int hour = 0; hour < 3; hour++) {
      cluster.deliverWithheld(Duration.ofSeconds(2));
      cluster.tryToCommit(Duration.ofSeconds(3));
      cluster.network.mendAll();
      cluster.nodes.stream().filter(_ -> chance.oneIn(3)).forEach(LogNode::losePower);
      cluster.splitAtRandom();
      cluster.nodes.stream().filter(_ -> !chance.oneIn(5)).forEach(LogNode::start);
    }
    cluster.network.mendAll();
    cluster.nodes.forEach(LogNode::start);
    cluster.setOperator(true);
    cluster.commit(3);
  }

  private LogNode restore(LogNode victim, Backup backup) {
    boolean elsewhere = chance.oneIn(5);
    LogNode node =
        elsewhere ? cluster.add(new Address("copy" + cluster.nodes.size(), 7000)) : victim;
    node.moveTo(node.address(), chance.oneIn(2) ? backup.seeds() : victim.seeds());
    node.stopWith(backup.folder());
    cluster.harmed.addAll(List.of(victim, node));
    return node;
  }
}

package dev.permacode.faults.trials;

import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.Cluster;
import dev.permacode.faults.cluster.Node;
import dev.permacode.faults.trials.Arsenal.Fault;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/**
 * Random faults, in rounds of a few at once. Any number of nodes may stop or be cut off, but only
 * one at a time loses data, and the next only after the cluster has healed.
 */
final class Nemesis {
  private final Trial trial;
  private final Cluster cluster;

  private final SplittableRandom random;

  private final Arsenal arsenal;
  private Node leader;
  private int struck;

  private Nemesis(Trial trial) {
    this.trial = trial;
    this.cluster = trial.cluster;

    this.random = trial.random;
    this.arsenal = new Arsenal(cluster, random);
    this.leader = trial.leader();
  }

  static Trial.Script of(int faults) {
    return trial -> new Nemesis(trial).strike(faults);
  }

  /** Each outage of one node, the leader and then another, lasts until loads have gone past it. */
  static void oneAtATime(Trial trial) throws IOException {
    Nemesis nemesis = new Nemesis(trial);
    List<Node> nodes = trial.cluster.nodes;
    for (Fault fault : nemesis.arsenal.outagesOfOne) {
      nemesis.outlast(fault, leader -> leader);
      nemesis.outlast(fault, leader -> nodes.get((leader.index + 1) % nodes.size()));
    }
  }

  /** Every node in turn, and so every relay, is failed until loads have gone past it. */
  static void eachNodeInTurn(Trial trial) throws IOException {
    Nemesis nemesis = new Nemesis(trial);
    for (Node victim : trial.cluster.nodes) {
      nemesis.outlast(new Fault("pause", 1, Node::pause), _ -> victim);
      nemesis.outlast(new Fault("kill", 1, Node::kill), _ -> victim);
      nemesis.outlast(trial.anyOf(nemesis.arsenal.outagesOfOne), _ -> victim);
    }
  }

  private void outlast(Fault fault, UnaryOperator<Node> victimGivenLeader) throws IOException {
    trial.audit.awaitHealing();
    leader = trial.leader();
    arsenal.keepToOneNode();
    hit(fault, victimGivenLeader.apply(leader));
    trial.audit.awaitProgress("a load commits while one node is failing");
    cluster.mend();
  }

  private void strike(int faults) throws IOException {
    // So that there is an old copy of every node to roll back to.
    for (Node node : cluster.nodes) {
      arsenal.killAndCopy(node);
    }
    cluster.mend();
    trial.audit.awaitProgress();
    while (struck < faults) {
      round();
    }
  }

  private void round() throws IOException {
    boolean losesData = random.nextInt(10) < 3;
    if (losesData) {
      trial.audit.awaitHealing();
      leader = trial.leader();
      inject(arsenal.losses);
    }
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      Waits.sleep(random.nextInt(300));
      inject(arsenal.outages);
    }
    // A few outlast the timeouts of connections and of silent writers.
    Waits.sleep(random.nextInt(20) == 0 ? random.nextInt(5000, 7000) : random.nextInt(100, 1500));
    cluster.mend();
    // Otherwise the next round strikes in the middle of the recovery.
    if (random.nextInt(4) > 0) {
      trial.audit.awaitProgress();
      leader = trial.leader();
    }
    Waits.sleep(random.nextInt(500));
  }

  private void inject(List<Fault> choices) throws IOException {
    Fault fault =
        trial.anyOf(
            choices.stream()
                .flatMap(each -> Collections.nCopies(each.weight(), each).stream())
                .toList());
    Node anyone = trial.anyOf(cluster.nodes);
    hit(fault, random.nextInt(5) < 2 ? leader : anyone);
  }

  private void hit(Fault fault, Node victim) throws IOException {
    arsenal.reload();
    if (victim.isRunning()) {
      trial.recorder.fault(fault.kind(), victim + (victim.equals(leader) ? " (leader)" : ""));
      fault.action().hit(victim);
      struck++;
    }
  }
}

package dev.permacode.faults.trials;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import dev.permacode.faults.check.Event;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.clients.Subject;
import dev.permacode.faults.cluster.Cluster;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** What operators do on purpose, by the steps in the docs. */
final class Maintenance {
  private static final int FAULTS_A_STEP = 12;

  private Maintenance() {}

  /** Twice round. A patient writer must not notice. */
  static void restartInTurn(Trial trial) throws IOException {
    List<Node> nodes = trial.cluster.nodes;
    for (int turn = 0; turn < 2 * nodes.size(); turn++) {
      Node node = nodes.get(turn % nodes.size());
      trial.recorder.expectSoon(
          "a node becomes restartable", () -> trial.cluster.objection(node, "/restartable"));
      trial.recorder.fault("rolling restart", node);
      node.askToStop();
      expectLoadAtFirstTry(trial);
      expectCleanStop(trial, node);
      expectLoadAtFirstTry(trial);
      node.mend();
      expectLoadAtFirstTry(trial);
      trial.recorder.expectSoon(
          "a node becomes ready", () -> trial.cluster.objection(node, "/ready"));
    }
  }

  private static void expectLoadAtFirstTry(Trial trial) {
    Subject subject = trial.anyOf(trial.workload.subjects());
    Event.Load run = trial.probe.load(subject, subject.newLoad(2000, trial.random));
    trial.recorder.expect(
        "no load fails in a rolling restart", run.outcome() == Outcome.COMMITTED, run.message());
  }

  private static void expectCleanStop(Trial trial, Node node) {
    int status = node.awaitStop();
    trial.recorder.expect("a running node exits with 0 on SIGTERM", status == 0, status);
  }

  /**
   * Nodes join, and others are drained and taken away, among random faults. The first seed stays,
   * so that clients and restarted nodes have one to ask.
   */
  static void replaceNodes(Trial trial) throws IOException {
    Cluster cluster = trial.cluster;
    for (int turn = 0; turn < Cluster.SPARE_NODES; turn++) {
      Node added = cluster.addNode();
      trial.recorder.fault("add a node", added);
      cluster.mend();
      Nemesis.of(FAULTS_A_STEP).play(trial);
      awaitNode(trial, "a new node joins", added, NodeStatus::up);

      Node leader = trial.leader();
      Node leaving = leader.index > 0 ? leader : cluster.nodes.get(1);
      trial.recorder.fault("drain", leaving);
      trial.recorder.expectSoon("a drain is accepted", () -> drain(trial, leaving));
      Nemesis.of(FAULTS_A_STEP).play(trial);
      // If it was wiped meanwhile, it has come back as a new node.
      trial.audit.awaitHealing();
      trial.recorder.expectSoon("a drain is accepted", () -> drain(trial, leaving));
      awaitNode(trial, "a drained node empties", leaving, it -> it.replicas() == 0 && !it.voter());
      leaving.kill();
      cluster.nodes.remove(leaving);
      Folders.delete(leaving.folder);
    }
  }

  /** One node dies and another is drained. Both must be emptied with no pause in the loads. */
  static void moveUnderSteadyLoads(Trial trial) throws IOException {
    trial.workload.addSteadyLoads(trial.cluster.connect(0, Duration.ofSeconds(15)));
    trial.audit.awaitProgress();
    Node dead = trial.cluster.nodes.getLast();
    trial.recorder.fault("kill", dead);
    dead.kill();
    awaitNode(trial, "replicas are rebuilt beside small loads", dead, it -> it.replicas() == 0);
    Node leaving = trial.cluster.nodes.get(1);
    // All five vote, so the drained one needs a node to take its seat.
    trial.cluster.addNode();
    trial.cluster.mend();
    trial.recorder.fault("drain", leaving);
    trial.recorder.expectSoon("a drain is accepted", () -> drain(trial, leaving));
    awaitNode(trial, "a drain ends beside small loads", leaving, it -> it.replicas() == 0);
  }

  private static String drain(Trial trial, Node node) {
    try {
      trial.probe.permacode.drain(node.address);
      return "";
    } catch (PermacodeException e) {
      return e.getMessage();
    }
  }

  private static void awaitNode(Trial trial, String what, Node node, Predicate<NodeStatus> wanted) {
    trial.awaitStatus(
        what,
        status ->
            status.nodes().stream()
                .anyMatch(it -> it.address().equals(node.address.toString()) && wanted.test(it)));
  }
}

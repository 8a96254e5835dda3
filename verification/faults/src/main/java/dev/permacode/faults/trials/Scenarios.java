package dev.permacode.faults.trials;

import dev.permacode.client.Snapshot;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.faults.check.Event;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.clients.ClientThreads;
import dev.permacode.faults.clients.Library;
import dev.permacode.faults.clients.Reader;
import dev.permacode.faults.clients.Subject;
import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** Cases that random faults would seldom reach, or where more is promised than right answers. */
final class Scenarios {
  private static final Duration SHORT = Duration.ofSeconds(3);
  private static final Duration LONG = Duration.ofSeconds(15);

  private Scenarios() {}

  /** Each disk twice: with the others up to date, and with one of them left out of the load. */
  static void loseEachDiskAfterAcknowledgement(Trial trial) throws IOException {
    List<Node> nodes = trial.cluster.nodes;
    for (int turn = 0; turn < 2 * nodes.size(); turn++) {
      Node victim = nodes.get(turn % nodes.size());
      Subject subject = trial.anyOf(trial.workload.subjects());
      AtomicReference<Predicate<Address>> reachable = new AtomicReference<>(_ -> true);
      Library client = trial.cluster.connect(Trial.PROBE, LONG, to -> reachable.get().test(to));
      trial.audit.awaitHealing();
      if (turn >= nodes.size()) {
        Node absent = nodes.get((turn + 1) % nodes.size());
        trial.recorder.fault("pause", absent);
        absent.pause();
      }
      Event.Input input = subject.newLoad(2000, trial.random);
      Snapshot pinned = commitAndPin(trial, client, subject, input);
      victim.kill();
      Folders.delete(victim.folder);
      trial.recorder.fault("wipe right after an acknowledgement", victim);
      List<Node> survivors = nodes.stream().filter(Node::isRunning).toList();
      for (Node survivor : survivors) {
        survivor.mend();
      }
      for (Node survivor : survivors) {
        reachable.set(survivor.address::equals);
        Reader reader = new Reader(client, trial.random);
        trial.recorder.expectSoon(
            "each survivor alone answers for an acknowledged load",
            () ->
                client.encode(subject, pinned, input.values()) && reader.read(subject, pinned)
                    ? ""
                    : survivor + " does not");
      }
      trial.cluster.mend();
    }
  }

  private static Snapshot commitAndPin(
      Trial trial, Library client, Subject subject, Event.Input input) {
    AtomicReference<Optional<Snapshot>> pinned = new AtomicReference<>(Optional.empty());
    trial.recorder.expectSoon(
        "a load commits with a majority",
        () -> {
          Event.Load run = client.load(subject, input);
          if (run.version() != null) {
            pinned.set(client.at(subject, run.version().number()));
          }
          return pinned.get().isPresent() ? "" : "not yet: " + run.message();
        });
    return pinned.get().orElseThrow();
  }

  /**
   * Two nodes commit while the third is away. One of the two forgets, and is left with the third:
   * together they are a majority that has never heard of the commit.
   */
  static void formForgetfulMajority(Trial trial) throws IOException {
    List<Node> nodes = trial.cluster.nodes;
    for (int turn = 0; turn < 4; turn++) {
      Node remembers = nodes.get(turn % 3);
      Node forgets = nodes.get((turn + 1) % 3);
      Node away = nodes.get((turn + 2) % 3);
      forgets.kill();
      Folders.copy(forgets.folder, forgets.sibling(".old"));
      trial.cluster.mend();
      trial.audit.awaitHealing();
      trial.recorder.fault("cut off", away);
      trial.cluster.network.isolate(List.of(away.index));
      trial.audit.awaitProgress("a load commits while one node is failing");
      trial.recorder.fault("roll back, while the only other holder is away", forgets);
      forgets.kill();
      remembers.kill();
      // What was on its way to the third must not arrive after all.
      trial.cluster.network.resetConnections(away.index);
      Folders.copy(forgets.sibling(".old"), forgets.folder);
      trial.cluster.network.heal();
      forgets.mend();
      Waits.sleep(6000);
      trial.cluster.mend();
      trial.audit.awaitProgress();
      trial.audit.awaitHealing();
    }
  }

  /** Two of five nodes are down: the catalog has a majority, and some shards don't. */
  static void loseShardMajority(Trial trial) throws IOException {
    Subject subject = trial.workload.subjects().getFirst();
    List<Node> nodes = trial.cluster.nodes;
    int outages = 0;
    for (int first = 0; first < nodes.size(); first++) {
      Snapshot pinned =
          commitAndPin(trial, trial.probe, subject, subject.newLoad(500, trial.random));
      trial.audit.awaitHealing();
      List<Node> victims = List.of(nodes.get(first), nodes.get((first + 1) % nodes.size()));
      victims.forEach(Node::kill);
      trial.recorder.fault("kill two of five", victims);
      trial.awaitStatus("status shows the nodes that are down", status -> down(status) == 2);
      if (trial.status().dictionaries().stream()
          .anyMatch(each -> each.name().equals(subject.name) && each.shardsWithoutMajority() > 0)) {
        outages++;
        checkOutage(trial, subject, pinned, victims);
      }
      trial.cluster.mend();
    }
    trial.recorder.expect("some shard lost its majority", outages > 0, "none did");
  }

  private static void checkOutage(Trial trial, Subject subject, Snapshot old, List<Node> victims) {
    Library newcomer = trial.cluster.connect(Trial.PROBE, SHORT);
    Event.Load run = newcomer.load(subject, subject.newLoad(500, trial.random));
    trial.recorder.expect(
        "without a majority a load fails, and names a node that it needs",
        run.outcome() != Outcome.COMMITTED
            && victims.stream().anyMatch(node -> run.message().contains(node.toString())),
        run.outcome() + " " + run.message());
    Reader reader = new Reader(newcomer, trial.random);
    trial.recorder.expectSoon(
        "without a majority pinned reads work",
        () ->
            newcomer.at(subject, old.version()).filter(pin -> reader.read(subject, pin)).isPresent()
                ? ""
                : "no answer");
  }

  /** Its replicas are rebuilt, so a second node can be spared. Then a new node takes its vote. */
  static void loseNodeForGood(Trial trial) throws IOException {
    Waits.sleep(3000);
    trial.audit.awaitHealing();
    Node gone = trial.leader();
    gone.kill();
    trial.cluster.nodes.remove(gone);
    trial.recorder.fault("gone for good", gone);
    trial.awaitStatus(
        "a dead node's replicas are rebuilt elsewhere",
        status ->
            down(status) == 1
                && status.nodes().stream().allMatch(node -> node.up() || node.replicas() == 0));
    for (Node second : trial.cluster.nodes) {
      trial.recorder.fault("pause", second);
      second.pause();
      trial.audit.awaitProgress();
      second.mend();
    }
    trial.cluster.addNode();
    trial.cluster.mend();
    trial.awaitStatus(
        "a new node joins", status -> status.nodes().size() == 6 && down(status) == 1);
    trial.probe.permacode.drain(gone.address);
    trial.audit.awaitHealing();
    trial.recorder.fault("kill every node", "all but " + gone);
    trial.cluster.killAll();
  }

  /** Loads until every voter has dropped the start of its log, then restarts and wipes. */
  static void restartFromSnapshot(Trial trial) throws IOException {
    List<Node> nodes = trial.cluster.nodes;
    loadUntilSnapshots(
        trial,
        () -> {
          Node leader = trial.leader();
          trial.recorder.fault("kill", leader + " (leader)");
          leader.kill();
        });
    trial.recorder.fault("kill every node, with logs truncated", nodes);
    trial.cluster.killAll();
    trial.cluster.mend();
    for (Node node : nodes) {
      trial.audit.awaitHealing();
      trial.recorder.fault("wipe, with logs truncated", node);
      node.kill();
      Folders.delete(node.folder);
      trial.cluster.mend();
    }
  }

  /** So that the voters have every kind of file. */
  static void loadUntilSnapshots(Trial trial, Runnable faultBetweenBatches) throws IOException {
    List<Node> nodes = trial.cluster.nodes;
    for (int turn = 0; turn < 20 && !nodes.stream().allMatch(Scenarios::isTruncated); turn++) {
      loadMany(trial, 400);
      faultBetweenBatches.run();
      trial.cluster.mend();
      trial.audit.awaitProgress();
    }
    trial.recorder.expect(
        "every log is truncated", nodes.stream().allMatch(Scenarios::isTruncated), "not all are");
  }

  private static void loadMany(Trial trial, int loads) {
    try (ClientThreads threads = new ClientThreads(trial.recorder)) {
      for (Subject subject : trial.workload.subjects()) {
        SplittableRandom random = trial.random.split();
        threads.start(
            () -> {
              for (int i = 0; i < loads / trial.workload.subjects().size(); i++) {
                trial.probe.load(subject, subject.newLoad(3, random));
              }
            });
      }
    }
  }

  /** A log holds only what follows its snapshot. */
  private static boolean isTruncated(Node node) {
    return Folders.files(node.catalog()).stream()
        .anyMatch(file -> file.getFileName().toString().startsWith("snapshot-"));
  }

  private static long down(ClusterStatus status) {
    return status.nodes().stream().filter(node -> !node.up()).count();
  }
}

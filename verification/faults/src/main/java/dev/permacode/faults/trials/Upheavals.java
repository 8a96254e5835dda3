package dev.permacode.faults.trials;

import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.Cluster;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.LateMessages;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Nodes restart, are wiped and change addresses, while messages from earlier rounds keep arriving:
 * from processes that have died, from folders that are gone, and at addresses that others now have.
 */
final class Upheavals {
  private static final int ROUNDS = 18;
  private static final List<String> KINDS_EXPECTED =
      List.of(
          "Join",
          "Pulse",
          "Begin",
          "Offer",
          "Report",
          "Stage",
          "Copy",
          "Rebase",
          "Resolve",
          "History",
          "Salvage",
          LateMessages.LOG);

  private final Trial trial;
  private final Cluster cluster;
  private final LateMessages late;

  /** The id of the folder that each node has now. */
  private final Map<Node, Integer> ids = new HashMap<>();

  private interface Upheaval {
    void happen() throws IOException;
  }

  private Upheavals(Trial trial) {
    this.trial = trial;
    this.cluster = trial.cluster;
    this.late = cluster.network.late;
  }

  /** One round, in which a node is wiped. */
  static void once(Trial trial) throws IOException {
    Upheavals script = new Upheavals(trial);
    script.play(1, List.of(script::wipeAny));
  }

  /**
   * Two nodes join three voters. Their folders and one voter's keep moving among four addresses.
   */
  static void inRounds(Trial trial) throws IOException {
    Cluster cluster = trial.cluster;
    List<Node> places =
        List.of(cluster.nodes.getLast(), cluster.addNode(), cluster.addNode(), cluster.addNode());
    cluster.nodes.remove(places.getLast());
    cluster.mend();
    Upheavals script = new Upheavals(trial);
    script.awaitNodes();
    Upheaval move = () -> script.exchange(places);
    script.play(
        ROUNDS, List.of(move, move, script::wipeAny, move, script::killLeader, script::restartAny));
  }

  private void play(int rounds, List<Upheaval> upheavals) throws IOException {
    checkIdentities();
    for (int round = 0; round < rounds; round++) {
      trial.audit.awaitHealing();
      late.beginRound();
      Waits.sleep(1000);
      upheavals.get(round % upheavals.size()).happen();
      cluster.mend();
      trial.audit.awaitProgress();
      awaitNodes();
      late.stopHolding();
      checkIdentities();
      noteLate(round + 1 < rounds ? late.deliverThoseDue() : late.deliverAll());
      Waits.sleep(1000);
      checkIdentities();
      trial.audit.awaitProgress();
    }
    trial.recorder.expectSoon(
        "messages of each main kind have come late",
        () -> {
          Set<String> delivered = late.kindsDelivered();
          return delivered.containsAll(KINDS_EXPECTED) ? "" : "only " + delivered;
        });
  }

  private void noteLate(int messages) {
    trial.recorder.fault("late messages arrive", messages);
  }

  private void awaitNodes() {
    trial.awaitStatus(
        "every node is back, and has caught up",
        status ->
            status.nodes().stream().filter(it -> it.up() && it.replicasBehind() == 0).count()
                == cluster.nodes.size());
  }

  /** Every node is running, and has joined. */
  private void checkIdentities() {
    trial.awaitStatus(
        "there is a leader",
        status -> {
          if (status.leader().isEmpty()) {
            return false;
          }
          cluster.nodes.forEach(node -> checkIdentity(node, status.nodes()));
          return true;
        });
  }

  private void checkIdentity(Node node, List<NodeStatus> members) {
    Optional<Integer> id =
        members.stream()
            .filter(member -> member.address().equals(node.address.toString()))
            .map(NodeStatus::id)
            .findAny();
    id.ifPresent(found -> ids.putIfAbsent(node, found));
    trial.recorder.expect(
        "a running node keeps its address, and its folder's id",
        id.isPresent() && id.get().equals(ids.get(node)),
        node + " was " + ids.get(node) + " in " + members);
  }

  private void restartAny() {
    kill("kill", trial.anyOf(cluster.nodes));
  }

  private void killLeader() {
    kill("kill", trial.leader());
  }

  private void wipeAny() throws IOException {
    Node victim = trial.anyOf(cluster.nodes);
    kill("wipe", victim);
    Folders.delete(victim.folder);
    ids.remove(victim);
  }

  private void kill(String fault, Node victim) {
    trial.recorder.fault(fault, victim);
    victim.kill();
    noteLate(late.deliverSomeFrom(victim.index));
  }

  /** Two places exchange their folders. One of them may have none. */
  private void exchange(List<Node> places) throws IOException {
    int first = trial.random.nextInt(places.size());
    Node a = places.get(first);
    Node b = places.get((first + trial.random.nextInt(1, places.size())) % places.size());
    trial.recorder.fault("folders change addresses", a + " and " + b);
    a.kill();
    b.kill();
    Path aside = a.sibling(".moving");
    Files.move(Files.createDirectories(a.folder), aside);
    Files.move(Files.createDirectories(b.folder), a.folder);
    Files.move(aside, b.folder);
    Map<Node, Integer> before = Map.copyOf(ids);
    Map.of(a, b, b, a).forEach((to, from) -> ids.compute(to, (_, _) -> before.get(from)));
    cluster.nodes.removeAll(places);
    places.stream().filter(place -> Files.exists(place.data())).forEach(cluster.nodes::add);
  }
}

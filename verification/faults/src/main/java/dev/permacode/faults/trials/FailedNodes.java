package dev.permacode.faults.trials;

import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** On five nodes, two fail and stay so. Every dictionary must heal with no operator. */
final class FailedNodes {
  /** Room for the first trial of a disk, but not for a load's file. */
  private static final int SMALL_FILE_BYTES = 8192;

  /** Well past the wait for a rescue. */
  private static final long WAIT_IN_VAIN_MILLIS = 20_000;

  private FailedNodes() {}

  /** Their replicas are rebuilt elsewhere, and come back once the disks are mended. */
  static void failDisks(Trial trial) throws IOException {
    for (int bytes : new int[] {0, SMALL_FILE_BYTES, 0}) {
      trial.audit.awaitHealing();
      List<Node> victims = neighbours(trial).subList(0, 2);
      trial.recorder.fault("two disks take no file over " + bytes + " bytes", victims);
      victims.forEach(node -> node.fillDisk(bytes));
      trial.audit.awaitProgress("loads go on while two disks fail");
      trial.awaitStatus(
          "failed disks are named, and lose their replicas",
          status ->
              statusOf(victims, status)
                  .allMatch(it -> it.replicas() == 0 && !it.trouble().isEmpty()));
      trial.cluster.mend();
      trial.awaitStatus(
          "mended disks are given replicas again",
          status -> statusOf(victims, status).allMatch(it -> it.replicas() > 0));
    }
  }

  /** With no ordinary repair. In the last turn the survivor has missed a load. */
  static void killNeighbours(Trial trial) throws IOException {
    for (int turn = 0; turn < 4; turn++) {
      // Or the last load might rest on the two alone.
      trial.workload.stop();
      trial.audit.awaitHealing();
      List<Node> three = neighbours(trial);
      List<Node> victims = three.subList(0, 2);
      boolean survivorLags = turn == 3;
      if (survivorLags) {
        three.getLast().kill();
        trial.audit.awaitProgress("a load commits while one node is failing");
      }
      trial.recorder.fault("kill two neighbours", victims);
      victims.forEach(Node::kill);
      three.getLast().mend();
      trial.startClients();
      if (survivorLags) {
        Waits.sleep(WAIT_IN_VAIN_MILLIS);
      } else {
        trial.audit.awaitProgress("loads go on while two neighbours are dead");
      }
      trial.cluster.mend();
      trial.audit.awaitProgress();
    }
  }

  /** Nodes stand in the ring in the order of their ids. */
  private static List<Node> neighbours(Trial trial) {
    List<NodeStatus> ring = trial.status().nodes();
    int first = trial.random.nextInt(ring.size());
    return IntStream.range(first, first + 3)
        .mapToObj(place -> ring.get(place % ring.size()).address())
        .flatMap(at -> trial.cluster.nodes.stream().filter(it -> it.address.toString().equals(at)))
        .toList();
  }

  private static Stream<NodeStatus> statusOf(List<Node> nodes, ClusterStatus status) {
    return status.nodes().stream()
        .filter(
            it -> nodes.stream().anyMatch(node -> node.address.toString().equals(it.address())));
  }
}

package dev.permacode.faults.trials;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.faults.clients.Audit;
import dev.permacode.faults.clients.Library;
import dev.permacode.faults.clients.Recorder;
import dev.permacode.faults.cluster.Cluster;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks what is on the disks, whatever the running nodes say: a copy of the cluster, started with
 * one of them wiped, must have every confirmed version. The cluster itself carries on.
 */
final class ColdStarts {
  private final Cluster cluster;
  private final Audit audit;
  private final Recorder recorder;
  private final Path folder;
  private int made;

  ColdStarts(Cluster cluster, Audit audit, Recorder recorder, Path folder) {
    this.recorder = recorder;
    this.cluster = cluster;
    this.audit = audit;
    this.folder = folder;
  }

  /** Each call wipes the next node. */
  void withoutNext() {
    List<Node> nodes = cluster.nodes;
    without(nodes.get(made % nodes.size()));
  }

  /** A copy that fails is kept. */
  void without(Node wiped) {
    Consumer<Library> expectConfirmed = audit.confirmedSoFar();
    Path home = folder.resolve("cold-start-" + made++ + "-without-" + wiped.index);
    try {
      try (Cluster copy = cluster.copyWithout(wiped, home)) {
        copy.mend();
        Library client = copy.connect(Trial.PROBE, Duration.ofSeconds(15));
        recorder.expectSoon("a cold start gets a leader", () -> seekLeader(client.permacode));
        expectConfirmed.accept(client);
      }
      Folders.delete(home);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Copied files may be old, so beside a wiped voter they wait for an operator. That resume is
   * refused if the witness has more than they do.
   */
  private static String seekLeader(Permacode copy) {
    try {
      ClusterStatus status = copy.status();
      String advice = status.problems().toString();
      if (status.leader().isEmpty() && advice.contains("are without their logs")) {
        copy.resumeWithNothingLost();
      }
      return status.leader().isEmpty() ? advice : "";
    } catch (PermacodeException notYet) {
      return String.valueOf(notYet.getMessage());
    }
  }
}

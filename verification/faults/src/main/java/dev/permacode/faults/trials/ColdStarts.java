package dev.permacode.faults.trials;

import dev.permacode.faults.clients.Audit;
import dev.permacode.faults.clients.Library;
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
  private final Path folder;
  private int made;

  ColdStarts(Cluster cluster, Audit audit, Path folder) {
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
        expectConfirmed.accept(copy.connect(Trial.PROBE, Duration.ofSeconds(15)));
      }
      Folders.delete(home);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

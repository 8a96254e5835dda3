package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.util.List;
import java.util.Set;

/**
 * How a node takes part in the catalog's log.
 *
 * @param seeds the first voters, in the same order on every node; {@code self} need not be one
 * @param allNodes every node of the cluster, if one command starts them all; otherwise empty
 * @param isNew whether the node has never been in a cluster, and so may help to found one
 * @param snapshotEveryEntries how many entries may follow a snapshot before the next is taken
 * @param snapshotEveryBytes the same for their size. Up to twice as much is held in memory.
 * @param batchBytes how much of the log or of a snapshot goes into one message
 */
public record Setup(
    Address self,
    List<Address> seeds,
    List<Address> allNodes,
    boolean isNew,
    int snapshotEveryEntries,
    long snapshotEveryBytes,
    int batchBytes) {
  /** Refuses seeds that repeat. */
  public Setup {
    if (Set.copyOf(seeds).size() != seeds.size()) {
      throw PermacodeException.invalid("The seeds " + seeds + " name a node twice.");
    }
  }

  public Setup withAllNodes(List<Address> nodes) {
    return new Setup(
        self, seeds, nodes, isNew, snapshotEveryEntries, snapshotEveryBytes, batchBytes);
  }

  /** For a node with this much heap. */
  public static Setup of(Address self, List<Address> seeds, boolean isNew, long memoryBytes) {
    return new Setup(
        self,
        seeds,
        List.of(),
        isNew,
        4096,
        Math.clamp(memoryBytes / 32, 1 << 20, 256 << 20),
        1 << 20);
  }
}

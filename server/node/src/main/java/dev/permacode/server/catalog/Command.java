package dev.permacode.server.catalog;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;

/**
 * A change to the catalog. Each does nothing unless its conditions hold when it is applied, so the
 * proposer learns the outcome by looking at the state afterwards. Part of the stored format.
 */
public sealed interface Command {
  /** Names the cluster, once. */
  record Found(long cluster) implements Command {}

  /** A node without an id takes that of the member at its address, or else a new one. */
  record Admit(int node, Address address, String rack) implements Command {}

  record Drain(int node) implements Command {}

  record Create(Layout layout) implements Command {}

  /** Opens an attempt, unless the load has one or is committed. */
  record Begin(long dictionary, String loadId, int parts) implements Command {}

  record Abort(long attempt) implements Command {}

  /** The one commit point (R1). The shards rise, and each has a count above zero. */
  record Commit(
      long attempt,
      Head parent,
      long epoch,
      long[] runs,
      long rebase,
      int[] shards,
      int[] counts,
      long[] segmentDigests)
      implements Command {}

  /**
   * Changes a layout, if the topology is still at this revision: a node drops its copy when a move
   * is called off. New holders must have proved the head, which must not have moved (R9).
   */
  record Place(long revision, Head proved, Layout layout) implements Command {}

  /** Stops all commits for good. */
  record Halt(String reason) implements Command {}
}

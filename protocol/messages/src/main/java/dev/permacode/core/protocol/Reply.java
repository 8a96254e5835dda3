package dev.permacode.core.protocol;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.util.Arrays;
import java.util.List;

/** The answer to a {@link Request}. */
public sealed interface Reply
    permits Topology,
        ClusterStatus,
        LoadState,
        Reply.Failure,
        Reply.Elsewhere,
        Reply.Done,
        Reply.Versions,
        Reply.Located,
        Reply.Line,
        Reply.Changes,
        Reply.Joined,
        Reply.Blocks,
        Reply.Staged,
        Reply.Extents,
        Reply.Rebased,
        Reply.Proved,
        Reply.Verified,
        Reply.Vitals,
        Reply.Gathered,
        Reply.Revised,
        Reply.Health {

  record Failure(PermacodeException.Kind kind, String message) implements Reply {}

  /** This node can't answer for the catalog. The leader, if it is known, comes first. */
  record Elsewhere(List<Address> voters, String reason) implements Reply {}

  record Done() implements Reply {}

  record Revised(long revision) implements Reply {}

  record Versions(List<Version> versions) implements Reply {}

  /** How one version's codes, from {@code firstCode} on, are spread over shards. */
  record Spread(long firstCode, int[] shards, int[] counts) {}

  record Located(List<Spread> versions) implements Reply {}

  /** The large loads that came first and are still open, and a head that precedes the asker. */
  record Line(int ahead, Head head) implements Reply {}

  record Changes(List<Change> changes) implements Reply {}

  record Joined(int node, Topology topology) implements Reply {}

  /** Packed strings or packed codes. */
  record Blocks(List<byte[]> blocks) implements Reply {}

  /**
   * How staging stands on a node.
   *
   * @param complete whether all of its shards are durable
   * @param durable the shards whose staged segment is on its disk
   * @param failed the shards that it gave up on: it could not build them, or could not copy them
   * @param toBuild how many of the {@code serving} shards that it must build itself are left
   */
  record Staged(
      boolean complete,
      int[] durable,
      int[] failed,
      int serving,
      int toBuild,
      boolean diskFull,
      String trouble)
      implements Reply {}

  /** Part of a staged segment as it is on disk, with its header. An empty segment has no pages. */
  record Extent(byte[] header, int number, byte[] pages) {}

  /** {@code withheld} says that another extent is ready, but would pass the request's limit. */
  record Extents(List<Extent> extents, boolean withheld) implements Reply {}

  /** Says that a final segment of this content is durable on the node (R7). */
  record Acknowledgement(int shard, int count, long digest) {}

  record Rebased(int node, long rebase, long parentDigest, List<Acknowledgement> shards)
      implements Reply {}

  record Proved(int[] shards) implements Reply {}

  /** The problem is empty if there is none. */
  record Verified(long strings, String problem) implements Reply {}

  /**
   * How a node's lookups are going.
   *
   * @param working whether any is under way
   * @param nanosPerKib the core time that they have lately taken for their size, or 0 if unknown
   */
  record Vitals(boolean working, long nanosPerKib) implements Reply {}

  /** A node's own reply, encoded; empty if the relay could not reach the node. */
  record Answer(long question, byte[] reply) {}

  record Gathered(List<Answer> answers) implements Reply {}

  /** The newest version of a dictionary that a node has ever seen committed. */
  record Witnessed(long dictionary, Head head) {}

  /** The shards that a node should hold but is still repairing. */
  record Behind(long dictionary, int[] shards) {}

  /** A node is {@code ready} from when it has first caught up until it begins to stop. */
  record Health(
      long revision,
      long bytes,
      List<Behind> behind,
      List<Witnessed> witnessed,
      String trouble,
      boolean ready)
      implements Reply {
    public boolean isBehind(long dictionary, int shard) {
      return behind.stream()
          .anyMatch(
              b -> b.dictionary() == dictionary && Arrays.binarySearch(b.shards(), shard) >= 0);
    }
  }
}

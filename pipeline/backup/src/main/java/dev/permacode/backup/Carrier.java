package dev.permacode.backup;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.protocol.Reply;
import dev.permacode.records.BackupManifest;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Moves strings between one dictionary's nodes and its backup. A run decides what is moved, and
 * alone says that it is whole, so any of this work may be done twice, or by other processes.
 */
public interface Carrier {
  /** Makes one for the dictionary that a run has found. */
  @FunctionalInterface
  interface Maker {
    Carrier of(ShardMap dictionary);
  }

  /** The segments of a shard that a run adds, and which of their positions are erased. */
  record Addition(int shard, long parentDigest, List<Segment> segments, long[] erased) {
    public long strings() {
      return segments.stream().mapToLong(Segment::count).sum();
    }
  }

  record Segment(long firstCode, int count, long shardDigest) {}

  /** A block of the backup. The string with this code comes after {@code skip} others. */
  record Delivery(long code, int skip, String part, long offset, BackupManifest.Block block) {}

  /**
   * Checks the strings against their digests, and writes them to new files of a run.
   *
   * @param copied hears of each further number of strings
   */
  List<BackupManifest.Part> copy(int run, List<Addition> additions, LongConsumer copied);

  /**
   * Gives a node that is being restored a block, if there is one, and asks what it wants next.
   * Empty if it gives no answer.
   */
  Optional<Reply.Wanted> feed(int node, Optional<Delivery> delivery);

  /** How many calls of {@link #feed} are worth making at once. */
  int feedsAtOnce();
}

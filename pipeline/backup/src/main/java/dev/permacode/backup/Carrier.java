package dev.permacode.backup;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply;
import dev.permacode.records.BackupManifest;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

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

  /**
   * Consecutive segments of a shard that a run adds.
   *
   * @param erasure the last version of the run that erased strings, if any did
   */
  record Addition(int shard, long parentDigest, List<Segment> segments, @Nullable Head erasure) {
    public long strings() {
      return segments.stream().mapToLong(Segment::count).sum();
    }
  }

  record Segment(long firstCode, int count, long shardDigest) {}

  /** A part, and the rising numbers in it of the strings that are to become tombstones. */
  record Rewrite(BackupManifest.Part part, int[] rows) {
    boolean isNeeded() {
      return rows.length > 0;
    }
  }

  /**
   * A block of the backup. The string with this code comes after {@code skip} others.
   *
   * @param onlyShard if the dictionary has more shards than its backup, the one that is wanted
   */
  record Delivery(
      long code,
      int skip,
      String part,
      long offset,
      BackupManifest.Block block,
      @Nullable Integer onlyShard) {
    Delivery narrowedTo(int shard) {
      return new Delivery(code, skip, part, offset, block, shard);
    }
  }

  /**
   * Checks the strings against their digests, and writes them to new files of a run.
   *
   * @param copied hears of each further number of strings
   */
  List<BackupManifest.Part> copy(int run, List<Addition> additions, LongConsumer copied);

  /** Writes a new file of a run for each part, and returns them in the same order. */
  List<BackupManifest.Part> rewrite(int run, List<Rewrite> parts);

  /**
   * Gives a node that is being restored a block, if there is one, and asks what it wants next.
   * Empty if it gives no answer.
   */
  Optional<Reply.Wanted> feed(int node, Optional<Delivery> delivery);

  /** How many calls of {@link #feed} are worth making at once. */
  int feedsAtOnce();
}

package dev.permacode.storage;

import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.records.StoredHead;
import dev.permacode.records.StoredSlab;

/**
 * What a pack file's directory says of a slab. It is the same on every node that copied the slab.
 *
 * @param count the strings stored, which are numbered from 0 by their <em>ordinal</em>
 * @param length the bytes in its pages; the {@link Contents} lie at {@code contentsOffset}, last
 */
public record SlabHeader(
    int shard, int count, long salt, long length, long contentsOffset, Origin origin) {

  /** Where a slab's strings came from. */
  public sealed interface Origin {}

  /**
   * One load's candidates in segment order, without codes.
   *
   * @param checkedSize none of them has a code this low (R6)
   */
  public record Staged(StagingId id, long checkedSize, long digest) implements Origin {}

  /** Whole committed segments, which take the shard from one digest to another. */
  public record Merged(long parentDigest, long digest, Head last) implements Origin {}

  public static SlabHeader of(StoredSlab stored) {
    Origin origin =
        switch (stored.origin()) {
          case StoredSlab.FromLoad load ->
              new Staged(
                  new StagingId(load.id().attempt(), load.id().roster()),
                  load.checkedSize(),
                  load.digest());
          case StoredSlab.FromMerge merge ->
              new Merged(merge.parentDigest(), merge.digest(), merge.last().toHead());
        };
    return new SlabHeader(
        stored.shard(),
        stored.count(),
        stored.salt(),
        stored.length(),
        stored.contentsOffset(),
        origin);
  }

  public StoredSlab stored() {
    StoredSlab.Source source =
        switch (origin) {
          case Staged(StagingId id, long checkedSize, long digest) ->
              new StoredSlab.FromLoad(
                  new StoredSlab.Staging(id.attempt(), id.roster()), checkedSize, digest);
          case Merged(long parentDigest, long digest, Head last) ->
              new StoredSlab.FromMerge(parentDigest, digest, StoredHead.of(last));
        };
    return new StoredSlab(shard, count, salt, length, contentsOffset, source);
  }

  long pages() {
    return Math.ceilDiv(length, Pages.DATA_BYTES);
  }

  public int extents() {
    return (int) Math.ceilDiv(pages(), Pages.PER_EXTENT);
  }

  public int extentBytes(int extent) {
    long left = pages() - (long) extent * Pages.PER_EXTENT;
    return (int) Math.min(left, Pages.PER_EXTENT) * Pages.STORED_BYTES;
  }
}

package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.records.StoredHead;
import dev.permacode.records.StoredSlab;

/**
 * What a pack file's directory says of a slab. It is the same on every node that copied the slab.
 *
 * @param count the strings stored, which are numbered from 0 by their <em>ordinal</em>
 * @param length the bytes in its pages; the {@link Contents} lie at {@code contentsOffset}, last
 * @param seal a digest of all the rest, and of how its builder hashed; formats 1 and 2 have 0
 */
record SlabHeader(
    int shard, int count, long salt, long length, long contentsOffset, Origin origin, long seal) {

  /** Where a slab's strings came from. */
  sealed interface Origin {}

  /**
   * One load's candidates in segment order, without codes.
   *
   * @param checkedSize none of them has a code this low (R6)
   * @param checkedCount how many strings with such codes its builder found in the shard
   */
  record Staged(StagingId id, long checkedSize, long checkedCount, long digest) implements Origin {}

  /**
   * Whole committed segments, which take the shard from one digest to another.
   *
   * @param codeBefore all of their codes are higher
   * @param erased the {@link Erased#digest} of those that were given tombstones when it was written
   */
  record Merged(long parentDigest, long digest, Head last, long codeBefore, long erased)
      implements Origin {}

  static SlabHeader of(StoredSlab stored) {
    Origin origin =
        switch (stored.origin()) {
          case StoredSlab.FromLoad load ->
              new Staged(
                  new StagingId(load.id().attempt(), load.id().roster()),
                  load.checkedSize(),
                  load.checkedCount(),
                  load.digest());
          case StoredSlab.FromMerge merge ->
              new Merged(
                  merge.parentDigest(),
                  merge.digest(),
                  merge.last().toHead(),
                  merge.codeBefore(),
                  merge.erased());
        };
    return new SlabHeader(
        stored.shard(),
        stored.count(),
        stored.salt(),
        stored.length(),
        stored.contentsOffset(),
        origin,
        stored.seal());
  }

  StoredSlab stored() {
    StoredSlab.Source source =
        switch (origin) {
          case Staged(StagingId id, long checkedSize, long checkedCount, long digest) ->
              new StoredSlab.FromLoad(
                  new StoredSlab.Staging(id.attempt(), id.roster()),
                  checkedSize,
                  digest,
                  checkedCount);
          case Merged it ->
              new StoredSlab.FromMerge(
                  it.parentDigest, it.digest, StoredHead.of(it.last), it.codeBefore, it.erased);
        };
    return new StoredSlab(shard, count, salt, length, contentsOffset, source, seal);
  }

  static SlabHeader sealed(
      DictionarySpec spec,
      int shard,
      int count,
      long salt,
      long length,
      long contentsOffset,
      Origin origin) {
    long digest =
        Digests.fold(
            spec.seed(),
            spec.hashBits(),
            spec.shards(),
            shard,
            count,
            salt,
            length,
            contentsOffset);
    long seal =
        switch (origin) {
          case Staged it ->
              Digests.fold(
                  digest,
                  it.id().attempt(),
                  it.id().roster(),
                  it.checkedSize(),
                  it.checkedCount(),
                  it.digest());
          case Merged it -> Digests.fold(digest, it.parentDigest(), it.digest());
        };
    return new SlabHeader(shard, count, salt, length, contentsOffset, origin, seal | 1);
  }

  /** The seal is made before a new slab is checked, so it carries that check to other nodes. */
  boolean hasSealOf(DictionarySpec spec) {
    return seal == sealed(spec, shard, count, salt, length, contentsOffset, origin).seal;
  }

  long pages() {
    return Math.ceilDiv(length, SlabPages.DATA_BYTES);
  }

  int extents() {
    return (int) Math.ceilDiv(pages(), SlabPages.PER_EXTENT);
  }

  int extentBytes(int extent) {
    long left = pages() - (long) extent * SlabPages.PER_EXTENT;
    return (int) Math.min(left, SlabPages.PER_EXTENT) * SlabPages.STORED_BYTES;
  }
}

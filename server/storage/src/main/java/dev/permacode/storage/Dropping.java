package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Reply.Acknowledgement;
import java.util.BitSet;
import java.util.Optional;

/** One working-out of which of a staged segment's strings rival loads have. Not thread-safe. */
final class Dropping {
  private final BitSet ordinals = new BitSet(0);

  /** No other digest covers the codes that the ordinals decide. */
  private long ordinalsDigest;

  // Of the strings that are left.
  private int count;
  private long digest;

  /** Every string with a code this low is dropped. */
  private long checkedSize;

  private boolean searchCounted;

  Dropping(SlabHeader header) {
    SlabHeader.Staged origin = (SlabHeader.Staged) header.origin();
    this.count = header.count();
    this.digest = origin.digest();
    this.checkedSize = origin.checkedSize();
  }

  /** After a failed read it may not have reached the size. */
  void advance(DictionarySpec spec, Slab slab, Chain chain, long size) {
    if (!searchCounted) {
      checkedSize = isSearchWhole(slab.header(), chain) ? checkedSize : 0;
      searchCounted = true;
    }
    if (size <= checkedSize
        || new RivalStrings(spec, slab, chain, checkedSize, size, this::drop).find()) {
      checkedSize = size;
    }
  }

  /**
   * Whether the builder's chain had as many strings as this one. Both of its searches went by that
   * chain, so if it lacked a link this replica must do the whole search itself.
   */
  private static boolean isSearchWhole(SlabHeader header, Chain chain) {
    SlabHeader.Staged origin = (SlabHeader.Staged) header.origin();
    return header.seal() == 0 || chain.countThrough(origin.checkedSize()) == origin.checkedCount();
  }

  private void drop(int ordinal, long digestTerm) {
    if (!ordinals.get(ordinal)) {
      ordinals.set(ordinal);
      ordinalsDigest += termOf(ordinal);
      count--;
      digest -= digestTerm;
    }
  }

  private static long termOf(int ordinal) {
    return Digests.mix(ordinal + 1L);
  }

  long checkedSize() {
    return checkedSize;
  }

  Acknowledgement left(int shard) {
    return new Acknowledgement(shard, count, digest);
  }

  boolean agreesWith(Dropping other) {
    return count == other.count
        && digest == other.digest
        && checkedSize == other.checkedSize
        && ordinals.equals(other.ordinals);
  }

  /** Nothing if the ordinals have changed in memory. */
  Optional<Numbering> numbering(int stagedCount, long firstCode) {
    return Optional.of(Numbering.skipping(ordinals, stagedCount, firstCode))
        .filter(_ -> ordinals.stream().mapToLong(Dropping::termOf).sum() == ordinalsDigest);
  }
}

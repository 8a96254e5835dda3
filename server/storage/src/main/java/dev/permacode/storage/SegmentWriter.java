package dev.permacode.storage;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;

/**
 * Stages one shard's candidates, which come distinct and in segment order. Other replicas copy the
 * segment as it is, so it is read back and checked, and its strings looked for again, first (R4).
 */
public final class SegmentWriter {
  private final PackWriter pack;
  private final DictionarySpec spec;
  private final KeyedHash hash;
  private final int shard;
  private final SlabWriter slab;
  private long digest;

  SegmentWriter(PackWriter pack, int shard) {
    this.pack = pack;
    this.spec = pack.spec();
    this.hash = spec.hash();
    this.shard = shard;
    this.slab = new SlabWriter(pack, shard);
  }

  int shard() {
    return shard;
  }

  /** Adds the first {@code count} chosen strings, and returns the first one's ordinal. */
  public int addChosen(Strings strings, long[] hashes, int[] chosen, int count) {
    int first = slab.count();
    int shards = spec.shards();
    for (int i = 0; i < count; i++) {
      int index = chosen[i];
      slab.add(strings, index);
      slab.addEntry(IndexBlock.entry(KeyedHash.placeInRange(hashes[index], shards), first + i));
      digest += hash.digestTerm(strings, index, hashes[index]);
    }
    return first;
  }

  /** Adds a block of strings with the sum of their digest terms, and returns the first ordinal. */
  public int addBlock(byte[] packed, int[] fingerprints, long digestTerms) {
    int first = slab.count();
    slab.addBlock(packed, fingerprints.length);
    for (int i = 0; i < fingerprints.length; i++) {
      slab.addEntry(IndexBlock.entry(Integer.toUnsignedLong(fingerprints[i]), first + i));
    }
    digest += digestTerms;
    return first;
  }

  /**
   * Throws {@code DAMAGED} if the segment is not as it was meant to be, or the search finds one.
   */
  StagedSegment finish(StagingId id, SecondSearch search) {
    SlabHeader.Staged origin = new SlabHeader.Staged(id, search.size(), search.count(), digest);
    return slab.count() == 0
        ? StagedSegment.empty(pack, shard, origin)
        : StagedSegment.of(spec, slab.finish(origin, Spans.NONE, built -> check(built, search)));
  }

  private void check(Slab built, SecondSearch search) {
    SlabCheck.check(
        spec,
        Link.numberedFromOne(built),
        (strings, hashes, from, to, _) -> search.confirmMisses(strings, hashes, from, to));
    SlabHeader.Staged claimed = (SlabHeader.Staged) built.header().origin();
    if (claimed.checkedSize() != search.size() || claimed.checkedCount() != search.count()) {
      throw built.markWrongIndex("claims another search than was made");
    }
    built.markChecked();
  }
}

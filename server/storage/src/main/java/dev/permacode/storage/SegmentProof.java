package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;

/** Works out a shard's digest from its strings and codes alone, trusting nothing else. */
final class SegmentProof {
  private final DictionarySpec spec;
  private final KeyedHash hash;
  private final int shard;
  private final Strings previous = new Strings();
  private long previousHash;
  private long shardDigest;
  private long segmentDigest;
  private int count;
  private boolean wellFormed = true;

  SegmentProof(DictionarySpec spec, int shard, long parentDigest) {
    this.spec = spec;
    this.hash = spec.hash();
    this.shard = shard;
    this.shardDigest = parentDigest;
  }

  void add(Strings strings, int index, long stringHash) {
    wellFormed &=
        spec.shardOf(stringHash) == shard
            && (count == 0
                || KeyedHash.compare(previousHash, previous, 0, stringHash, strings, index) < 0);
    previous.clear();
    previous.add(strings, index);
    previousHash = stringHash;
    segmentDigest += hash.digestTerm(strings, index, stringHash);
    count++;
  }

  /** The strings in the segment so far. */
  int count() {
    return count;
  }

  long shardDigest() {
    return shardDigest;
  }

  void endSegment(long firstCode) {
    shardDigest = Digests.extendShard(shardDigest, firstCode, count, segmentDigest);
    segmentDigest = 0;
    count = 0;
  }

  /** Whether every segment was in order, in its shard, and ended at this digest. */
  boolean proves(long expectedDigest) {
    return wellFormed && count == 0 && shardDigest == expectedDigest;
  }
}

package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;

/** Works out a shard's digest from its strings and codes alone, trusting nothing else. */
public final class SegmentProof {
  private final DictionarySpec spec;
  private final KeyedHash hash;
  private final int shard;
  private final Strings previous = new Strings();
  private long previousHash;
  private long shardDigest;
  private long segmentDigest;
  private int count;
  private boolean wellFormed = true;

  public SegmentProof(DictionarySpec spec, int shard, long parentDigest) {
    this.spec = spec;
    this.hash = spec.hash();
    this.shard = shard;
    this.shardDigest = parentDigest;
  }

  /** Adds the strings {@code from} to {@code to}, which are at least one. */
  public void add(Strings strings, long[] hashes, int from, int to) {
    int last = to - 1;
    boolean inOrder =
        count == 0 || precedes(previousHash, previous, 0, hashes[from], strings, from);
    long digest = hash.digestTerm(strings, last, hashes[last]);
    for (int i = from; i < last; i++) {
      inOrder &= precedes(hashes[i], strings, i, hashes[i + 1], strings, i + 1);
      digest += hash.digestTerm(strings, i, hashes[i]);
    }
    wellFormed &=
        inOrder && spec.shardOf(hashes[from]) == shard && spec.shardOf(hashes[last]) == shard;
    previous.clear();
    previous.add(strings, last);
    previousHash = hashes[last];
    segmentDigest += digest;
    count += to - from;
  }

  /** Among equal hashes, a tombstone keeps the place that its string had. */
  private static boolean precedes(
      long hash, Strings strings, int index, long nextHash, Strings next, int nextIndex) {
    return KeyedHash.compare(hash, strings, index, nextHash, next, nextIndex) < 0
        || (hash == nextHash && (strings.isErased(index) || next.isErased(nextIndex)));
  }

  /** The strings in the segment so far. */
  public int count() {
    return count;
  }

  long shardDigest() {
    return shardDigest;
  }

  public void endSegment(long firstCode) {
    shardDigest = Digests.extendShard(shardDigest, firstCode, count, segmentDigest);
    segmentDigest = 0;
    count = 0;
  }

  /** Whether every segment was in order, in its shard, and ended at this digest. */
  public boolean proves(long expectedDigest) {
    return wellFormed && count == 0 && shardDigest == expectedDigest;
  }
}

package dev.permacode.storage.index;

/** Hears the hashes of a shard's segments, in the order of their ranks. */
public interface SegmentSink {

  void beginSegment(int length);

  /** Adds the next strings of the segment, by their hashes. */
  void add(long[] hashes, int from, int to, int shards);

  void endSegment(long shardDigest);
}

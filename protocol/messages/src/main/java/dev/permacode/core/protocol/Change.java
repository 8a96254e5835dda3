package dev.permacode.core.protocol;

import java.util.List;

/** What one version added to some shards. Shards to which it added nothing are left out. */
public record Change(Head head, long parentDigest, StagingId staging, List<Segment> segments) {
  /** One shard's new strings, and the shard's digest once it holds them. */
  public record Segment(int shard, long firstCode, int count, long shardDigest) {}
}

package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.List;

/** What one version added to some shards. Shards to which it added nothing are left out. */
public record Change(
    @Tag(1) Head head,
    @Tag(2) long parentDigest,
    @Tag(3) StagingId staging,
    @Tag(4) List<Segment> segments) {
  /** One shard's new strings, and the shard's digest once it holds them. */
  public record Segment(
      @Tag(1) int shard, @Tag(2) long firstCode, @Tag(3) int count, @Tag(4) long shardDigest) {}
}

package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one version added to some shards. Shards to which it added nothing are left out. The
 * segments are sent as columns, since a node that catches up asks for millions.
 */
public record Change(
    @Tag(1) Head head,
    @Tag(2) long parentDigest,
    @Tag(3) StagingId staging,
    @Tag(800) int[] shards,
    @Tag(801) long[] firstCodes,
    @Tag(802) int[] counts,
    @Tag(803) long[] shardDigests) {
  public Change(Head head, long parentDigest, StagingId staging, List<Segment> segments) {
    this(
        head,
        parentDigest,
        staging,
        segments.stream().mapToInt(Segment::shard).toArray(),
        segments.stream().mapToLong(Segment::firstCode).toArray(),
        segments.stream().mapToInt(Segment::count).toArray(),
        segments.stream().mapToLong(Segment::shardDigest).toArray());
  }

  public List<Segment> segments() {
    return IntStream.range(0, shards.length)
        .mapToObj(i -> new Segment(shards[i], firstCodes[i], counts[i], shardDigests[i]))
        .toList();
  }

  /** One shard's new strings, and the shard's digest once it holds them. */
  public record Segment(int shard, long firstCode, int count, long shardDigest) {}
}

package dev.permacode.backup;

import dev.permacode.backup.Carrier.Segment;
import dev.permacode.core.env.Spool;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.Tag;
import dev.permacode.records.BackupManifest.Block;
import dev.permacode.records.BackupManifest.Part;
import dev.permacode.records.VersionRecord;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Leads from a code to the block of a backup that has its string. A <em>rank</em> counts a shard's
 * strings before one: the versions give a code's rank, and the parts give a rank's block.
 */
final class BlockMap {
  private static final int SEGMENTS_IN_MEMORY = 400_000;
  private static final int BLOCKS_IN_MEMORY = 100_000;

  /** A segment, and the rank of its first string. */
  record Ranked(
      @Tag(1) long firstCode, @Tag(2) int count, @Tag(3) long shardDigest, @Tag(4) long rank) {}

  /** Where a block is, and the rank of its first string. */
  record Placed(@Tag(1) String part, @Tag(2) long offset, @Tag(3) Block block, @Tag(4) long rank) {}

  record RankedRows(@Tag(1) List<Ranked> rows) {}

  record PlacedRows(@Tag(1) List<Placed> rows) {}

  private static final ShardRows.Form<Ranked> SEGMENTS =
      new ShardRows.Form<>(
          Ranked::firstCode,
          rows -> Codec.encode(RankedRows.class, new RankedRows(rows)),
          bytes -> Codec.decode(RankedRows.class, bytes).rows());
  private static final ShardRows.Form<Placed> BLOCKS =
      new ShardRows.Form<>(
          Placed::rank,
          rows -> Codec.encode(PlacedRows.class, new PlacedRows(rows)),
          bytes -> Codec.decode(PlacedRows.class, bytes).rows());

  private final ShardRows<Ranked> segments;
  private final ShardRows<Placed> blocks;
  private final long[] stringsInVersions;
  private final long[] stringsInParts;

  BlockMap(int shards, Spool spool) {
    this.segments = new ShardRows<>(SEGMENTS, shards, SEGMENTS_IN_MEMORY, spool);
    this.blocks = new ShardRows<>(BLOCKS, shards, BLOCKS_IN_MEMORY, spool);
    this.stringsInVersions = new long[shards];
    this.stringsInParts = new long[shards];
  }

  void add(VersionRecord version) {
    long firstCode = version.parent().size() + 1;
    for (int i = 0; i < version.shards().length; firstCode += version.counts()[i++]) {
      int shard = version.shards()[i];
      int count = version.counts()[i];
      segments.add(
          shard, new Ranked(firstCode, count, version.shardDigests()[i], stringsInVersions[shard]));
      stringsInVersions[shard] += count;
    }
  }

  void add(Part part) {
    long offset = 0;
    for (Block block : part.blocks()) {
      blocks.add(
          block.shard(), new Placed(part.name(), offset, block, stringsInParts[block.shard()]));
      stringsInParts[block.shard()] += block.count();
      offset += block.length();
    }
  }

  /** In the versions. The parts may have later ones' too. */
  long strings() {
    return Arrays.stream(stringsInVersions).sum();
  }

  Iterator<Segment> segmentsOf(int shard) {
    return segments
        .all(shard)
        .map(it -> new Segment(it.firstCode, it.count, it.shardDigest))
        .iterator();
  }

  long digestBefore(int shard, long firstCode) {
    return segments.floor(shard, firstCode - 1).map(Ranked::shardDigest).orElse(0L);
  }

  Stream<Placed> blocksOf(int shard) {
    return blocks.all(shard);
  }

  Optional<Carrier.Delivery> find(int shard, long code) {
    return segments
        .floor(shard, code)
        .filter(segment -> code < segment.firstCode + segment.count)
        .map(segment -> segment.rank + code - segment.firstCode)
        .flatMap(
            rank ->
                blocks
                    .floor(shard, rank)
                    .filter(it -> rank < it.rank + it.block.count())
                    .map(
                        it ->
                            new Carrier.Delivery(
                                code, (int) (rank - it.rank), it.part, it.offset, it.block, null)));
  }
}

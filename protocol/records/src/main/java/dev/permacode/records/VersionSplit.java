package dev.permacode.records;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;

/**
 * How one version's strings fall into a multiple of its shards. A segment is in the order of its
 * hashes, so it is only cut into pieces, and every string keeps its position.
 *
 * @param lastListed as in {@link VersionRecord}
 * @param erasedShards the shard of each position that it erases
 */
public record VersionSplit(
    @Tag(value = 1, since = 6) int[] shards,
    @Tag(value = 2, since = 6) int[] counts,
    @Tag(value = 3, since = 6) long[] segmentDigests,
    @Tag(value = 4, since = 6) long[] lastListed,
    @Tag(value = 5, since = 6) int[] erasedShards) {
  /** For one from outside the catalog. */
  public boolean fits(VersionRecord version, DictionarySpec spec) {
    return VersionRecord.areSegments(shards, counts, segmentDigests, spec)
        && Arrays.stream(counts).asLongStream().sum() == version.version().added()
        && lastListed.length == (version.lastListed().length == 0 ? 0 : shards.length)
        && erasedShards.length == version.erased().map(it -> it.positions().length).orElse(0)
        && Arrays.stream(erasedShards).allMatch(shard -> shard >= 0 && shard < spec.shards());
  }
}

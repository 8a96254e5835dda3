package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * What one run of a backup added to its folder. It is written last, so a run without one counts for
 * nothing.
 *
 * @param versions those since the manifest before, or else all of them
 * @param shardDigests of every shard at the head, so that the next run needs no earlier manifest
 * @param partsDigest of the names of all of the backup's parts, so that a listing shows any loss
 * @param firstRun the last that began from version 1, and so made those before it needless
 */
public record BackupManifest(
    @Tag(1) StoredSpec spec,
    @Tag(2) RuleRecord rules,
    @Tag(3) StoredHead head,
    @Tag(4) List<VersionRecord> versions,
    @Tag(5) long[] shardDigests,
    @Tag(6) List<Part> parts,
    @Tag(7) long partsDigest,
    @Tag(8) int firstRun) {
  /**
   * A file of packed blocks, with nothing between them. A shard's blocks, from part to part and
   * manifest to manifest, are its strings in the order of their positions.
   */
  public record Part(@Tag(1) String name, @Tag(2) List<Block> blocks) {}

  public record Block(
      @Tag(1) int shard, @Tag(2) int count, @Tag(3) int length, @Tag(4) int checksum) {}
}

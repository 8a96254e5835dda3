package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * What one run of a backup added to its folder. It is written last, so a run without one counts for
 * nothing. Its versions and its parts are each in the files that it names, and then in itself.
 *
 * @param versions those since the manifest before, or else all of them
 * @param shardDigests of every shard at the head, so that the next run needs no earlier manifest
 * @param partsDigest of the names of all of the backup's other files, so that a listing shows any
 *     loss
 * @param firstRun the last that lists everything from version 1 on, and so made the manifests
 *     before it needless
 * @param versionFiles each has a {@link Page}
 * @param inherits whether it is such a first run, and names files that earlier runs wrote
 */
public record BackupManifest(
    @Tag(1) StoredSpec spec,
    @Tag(2) RuleRecord rules,
    @Tag(3) StoredHead head,
    @Tag(value = 4, anyLength = true) List<VersionRecord> versions,
    @Tag(5) long[] shardDigests,
    @Tag(value = 6, anyLength = true) List<Part> parts,
    @Tag(7) long partsDigest,
    @Tag(8) int firstRun,
    @Tag(value = 9, since = 5) List<String> versionFiles,
    @Tag(value = 830, since = 6) List<PartsFile> partsFiles,
    @Tag(value = 831, since = 6) boolean inherits) {

  /** One that holds its versions and its parts itself. */
  public BackupManifest(
      StoredSpec spec,
      RuleRecord rules,
      StoredHead head,
      List<VersionRecord> versions,
      long[] shardDigests,
      List<Part> parts,
      long partsDigest,
      int firstRun) {
    this(
        spec,
        rules,
        head,
        versions,
        shardDigests,
        parts,
        partsDigest,
        firstRun,
        List.of(),
        List.of(),
        false);
  }

  /** A file with a {@link PartsPage}. That has its blocks' keys, so it is encrypted as they are. */
  public record PartsFile(@Tag(1) String name, @Tag(2) String key) {}

  /** Consecutive parts. */
  public record PartsPage(@Tag(value = 1, since = 6) List<Part> parts) {}

  /** Consecutive versions. */
  public record Page(@Tag(value = 1, since = 5) List<VersionRecord> versions) {}

  /**
   * A file of packed blocks, with nothing between them. A shard's blocks, from part to part and
   * manifest to manifest, are its strings in the order of their positions.
   */
  public record Part(@Tag(1) String name, @Tag(value = 2, anyLength = true) List<Block> blocks) {}

  /**
   * One packed block.
   *
   * @param checksum of its bytes before they were encrypted
   * @param key in hex, or empty if it is not encrypted. Only the list of its part has it.
   */
  public record Block(
      @Tag(1) int shard,
      @Tag(2) int count,
      @Tag(3) int length,
      @Tag(4) int checksum,
      @Tag(value = 5, since = 5) String key) {}
}

package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one run of a backup added to its folder. It is written last, so a run without one counts for
 * nothing.
 *
 * @param versions those since the manifest before, or else all of them
 * @param shardDigests of every shard at the head, so that the next run needs no earlier manifest
 * @param partsDigest of the names of all of the backup's parts, so that a listing shows any loss
 * @param firstRun the last that began from version 1, and so made those before it needless
 * @param versionFiles each has a {@link Page}. They stand for {@code versions} if those are many.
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
    @Tag(value = 9, since = 5) List<String> versionFiles) {

  /** One that holds its versions itself. */
  public BackupManifest(
      StoredSpec spec,
      RuleRecord rules,
      StoredHead head,
      List<VersionRecord> versions,
      long[] shardDigests,
      List<Part> parts,
      long partsDigest,
      int firstRun) {
    this(spec, rules, head, versions, shardDigests, parts, partsDigest, firstRun, List.of());
  }

  /** The same, with its versions moved to files whose names have this digest. */
  public BackupManifest withVersionsIn(List<String> files, long digest) {
    return new BackupManifest(
        spec, rules, head, List.of(), shardDigests, parts, partsDigest + digest, firstRun, files);
  }

  /** The names of its run's other files. */
  public List<String> files() {
    return Stream.concat(parts.stream().map(Part::name), versionFiles.stream()).toList();
  }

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
   * @param key in hex, or empty if it is not encrypted. No other file has it.
   */
  public record Block(
      @Tag(1) int shard,
      @Tag(2) int count,
      @Tag(3) int length,
      @Tag(4) int checksum,
      @Tag(value = 5, since = 5) String key) {}
}

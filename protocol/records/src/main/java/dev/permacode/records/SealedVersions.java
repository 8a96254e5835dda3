package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * A dictionary's first versions, whose records are in files of their own, and what they add up to.
 * Part 0 of a file is its {@link Index}, and a {@link VersionRecord} follows for each version.
 *
 * @param files oldest first
 * @param landmarks the versions that began an era, or were no load
 */
public record SealedVersions(
    @Tag(1) long dictionary,
    @Tag(value = 2, anyLength = true) List<File> files,
    @Tag(value = 3, anyLength = true) List<Landmark> landmarks,
    @Tag(4) long[] shardSizes,
    @Tag(5) long[] shardDigests) {

  /**
   * The versions up to {@code last}, with the hashes of their load ids in rising order. From format
   * 6 on, it leaves out the ids that lead to their own versions.
   */
  public record File(@Tag(1) long id, @Tag(2) StoredHead last, @Tag(3) int[] loadIds) {}

  /** Each version's size, and the hash of its load id. */
  public record Index(@Tag(1) long[] sizes, @Tag(2) int[] loadIds) {}

  /**
   * As much of a version as a history in a few words needs. An erasure's list is as in {@link
   * ErasedPlaces}, and its deadline as in {@link VersionRecord#purgeByMillis}.
   */
  public record Landmark(
      @Tag(1) VersionRecord.Kind kind,
      @Tag(2) StoredHead parent,
      @Tag(3) StoredHead head,
      @Tag(4) long added,
      @Tag(value = 810, since = 6) long list,
      @Tag(value = 820, since = 6) long purgeByMillis) {}
}

package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/**
 * A run of a shard's index: an entry for each string of some whole segments in a row, which take
 * the shard from {@code parentDigest} to {@code digest}.
 *
 * @param lowBits how many bits of each fingerprint are stored as they are
 * @param sum a digest of its entries and its outline, made from the strings
 * @param tagged whether its pages have the larger form that is quicker to probe
 */
public record StoredRun(
    @Tag(1) int shard,
    @Tag(2) long firstRank,
    @Tag(3) int count,
    @Tag(4) long parentDigest,
    @Tag(5) long digest,
    @Tag(6) Target target,
    @Tag(7) int lowBits,
    @Tag(8) int valueBits,
    @Tag(9) int pages,
    @Tag(10) int outlineBytes,
    @Tag(11) long salt,
    @Tag(12) long sum,
    @Tag(13) boolean tagged) {

  /** What an entry leads to. */
  public enum Target {
    /** The string with the entry's own number, since the run is one segment. */
    @Tag(0)
    SAME_PLACE,
    /** The string that its value counts from the run's first. */
    @Tag(1)
    RANK,
    /** The stretch of strings that its value numbers. */
    @Tag(2)
    STRETCH
  }
}

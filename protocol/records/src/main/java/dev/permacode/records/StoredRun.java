package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.Optional;

/**
 * A run of a shard's index: an entry for each string of some whole segments in a row, which take
 * the shard from {@code parentDigest} to {@code digest}.
 *
 * @param lowBits how many bits of each fingerprint are stored as they are
 * @param sum a digest of its entries and its outline, made from the strings
 * @param tagged whether its pages have the larger form that is quicker to probe
 * @param slice present if it has only a share of those strings
 * @param valueRadix unless it is 0, values are stored in groups, as digits of this radix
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
    @Tag(13) boolean tagged,
    @Tag(value = 900, since = 6) Optional<Slice> slice,
    @Tag(value = 905, since = 6) int valueRadix) {

  /**
   * A run's place in a {@link StoredLevel}: it has the strings below {@code endRank} whose
   * fingerprints in the shard start with the {@code bits} of its {@code number}.
   */
  public record Slice(@Tag(1) int number, @Tag(2) int bits, @Tag(3) long endRank) {}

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

package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/**
 * What a disk charges for reads.
 *
 * @param bytesPerRead how many bytes take it as long as one short read does
 * @param longestGapBytes reading across a longer gap costs more than the read that it saves. That
 *     is so on a disk whose limits on reads and on bytes share its time.
 */
public record ReadPrice(@Tag(1) int bytesPerRead, @Tag(2) int longestGapBytes) {
  /** Of a disk that can be at both limits at once, as a cloud volume can. */
  public static ReadPrice ofSeparateLimits(int bytesPerRead) {
    return new ReadPrice(bytesPerRead, Integer.MAX_VALUE);
  }
}

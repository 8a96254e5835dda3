package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * How much of a pulse the witness has. A restore can lose the rest without anyone's word, so a node
 * deletes nothing on account of that.
 *
 * @param revision of the topology
 * @param lastAttempt the last that had begun
 * @param closedSince those that were open then, and no longer are
 */
public record Settlement(
    @Tag(1) long revision, @Tag(2) long lastAttempt, @Tag(3) long[] closedSince) {
  /** Of a leader that has yet to write to the witness. */
  public static final Settlement NONE = new Settlement(-1, 0, new long[0]);

  /** The same progress, but an attempt counts as open until the witness has its outcome. */
  public Progress restrict(Progress progress) {
    return new Progress(
        progress.dictionary(),
        progress.head(),
        Math.min(lastAttempt, progress.lastAttempt()),
        LongStream.concat(Arrays.stream(progress.openAttempts()), Arrays.stream(closedSince))
            .toArray(),
        progress.mayLackHistory(),
        progress.isRestoring(),
        progress.isHeld());
  }

  /** Whether the witness has every outcome up to this attempt that the catalog has. */
  public boolean hasOutcomesThrough(long attempt) {
    return attempt <= lastAttempt && Arrays.stream(closedSince).allMatch(it -> it > attempt);
  }
}

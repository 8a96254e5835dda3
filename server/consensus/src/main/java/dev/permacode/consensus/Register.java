package dev.permacode.consensus;

import dev.permacode.core.wire.Tag;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * The log's part of its cluster's record in the witness, which changes only by compare-and-set.
 * Leaders keep it up: see {@link Consensus#heed}. A voter at its gate may raise its term.
 */
@FunctionalInterface
public interface Register {
  /** Each fence takes the term to a multiple of this, which is more than elections can use up. */
  long LEAP = 1L << 42;

  /** It differs between two terms only if a fence or an operator's word came between them. */
  static long fencesBefore(long term) {
    return term / LEAP;
  }

  /**
   * What the record says of the log.
   *
   * @param term no leader of an earlier one may write
   * @param at the last entry that anything may rest on
   */
  record Mark(@Tag(1) long term, @Tag(2) Position at) {}

  /**
   * Gives the record the term that follows from its present mark, in one step, and returns the new
   * mark. The same term makes it a mere read. It may block for long or fail with {@code
   * UNAVAILABLE}, and a write that has failed may still land.
   *
   * @return nothing if the witness has no record of that cluster that counts
   */
  Optional<Mark> update(long cluster, ToLongFunction<Mark> newTerm);
}

package dev.permacode.consensus;

import dev.permacode.core.wire.Tag;
import dev.permacode.records.Fence;
import dev.permacode.records.StoredPosition;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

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
   * @param fence the last one
   */
  record Mark(@Tag(1) long term, @Tag(2) Position at, @Tag(3) Fence fence) {
    /** After a fence that names these runs. */
    Mark fenced(long later, List<Fence.Run> runs) {
      StoredPosition position = new StoredPosition(at.term(), at.index());
      return new Mark(later, at, fence.followedBy(fencesBefore(later), position, runs));
    }
  }

  /**
   * Gives the record the term and the fence that follow from its present mark, in one step, and
   * returns the new mark. The position must stay. The same mark makes it a mere read. It may block
   * for long or fail with {@code UNAVAILABLE}, and a write that has failed may still land.
   *
   * @return nothing if the witness has no record of that cluster that counts
   */
  Optional<Mark> update(long cluster, UnaryOperator<Mark> change);
}

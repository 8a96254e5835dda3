package dev.permacode.storage;

import java.util.BitSet;

/**
 * The codes of a committed slab's ordinals. Both rise. It stays in memory for months, so each
 * answer checks the few words that it came from.
 */
interface Numbering {
  /** Thrown in place of an answer from words that have changed. */
  final class Changed extends IllegalStateException {
    private static final long serialVersionUID = 1;

    Changed() {
      super("A slab's codes changed in memory.");
    }
  }

  /** Numbers the ordinals below {@code count} that are not dropped, in the smaller form (R12). */
  static Numbering skipping(BitSet dropped, int count, long firstCode) {
    return (long) dropped.cardinality() * Spans.BITS_EACH <= count
        ? Spans.skipping(dropped, count, firstCode)
        : new Survivors(dropped, count, firstCode);
  }

  long firstCode();

  long lastCode();

  /** The ordinal's code, or none if it was dropped. */
  long codeOf(int ordinal);

  /** The code's ordinal, or -1. */
  int ordinalOf(long code);

  /** The ordinal after the last one whose code is at most the given one. */
  int endThrough(long code);
}

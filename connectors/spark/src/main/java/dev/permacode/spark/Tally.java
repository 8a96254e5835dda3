package dev.permacode.spark;

import dev.permacode.core.wire.Tag;

/** How many rows there were, how many were null, and how many were not in the version. */
record Tally(@Tag(1) long rows, @Tag(2) long nulls, @Tag(3) long misses) {
  static final Tally ZERO = new Tally(0, 0, 0);

  Tally plus(Tally other) {
    return new Tally(rows + other.rows, nulls + other.nulls, misses + other.misses);
  }
}

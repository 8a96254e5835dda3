package dev.permacode.spark;

/** How many rows there were, how many were null, and how many were not in the version. */
record Tally(long rows, long nulls, long misses) {
  static final Tally ZERO = new Tally(0, 0, 0);

  Tally plus(Tally other) {
    return new Tally(rows + other.rows, nulls + other.nulls, misses + other.misses);
  }
}

package dev.permacode.bench.data;

/**
 * Draws ids with a Zipf skew of exponent 0.95, the popular ones scattered over the whole range. Of
 * 300 million ids, 50 million draws touch about 17 million.
 */
public final class Zipf {
  private final long ids;
  private final long key;
  private final double span;
  private final Permutation idOfRank;

  public Zipf(long ids, long key) {
    this.ids = ids;
    this.key = key;
    this.span = StrictMath.pow((double) ids + 1, 0.05) - 1;
    this.idOfRank = new Permutation(ids, ~key);
  }

  /** Inverts the continuous distribution, in arithmetic that is the same on every machine. */
  public long draw(long index) {
    double root = 1 + span * (Permutation.random(key, index) >>> 11) * 0x1p-53;
    double fifth = root * root * root * root * root;
    double twentieth = fifth * fifth * fifth * fifth;
    return idOfRank.apply(Math.min(ids, (long) twentieth) - 1);
  }
}

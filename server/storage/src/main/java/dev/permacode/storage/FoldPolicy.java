package dev.permacode.storage;

/**
 * When a shard's young runs are folded into its old level, and into how many slices. The reasons
 * are in journal/old-level.md.
 *
 * @param sliceEntries the most that slices have on average. A smaller shard has no level.
 * @param mostSlices a power of two, since each slice is an open file. Past it, they grow instead.
 * @param evenIfCached whether a node folds though its cache holds all that it serves, or its
 *     strings are long. That only slows its hits, so it is for tests, whose shards are tiny.
 * @param onlyFilters whether the cache keeps a filter of every run, however small, in place of the
 *     run. It only costs memory and reads, so it too is for tests. See journal/filters.md.
 */
public record FoldPolicy(
    int sliceEntries, int mostSlices, boolean evenIfCached, boolean onlyFilters) {

  public FoldPolicy(int sliceEntries, int mostSlices, boolean evenIfCached) {
    this(sliceEntries, mostSlices, evenIfCached, false);
  }

  /** Of 2^32 fingerprints, a new string then matches one in a slice at most 1.6% of the time. */
  public static final FoldPolicy DEFAULT = new FoldPolicy(1 << 26, 1 << 12, false);

  /** Each fold rewrites the level, so it waits for this share of it in young strings. */
  private static final int LEVEL_PER_YOUNG = 16;

  /** And for this share of a full slice. */
  private static final int SLICE_PER_YOUNG = 4;

  /** For tests. */
  public static FoldPolicy early(int sliceEntries) {
    return new FoldPolicy(sliceEntries, DEFAULT.mostSlices, true);
  }

  /** The bits of the fewest slices that can take so many strings. */
  int bitsFor(long strings) {
    long slices = Math.clamp(Math.ceilDiv(strings, sliceEntries), 1, mostSlices);
    return Long.SIZE - Long.numberOfLeadingZeros(slices - 1);
  }

  /**
   * @param draw from 0 to 1, so that shards which grow alike fold in different hours
   */
  boolean isDue(long inLevel, long young, double draw) {
    return inLevel == 0
        ? young > sliceEntries
        : young
            > (0.5 + draw) * Math.max(sliceEntries / SLICE_PER_YOUNG, inLevel / LEVEL_PER_YOUNG);
  }
}

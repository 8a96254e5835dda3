package dev.permacode.storage.index;

import dev.permacode.core.Digests;
import java.util.List;

/**
 * Chooses which of a shard's runs to merge. A run is merged with all that follow it once they have
 * outgrown it by some ratio. Each run draws its own ratio, so shards that grow alike still merge in
 * different hours.
 */
public final class MergeRule {

  /** Bounds the work of one merge, to about 200 MB. */
  private static final int MOST_ENTRIES = 1 << 26;

  private static final int MOST_RUNS = 32;

  /** These fit on a page, which is as quick to rewrite as to probe. */
  private static final int FEW_ENTRIES = 128;

  /** Smaller runs cost next to nothing to merge. Larger ones may cost a read at each probe. */
  private static final int SMALL = 1 << 11;

  public static final int LARGE = 1 << 22;

  /** Merging so many entries takes as long as probing one more run for a scattered key. */
  private static final int ENTRIES_PER_KEY = 8;

  /** Keys that share their pages go through so many keys or entries in that time. */
  private static final int DENSE_PER_SCATTERED = 128;

  /** A shard whose searches would gain little is merged up to so many times less often. */
  private static final int MOST_DELAY = 4;

  private MergeRule() {}

  /**
   * What each further run costs a search, in keys that each read a page of their own.
   *
   * @param span from the keys' lowest fingerprint to their highest
   */
  public static long asScatteredKeys(List<Run> runs, int keys, long span) {
    if (runs.size() < 2) {
      return 0;
    }
    long usualRun = (runs.getLast().endRank() - runs.getFirst().endRank()) / (runs.size() - 1);
    long entries = (usualRun * span) >>> Integer.SIZE;
    return Math.min(keys, 1 + Math.max(keys, entries) / DENSE_PER_SCATTERED);
  }

  /**
   * Two or more neighbours, or none.
   *
   * @param searchedKeys the shard's searches since its last merge, {@link #asScatteredKeys}
   */
  public static List<Run> choose(List<Run> runs, long searchedKeys) {
    for (int i = 0; i < runs.size() - 1; i++) {
      List<Run> fitting = fitting(runs.subList(i, runs.size()));
      if (fitting.size() > 1 && isDue(fitting, searchedKeys)) {
        return fitting;
      }
    }
    return List.of();
  }

  private static double ratioOf(Run run, double delay) {
    double spread = 1 + (Digests.mix(run.digest()) >>> 54) / 512.0;
    return spread * (run.count() < SMALL || run.count() >= LARGE ? 0.3 : 2 * delay);
  }

  private static List<Run> fitting(List<Run> runs) {
    int end = 0;
    for (long entries = 0; end < Math.min(MOST_RUNS, runs.size()); end++) {
      entries += runs.get(end).count();
      if (entries > MOST_ENTRIES) {
        break;
      }
    }
    return runs.subList(0, end);
  }

  private static boolean isDue(List<Run> runs, long searchedKeys) {
    long later = runs.stream().skip(1).mapToLong(Run::count).sum();
    double delay =
        Math.clamp((double) later / ENTRIES_PER_KEY / (searchedKeys + 1.0), 1, MOST_DELAY);
    return later + FEW_ENTRIES >= ratioOf(runs.getFirst(), delay) * runs.getFirst().count();
  }
}

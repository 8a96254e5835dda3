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

  /**
   * A shard is <em>quiet</em> if a merge has more entries than this for each key searched for. It
   * is then merged a quarter as often.
   */
  private static final int ENTRIES_PER_KEY = 8;

  private MergeRule() {}

  /**
   * Two or more neighbours, or none.
   *
   * @param searchedKeys how many the shard has been searched for since its last merge
   */
  public static List<IndexRun> choose(List<IndexRun> runs, long searchedKeys) {
    for (int i = 0; i < runs.size() - 1; i++) {
      List<IndexRun> fitting = fitting(runs.subList(i, runs.size()));
      if (fitting.size() > 1 && isDue(fitting, searchedKeys)) {
        return fitting;
      }
    }
    return List.of();
  }

  private static double ratioOf(IndexRun run, boolean quiet) {
    double spread = 1 + (Digests.mix(run.digest()) >>> 54) / 512.0;
    return spread * (run.count() < SMALL || run.count() >= LARGE ? 0.3 : quiet ? 8 : 2);
  }

  private static List<IndexRun> fitting(List<IndexRun> runs) {
    int end = 0;
    for (long entries = 0; end < Math.min(MOST_RUNS, runs.size()); end++) {
      entries += runs.get(end).count();
      if (entries > MOST_ENTRIES) {
        break;
      }
    }
    return runs.subList(0, end);
  }

  private static boolean isDue(List<IndexRun> runs, long searchedKeys) {
    long later = runs.stream().skip(1).mapToLong(IndexRun::count).sum();
    boolean quiet = later / ENTRIES_PER_KEY > searchedKeys;
    return later + FEW_ENTRIES >= ratioOf(runs.getFirst(), quiet) * runs.getFirst().count();
  }
}

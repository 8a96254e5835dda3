package dev.permacode.storage;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.storage.index.IndexRun;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the runs that the cache keeps only a filter of, so that the index fits: as few as it
 * takes, and the largest, whose strings are the oldest. The reasons are in journal/filters.md.
 */
final class FilterSizes {
  /** For each entry, if one run is all of its shard. One absent key in 35 then passes. */
  private static final double MOST_BITS = 7.5;

  private static final double STEP_BITS = 0.5;

  /** What halves the absent keys that pass a Bloom filter. */
  private static final double BITS_PER_HALVING = 1 / Math.log(2);

  /** Building a filter reads its whole run, so one that is this near to its best size stays. */
  private static final double NEAR_ENOUGH = 0.125;

  /** A filter that is larger, beside its run, is not worth the reads for the keys that pass. */
  private static final double MOST_SHARE_OF_RUN = 2 / 3.0;

  private record Candidate(IndexRun run, long entriesOfShard) {
    /** Every key asks every run, so the smaller a run, the fewer keys are let pass. */
    int pages(double bits) {
      double halvings = Math.log((double) entriesOfShard / run.count()) / Math.log(2);
      double bytes = (bits + halvings * BITS_PER_HALVING) * run.count() / Byte.SIZE;
      int best = (int) Math.ceil(bytes / PAGE_BYTES);
      return run.filter()
          .map(filter -> filter.pages().count())
          .filter(present -> Math.abs(present - best) <= NEAR_ENOUGH * best)
          .orElse(best);
    }
  }

  private FilterSizes() {}

  /** The pages of each filter, for these shards' runs in so many bytes. */
  static Map<IndexRun, Integer> choose(List<List<IndexRun>> shards, long room) {
    List<Candidate> largestFirst =
        shards.stream()
            .flatMap(runs -> runs.stream().map(run -> new Candidate(run, runs.getLast().endRank())))
            .filter(each -> each.run.file().isPresent())
            .sorted(Comparator.comparingLong(each -> -each.run.bytes()))
            .toList();
    long excess = largestFirst.stream().mapToLong(each -> each.run.bytes()).sum() - room;
    Map<IndexRun, Integer> chosen = new LinkedHashMap<>();
    long saved = 0;
    for (double bits = MOST_BITS; saved < excess && bits > STEP_BITS; bits -= STEP_BITS) {
      chosen.clear();
      saved = 0;
      for (Candidate each : largestFirst) {
        long bytes = (long) each.pages(bits) * PAGE_BYTES;
        if (saved < excess && bytes <= (long) (MOST_SHARE_OF_RUN * (double) each.run.bytes())) {
          chosen.put(each.run, each.pages(bits));
          saved += each.run.bytes() - bytes;
        }
      }
    }
    // Where even the least filters don't fit, nearly all of the index is scanned in any case.
    return saved < excess ? Map.of() : chosen;
  }
}

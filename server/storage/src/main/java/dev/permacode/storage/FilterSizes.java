package dev.permacode.storage;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.RunFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Shares the cache out among index runs that don't all fit, so that a load makes the fewest reads.
 * The cache keeps a run whole, or a filter of it, or nothing. A byte gets a price in reads, each
 * run takes its cheapest choice at that price, and the price rises until the choices fit. The
 * reasons for the figures are in journal/filters.md.
 *
 * @param whole the runs to keep, in the order given
 * @param filterPages the size of each filter
 */
record FilterSizes(List<IndexRun> whole, Map<IndexRun, Integer> filterPages) {

  /** The share of a load's keys that are taken to be somewhere in the shard. They pass a filter. */
  private static final double RETURNING = 0.25;

  private static final double LEAST_BITS = 1.5;
  private static final double MOST_BITS = 14;
  private static final double STEP_BITS = 0.5;

  /** A change reads the whole run, so what the cache has counts as so much cheaper. */
  private static final double DISCOUNT = 0.05;

  /** Prices are searched between two to the minus this, and one. */
  private static final double PRICE_RANGE_BITS = 64;

  private static final int PRICES_TRIED = 32;

  /** The reads are for each key of the run's shard. A whole run has no filter, and costs none. */
  private record Choice(long bytes, double reads, int filterPages, boolean isPresent) {
    double costAt(double price) {
      return (reads + price * (double) bytes) * (isPresent ? 1 - DISCOUNT : 1);
    }
  }

  private record Candidate(IndexRun run, List<Choice> choices) {
    static Candidate of(IndexRun run, long stringsOfShard, boolean onlyFilters) {
      double hits = Math.min(run.shareOfKeys(), RETURNING * run.count() / (double) stringsOfShard);
      List<Choice> choices = new ArrayList<>();
      if (!onlyFilters) {
        choices.add(new Choice(run.bytes(), 0, 0, run.staysInMemory()));
      }
      choices.add(new Choice(0, run.shareOfKeys(), 0, false));
      run.filter().ifPresent(its -> choices.add(filter(run, hits, its.pages().count(), true)));
      for (double bits = LEAST_BITS; bits <= MOST_BITS; bits += STEP_BITS) {
        int pages = (int) Math.ceil(bits * run.count() / Byte.SIZE / PAGE_BYTES);
        choices.add(filter(run, hits, pages, false));
      }
      return new Candidate(run, choices);
    }

    private static Choice filter(IndexRun run, double hits, int pages, boolean isPresent) {
      double passing = (run.shareOfKeys() - hits) * RunFilter.shareThatPasses(run, pages);
      return new Choice((long) pages * PAGE_BYTES, hits + passing, pages, isPresent);
    }

    Choice cheapestAt(double price) {
      Choice best = choices.getFirst();
      for (Choice choice : choices) {
        best = choice.costAt(price) < best.costAt(price) ? choice : best;
      }
      return best;
    }
  }

  /** For these shards' runs, in so many bytes. Runs on the heap take none. */
  static FilterSizes choose(List<List<IndexRun>> shards, long room, boolean onlyFilters) {
    List<IndexRun> stored =
        shards.stream().flatMap(List::stream).filter(run -> run.file().isPresent()).toList();
    if (!onlyFilters && stored.stream().mapToLong(IndexRun::bytes).sum() <= room) {
      return new FilterSizes(stored, Map.of());
    }
    List<Candidate> candidates = new ArrayList<>();
    for (List<IndexRun> runs : shards) {
      runs.stream()
          .filter(run -> run.file().isPresent())
          .forEach(run -> candidates.add(Candidate.of(run, runs.getLast().endRank(), onlyFilters)));
    }
    double price = lowestPriceThatFits(candidates, room);
    FilterSizes chosen = new FilterSizes(new ArrayList<>(), new LinkedHashMap<>());
    for (Candidate each : candidates) {
      Choice choice = each.cheapestAt(price);
      if (choice.filterPages > 0) {
        chosen.filterPages.put(each.run, choice.filterPages);
      } else if (choice.bytes > 0) {
        chosen.whole.add(each.run);
      }
    }
    return chosen;
  }

  private static double lowestPriceThatFits(List<Candidate> candidates, long room) {
    double tooLow = -PRICE_RANGE_BITS;
    double highEnough = 0;
    for (int i = 0; i < PRICES_TRIED; i++) {
      double exponent = (tooLow + highEnough) / 2;
      double price = Math.pow(2, exponent);
      if (candidates.stream().mapToLong(each -> each.cheapestAt(price).bytes).sum() <= room) {
        highEnough = exponent;
      } else {
        tooLow = exponent;
      }
    }
    return Math.pow(2, highEnough);
  }
}

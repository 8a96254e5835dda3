package dev.permacode.storage;

import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.MergeRule;
import dev.permacode.storage.index.Outline.Boundary;
import dev.permacode.storage.index.RunBuilder;
import dev.permacode.storage.index.RunOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's index: runs that cover its first ranks with no gap. The list is replaced whole, so
 * readers need no lock. It may trail a chain, be ahead of it, or be left from a history that was
 * lost, so it counts only as far as the chain's digests vouch for it (R4).
 */
final class ShardIndex {

  /** Runs that are known to have an entry for each of a chain's first {@code covered} strings. */
  record View(Ranks ranks, List<IndexRun> runs, long covered) {
    Boundary end() {
      return endOf(runs);
    }

    /** How many strings with codes up to {@code size} further runs could cover. */
    long unindexed(long size) {
      return Math.max(0, ranks.countThrough(size) - end().rank());
    }
  }

  /** What searches have spent for want of the next run, in strings that could have been indexed. */
  final AtomicLong bareWork = new AtomicLong();

  /** How many keys it has been searched for since its runs were last merged. */
  final AtomicLong searchedKeys = new AtomicLong();

  private volatile List<IndexRun> runs = List.of();
  private volatile @Nullable View lastView;
  private volatile Head indexedThrough;
  private @Nullable Permits building;

  /** What the runs that the upkeep is building will reach. By then the chain may be further on. */
  private @Nullable Goal goal;

  private record Goal(long digest, Head version) {}

  /** Searches leave the runs below this rank to the upkeep, which may be merging them. */
  private long claimed;

  ShardIndex(Head empty) {
    this.indexedThrough = empty;
  }

  List<IndexRun> runs() {
    return runs;
  }

  /** Adds the tables that every probe needs before it can read a page of entries or a string. */
  void wantOutlines(Ranges ranges) {
    runs.forEach(run -> run.wantOutline(ranges));
  }

  /** The newest version that is known to need no more runs. */
  Head indexedThrough() {
    return indexedThrough;
  }

  synchronized void aimAt(Chain chain) {
    goal = new Goal(chain.digest(), chain.through());
  }

  Boundary end() {
    return endOf(runs);
  }

  boolean endsWith(Chain chain) {
    return endOf(runs).digest() == chain.digest();
  }

  private static Boundary endOf(List<IndexRun> runs) {
    return runs.isEmpty()
        ? Boundary.START
        : new Boundary(runs.getLast().endRank(), runs.getLast().digest());
  }

  /** Held by a search that builds runs, so that the others wait and don't do so too. */
  synchronized Permits building(Scheduler scheduler) {
    if (building == null) {
      building = new Permits(scheduler, 1);
    }
    return building;
  }

  @SuppressWarnings("ReferenceEquality") // Both are replaced whole.
  View view(DictionarySpec spec, Chain chain) {
    View known = lastView;
    boolean sameChain = known != null && known.ranks.chain() == chain;
    if (known != null && sameChain && known.runs == runs) {
      return known;
    }
    Ranks ranks = known != null && sameChain ? known.ranks : new Ranks(chain);
    while (true) {
      List<IndexRun> current = runs;
      Boundary shared = lastBoundary(current, ranks.count());
      if (SlabCheck.passesThrough(spec, ranks, shared)) {
        if (endOf(current).rank() >= ranks.count()) {
          indexedThrough = chain.through();
        }
        View view = new View(ranks, current, shared.rank());
        lastView = view;
        return view;
      }
      dropFrom(shared.rank() - 1);
    }
  }

  private static Boundary lastBoundary(List<IndexRun> runs, long upTo) {
    for (IndexRun run : runs) {
      if (run.endRank() > upTo) {
        return run.outline(IndexRun.Copy.FIRST).boundaryUpTo(run, upTo);
      }
    }
    return endOf(runs);
  }

  /**
   * Writes the runs that a view lacks for codes up to {@code size}, from strings that pass their
   * check on the way. The output has yet to finish them.
   */
  static List<IndexRun> build(DictionarySpec spec, View view, long size, RunOutput output) {
    Boundary start = view.end();
    int shard = view.ranks.placeOf(start.rank()).slab().header().shard();
    RunBuilder builder = new RunBuilder(output, shard, start);
    for (long end = view.ranks.countThrough(size); start.rank() < end; ) {
      Ranks.Place place = view.ranks.placeOf(start.rank());
      SlabCheck.index(spec, place, start, builder);
      start = new Boundary(place.end(), place.link().digest());
    }
    return builder.finish();
  }

  /** Takes a run in place of those that it merges, or else at the end, if it fits either way. */
  synchronized void add(IndexRun run) {
    List<IndexRun> changed = new ArrayList<>(runs);
    int from = runs.stream().map(IndexRun::parentDigest).toList().indexOf(run.parentDigest());
    int to = runs.stream().map(IndexRun::digest).toList().indexOf(run.digest());
    if (from >= 0 && to >= from) {
      changed.subList(from, to + 1).clear();
      changed.add(from, run);
      if (to > from) {
        searchedKeys.set(0);
      }
    } else if (endOf(runs).equals(new Boundary(run.firstRank(), run.parentDigest()))) {
      changed.add(run);
      Goal aim = goal;
      if (aim != null && aim.digest == run.digest()) {
        indexedThrough = aim.version;
      }
      bareWork.set(0);
    }
    runs = List.copyOf(changed);
  }

  /** Forgets the run that covers a rank, and those after it. */
  void dropFrom(long rank) {
    dropFrom(run -> run.endRank() > rank);
  }

  synchronized void dropFrom(Predicate<IndexRun> first) {
    runs = runs.stream().takeWhile(first.negate()).toList();
    claimed = Math.min(claimed, endOf(runs).rank());
    lastView = null;
  }

  /** The runs, which no search will now merge. */
  synchronized List<IndexRun> claim() {
    claimed = endOf(runs).rank();
    return runs;
  }

  /** The runs on the heap that a search should merge. */
  synchronized List<IndexRun> dueOnHeap() {
    return MergeRule.choose(
        runs.reversed().stream()
            .takeWhile(run -> run.firstRank() >= claimed && run.file().isEmpty())
            .toList()
            .reversed(),
        Long.MAX_VALUE);
  }
}

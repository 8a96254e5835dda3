package dev.permacode.storage;

import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.DamagedRun;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.LevelOutline;
import dev.permacode.storage.index.MergeRule;
import dev.permacode.storage.index.OldLevel;
import dev.permacode.storage.index.Outline.Boundary;
import dev.permacode.storage.index.RunBuilder;
import dev.permacode.storage.index.RunOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's index. Its {@link IndexParts} are replaced whole, so readers need no lock. It may
 * trail a chain, be ahead of it, or be left from a history that was lost, so it counts only as far
 * as the chain's digests vouch for it (R4).
 */
final class ShardIndex {

  /**
   * Parts that are known to have an entry for each of a chain's first {@code covered} strings.
   *
   * @param endOfGap where the first stranded run starts, if there is one
   */
  record View(Ranks ranks, IndexParts parts, long covered, long endOfGap) {
    View(Ranks ranks, IndexParts parts, long covered) {
      this(ranks, parts, covered, Long.MAX_VALUE);
    }

    Boundary end() {
      return parts.end();
    }

    /** How many strings with codes up to {@code size} the next runs should cover. */
    long unindexed(long size) {
      return Math.max(0, Math.min(endOfGap, ranks.countThrough(size)) - end().rank());
    }
  }

  /** What searches have spent for want of the next run, in strings that could have been indexed. */
  final AtomicLong bareWork = new AtomicLong();

  /** How many keys it has been searched for since its runs were last merged. */
  final AtomicLong searchedKeys = new AtomicLong();

  private volatile IndexParts parts = IndexParts.NONE;

  /**
   * Stored runs that follow a lost one, by rank. They prove nothing until the gap has been built
   * again, and they rejoin the parts.
   */
  private volatile List<IndexRun> stranded = List.of();

  private volatile @Nullable View lastView;
  private volatile Head indexedThrough;
  private @Nullable Permits building;

  /** What the runs that the upkeep is building will reach. By then the chain may be further on. */
  private @Nullable Goal goal;

  private record Goal(long digest, Head version) {}

  /** Searches leave the runs below this rank to the upkeep, which may be merging them. */
  private long claimed;

  /** Where the fold that is under way ends. No merge may join runs across it. */
  private @Nullable Boundary foldEnd;

  ShardIndex(Head empty) {
    this.indexedThrough = empty;
  }

  IndexParts parts() {
    return parts;
  }

  /** The level's slices, and then the young runs. */
  List<IndexRun> runs() {
    return parts.runs();
  }

  List<IndexRun> stranded() {
    return stranded;
  }

  /** Those whose files must stay, all as of one moment. */
  synchronized List<IndexRun> runsToKeep() {
    return Stream.concat(runs().stream(), stranded.stream()).toList();
  }

  private long endOfGap(IndexParts current) {
    for (IndexRun run : stranded) {
      if (run.firstRank() > current.end().rank()) {
        return run.firstRank();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Adds the tables that every probe needs before it can read a page of entries or a string. */
  void wantOutlines(Ranges ranges) {
    wantLevelOutline(ranges);
    parts.young().forEach(run -> run.wantOutline(ranges));
  }

  /** Those of them that no search keeps on the heap: the level's, if there is one. */
  void wantLevelOutline(Ranges ranges) {
    parts.level().ifPresent(level -> level.wantOutlines(ranges));
  }

  /** The newest version that is known to need no more runs. */
  Head indexedThrough() {
    return indexedThrough;
  }

  synchronized void aimAt(Chain chain) {
    goal = new Goal(chain.digest(), chain.through());
  }

  Boundary end() {
    return parts.end();
  }

  boolean endsWith(Chain chain) {
    return end().digest() == chain.digest();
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
    if (known != null && sameChain && known.parts == parts && known.endOfGap == endOfGap(parts)) {
      return known;
    }
    Ranks ranks = known != null && sameChain ? known.ranks : new Ranks(chain);
    while (true) {
      IndexParts current = parts;
      Boundary shared = current.boundaryUpTo(ranks.count());
      if (SlabCheck.passesThrough(spec, ranks, shared)) {
        if (current.end().rank() >= ranks.count()) {
          indexedThrough = chain.through();
        }
        View view =
            new View(ranks, current, current.lacksASlice() ? 0 : shared.rank(), endOfGap(current));
        lastView = view;
        return view;
      }
      dropFrom(shared.rank() - 1);
    }
  }

  /**
   * Writes the runs that a view lacks for codes up to {@code size}, from strings that pass their
   * check on the way. The output has yet to finish them.
   */
  static List<IndexRun> build(DictionarySpec spec, View view, long size, RunOutput output) {
    Boundary start = view.end();
    int shard = view.ranks.placeOf(start.rank()).slab().header().shard();
    RunBuilder builder = new RunBuilder(output, shard, start, view.endOfGap);
    for (long end = start.rank() + view.unindexed(size); start.rank() < end; ) {
      Ranks.Place place = view.ranks.placeOf(start.rank());
      SlabCheck.index(spec, place, start, builder);
      start = new Boundary(place.end(), place.link().digest());
    }
    return builder.finish();
  }

  /**
   * Takes a run in place of a lost slice or of those that it merges, or else at the end, if it fits
   * in any such way.
   */
  synchronized void add(IndexRun run) {
    if (run.isSlice()) {
      parts = new IndexParts(parts.level().map(level -> level.with(List.of(run))), parts.young());
      return;
    }
    List<IndexRun> runs = parts.young();
    List<IndexRun> changed = new ArrayList<>(runs);
    int from = runs.stream().map(IndexRun::parentDigest).toList().indexOf(run.parentDigest());
    int to = runs.stream().map(IndexRun::digest).toList().indexOf(run.digest());
    if (from >= 0 && to >= from) {
      changed.subList(from, to + 1).clear();
      changed.add(from, run);
      if (to > from) {
        searchedKeys.set(0);
      }
    } else if (end().equals(new Boundary(run.firstRank(), run.parentDigest()))) {
      changed.add(run);
      Goal aim = goal;
      if (aim != null && aim.digest == run.digest()) {
        indexedThrough = aim.version;
      }
      bareWork.set(0);
    }
    parts = new IndexParts(parts.level(), List.copyOf(changed));
    rejoin();
  }

  /** Takes back the stranded runs that now follow the parts, and forgets those that they pass. */
  private void rejoin() {
    while (!stranded.isEmpty() && stranded.getFirst().firstRank() <= end().rank()) {
      IndexRun run = stranded.getFirst();
      stranded = stranded.subList(1, stranded.size());
      if (end().equals(new Boundary(run.firstRank(), run.parentDigest()))) {
        parts = parts.followedBy(run);
      }
    }
  }

  /** Takes a run that was found on the disk. They come by rank, and the longest first. */
  synchronized void addFound(IndexRun run) {
    if (run.isSlice() || run.firstRank() <= end().rank()) {
      add(run);
    } else {
      stranded = Stream.concat(stranded.stream(), Stream.of(run)).toList();
    }
  }

  synchronized void forgetStranded() {
    stranded = List.of();
  }

  /** Takes an outline that was found on the disk, the newest first and before any run. */
  synchronized void addFound(LevelOutline outline) {
    if (parts.level().isEmpty()) {
      parts = new IndexParts(Optional.of(new OldLevel(outline)), List.of());
    } else {
      addSpare(outline);
    }
  }

  synchronized void addSpare(LevelOutline outline) {
    parts = new IndexParts(parts.level().map(level -> level.withSpare(outline)), parts.young());
  }

  /** Returns the parts that the next level is to replace. */
  synchronized IndexParts beginFold() {
    foldEnd = end();
    claimed = foldEnd.rank();
    return parts;
  }

  /** False once any of the parts that the fold was to replace have been dropped. */
  synchronized boolean isFoldingTo(Boundary end) {
    return end.equals(foldEnd);
  }

  /** Takes the fold's level, if it is still wanted. */
  synchronized void addFolded(OldLevel level) {
    if (isFoldingTo(level.end())) {
      parts = parts.foldedInto(level);
      lastView = null;
    }
  }

  synchronized void endFold() {
    foldEnd = null;
  }

  /** Forgets the part that covers a rank, and those after it. */
  synchronized void dropFrom(long rank) {
    boolean inLevel = rank < parts.endOfLevel().rank();
    forgetStranded();
    keepOnly(inLevel ? IndexParts.NONE : parts.without(run -> run.endRank() > rank));
  }

  /** Forgets what is damaged, and strands the runs that follow it. */
  synchronized void drop(DamagedRun damage) {
    List<IndexRun> before = Stream.concat(parts.young().stream(), stranded.stream()).toList();
    Optional<OldLevel> level = parts.level().flatMap(it -> it.withoutOutline(damage::concerns));
    keepOnly(
        level.isPresent() == parts.level().isPresent()
            ? new IndexParts(level, parts.young()).without(damage::concerns)
            : IndexParts.NONE);
    stranded =
        before.stream()
            .filter(run -> run.firstRank() > end().rank())
            .filter(run -> run.file().isPresent() && !damage.concerns(run))
            .toList();
  }

  private void keepOnly(IndexParts kept) {
    parts = kept;
    claimed = Math.min(claimed, end().rank());
    if (foldEnd != null && foldEnd.rank() > end().rank()) {
      foldEnd = null;
    }
    lastView = null;
  }

  /** The young runs that may be merged, which no search will now do. */
  synchronized List<IndexRun> claim() {
    claimed = end().rank();
    return parts.youngFrom(foldEnd == null ? 0 : foldEnd.rank());
  }

  /** The runs on the heap that a search should merge. */
  synchronized List<IndexRun> dueOnHeap() {
    return MergeRule.choose(
        parts.young().reversed().stream()
            .takeWhile(run -> run.firstRank() >= claimed && run.file().isEmpty())
            .toList()
            .reversed(),
        Long.MAX_VALUE);
  }
}

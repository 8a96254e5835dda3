package dev.permacode.storage;

import dev.permacode.core.env.Scheduler;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.cache.UnsavedPages;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.RunFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * What a node's cache is best filled with. For the shards that it serves, that is their outlines,
 * then index runs or filters of them, and then their newest strings. The shards that it only holds
 * get what is left.
 */
public final class CachePlan {
  /** The index leaves them this much. Of 3 GB, that is the last week's. */
  private static final int CACHE_PER_NEWEST_STRINGS = 11;

  /** A merged slab may span months, so it is ranked in pieces: up to so many for a shard. */
  private static final int PIECES = 512;

  private static final int LEAST_PIECE_BYTES = 32 << 10;

  /** Its age is the share of its shard's bytes that are newer. */
  private record Piece(Slab slab, long offset, long length, double age) {}

  /** A shard, and its runs when the plan was made. */
  private record Shard(ShardHolding holding, Indexes indexes, List<IndexRun> runs) {}

  private final Cache cache;
  private final boolean onlyFilters;
  private final List<Shard> served = new ArrayList<>();
  private final List<Shard> held = new ArrayList<>();
  private final Map<IndexRun, UnsavedPages> filters = new LinkedHashMap<>();

  public CachePlan(Cache cache) {
    this(cache, false);
  }

  /** See {@link FoldPolicy#onlyFilters}. */
  public CachePlan(Cache cache, boolean onlyFilters) {
    this.onlyFilters = onlyFilters;
    this.cache = cache;
  }

  void add(ShardHolding holding, Indexes itsIndexes, boolean isServed) {
    (isServed ? served : held).add(new Shard(holding, itsIndexes, holding.index.runs()));
  }

  /** Whether the cache has room for every run of the served shards, and so needs no filter. */
  public boolean indexFits() {
    return !onlyFilters
        && runsOf(served).stream().mapToLong(IndexRun::bytes).sum() <= roomForIndex();
  }

  private long roomForIndex() {
    return cache.leastKeptBytes() - roomForNewestStrings();
  }

  private long roomForNewestStrings() {
    return cache.capacity() / CACHE_PER_NEWEST_STRINGS;
  }

  private static List<IndexRun> runsOf(List<Shard> shards) {
    return shards.stream().flatMap(shard -> shard.runs.stream()).toList();
  }

  /**
   * Reads just the tables that say where an entry or a string is. With those, a new string costs a
   * search one read and a returning one two, whatever else is cached. It is for a node's start,
   * since it lets go of all else.
   */
  public void keepOutlines(BooleanSupplier mayGoOn) {
    Ranges ranges = tablesOf(served);
    // A search would read each as it first came to the slab, one at a time.
    served.forEach(shard -> wantContents(slabsOf(shard), ranges));
    cache.keep(List.of(), ranges, mayGoOn);
  }

  /** Has the cache keep as much as fits, and sets pages aside for {@link #buildFilters}. */
  public void keep(BooleanSupplier mayGoOn) {
    Ranges ranges = tablesOf(served);
    // A stand-in would otherwise read them for each key.
    Ranges ofLevels = new Ranges();
    Stream.concat(served.stream(), held.stream())
        .forEach(shard -> shard.holding.index.wantLevelOutline(ofLevels));
    ranges.addAll(ofLevels);
    List<List<IndexRun>> runs = served.stream().map(Shard::runs).toList();
    FilterSizes sizes = FilterSizes.choose(runs, roomForIndex() - ofLevels.bytes(), onlyFilters);
    sizes.filterPages().forEach((run, count) -> filters.put(run, pagesOfFilter(run, count)));
    for (IndexRun run : runsOf(served)) {
      if (run.filter().filter(its -> !its.pages().equals(filters.get(run))).isPresent()) {
        run.setFilter(null);
      }
    }
    // Left from when they were served.
    runsOf(held).forEach(run -> run.setFilter(null));
    addRunsAndStrings(served, sizes.whole(), ranges);
    cache.keep(filters.values(), ranges, mayGoOn);
  }

  private UnsavedPages pagesOfFilter(IndexRun run, int count) {
    return run.filter()
        .map(RunFilter::pages)
        .filter(pages -> pages.count() == count && pages.isWhole())
        .orElseGet(() -> cache.newUnsavedPages(count));
  }

  /**
   * Builds the filters that {@link #keep} has made room for. Each reads its run, and checks it.
   *
   * @param pace hears how many bytes a thread has gone through, and may hold it back or stop it
   */
  public void buildFilters(Scheduler scheduler, int threads, LongConsumer pace) {
    List<Runnable> builds = new ArrayList<>();
    for (Shard shard : served) {
      for (IndexRun run : shard.runs) {
        UnsavedPages pages = filters.get(run);
        if (pages != null && run.filter().isEmpty()) {
          builds.add(() -> shard.indexes.reading(() -> buildIfInUse(shard, run, pages, pace)));
        }
      }
    }
    scheduler.parallel(builds.size(), threads, i -> builds.get(i).run());
  }

  private static void buildIfInUse(
      Shard shard, IndexRun run, UnsavedPages pages, LongConsumer pace) {
    if (shard.holding.index.runs().contains(run)) {
      RunFilter.build(run, pages, pace);
    }
  }

  /** Whether a served shard has an old level. Loads then spend most of their time on the disk. */
  public boolean hasSlices() {
    return runsOf(served).stream().anyMatch(IndexRun::isSlice);
  }

  /** See {@link Cache#tryDisk}. It reads the slices. */
  public boolean tryDisk(BooleanSupplier mayGoOn) {
    Ranges slices = new Ranges();
    runsOf(served).stream().filter(IndexRun::isSlice).forEach(slice -> slice.wantAll(slices));
    return cache.tryDisk(slices, mayGoOn);
  }

  /** Reads the shards that are only held into memory that nothing else wants. */
  public void fillUnused(BooleanSupplier mayGoOn) {
    Ranges ranges = new Ranges();
    held.forEach(shard -> shard.holding.index.wantOutlines(ranges));
    addRunsAndStrings(held, runsOf(held), ranges);
    cache.fillUnused(ranges, mayGoOn);
  }

  private static Ranges tablesOf(List<Shard> shards) {
    Ranges ranges = new Ranges();
    shards.forEach(shard -> shard.holding.index.wantOutlines(ranges));
    return ranges;
  }

  /**
   * Adds the rest of what lookups can read, the most useful first: the runs that are to be whole,
   * the slabs' contents, the newest strings, which return oftenest, and what is left of each.
   */
  private void addRunsAndStrings(List<Shard> shards, List<IndexRun> whole, Ranges ranges) {
    // A key asks a small run as often as a large one.
    Comparator<IndexRun> busiestFirst =
        Comparator.comparingDouble(run -> (double) run.bytes() / run.shareOfKeys());
    whole.stream().sorted(busiestFirst).forEach(run -> run.wantAll(ranges));
    List<Piece> pieces = new ArrayList<>();
    for (Shard shard : shards) {
      List<Slab> slabs = slabsOf(shard);
      wantContents(slabs, ranges);
      cut(slabs, pieces);
    }
    pieces.sort(Comparator.comparingDouble(Piece::age));
    int newest = 0;
    for (long left = roomForNewestStrings(); newest < pieces.size() && left > 0; newest++) {
      left -= pieces.get(newest).length;
    }
    add(pieces.subList(0, newest), ranges);
    Set<IndexRun> added = new HashSet<>(whole);
    runsOf(shards).stream()
        .filter(run -> !added.contains(run))
        .sorted(busiestFirst)
        .forEach(run -> run.wantAll(ranges));
    add(pieces.subList(newest, pieces.size()), ranges);
  }

  private static List<Slab> slabsOf(Shard shard) {
    return shard.holding.chain().links().stream()
        .map(Link::slab)
        .filter(slab -> !slab.isDamaged())
        .toList();
  }

  private static void wantContents(List<Slab> slabs, Ranges ranges) {
    for (Slab slab : slabs) {
      SlabHeader header = slab.header();
      slab.want(ranges, header.contentsOffset(), header.length() - header.contentsOffset());
    }
  }

  private static void add(List<Piece> pieces, Ranges ranges) {
    pieces.forEach(piece -> piece.slab.want(ranges, piece.offset, piece.length));
  }

  private static void cut(List<Slab> slabs, List<Piece> into) {
    long total = slabs.stream().mapToLong(slab -> slab.header().contentsOffset()).sum();
    long newer = 0;
    for (Slab slab : slabs.reversed()) {
      for (long end = slab.header().contentsOffset(), length; end > 0; end -= length) {
        length = Math.min(end, Math.max(LEAST_PIECE_BYTES, total / PIECES));
        into.add(new Piece(slab, end - length, length, (double) newer / (double) total));
        newer += length;
      }
    }
  }
}

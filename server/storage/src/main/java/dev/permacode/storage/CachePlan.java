package dev.permacode.storage;

import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.cache.UnsavedPages;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.RunFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** What a cache is best filled with, for lookups in some shards. */
public final class CachePlan {
  /** The index leaves them this much. Of 3 GB, that is the last week's. */
  private static final int CACHE_PER_NEWEST_STRINGS = 11;

  /** A merged slab may span months, so it is ranked in pieces: up to so many for a shard. */
  private static final int PIECES = 512;

  private static final int LEAST_PIECE_BYTES = 32 << 10;

  /** Its age is the share of its shard's bytes that are newer. */
  private record Piece(Slab slab, long offset, long length, double age) {}

  private final Map<ShardHolding, Indexes> shards = new LinkedHashMap<>();

  void add(ShardHolding shard, Indexes itsIndexes) {
    shards.put(shard, itsIndexes);
  }

  /** Has the cache keep as much as fits, with filters for the runs that don't. */
  public void keep(Cache cache, BooleanSupplier mayGoOn) {
    List<List<IndexRun>> runs = shards.keySet().stream().map(shard -> shard.index.runs()).toList();
    long room = cache.leastKeptBytes() - cache.capacity() / CACHE_PER_NEWEST_STRINGS;
    Map<IndexRun, UnsavedPages> filters = new LinkedHashMap<>();
    FilterSizes.choose(runs, room)
        .forEach((run, pages) -> filters.put(run, pagesOfFilter(run, pages, cache)));
    for (IndexRun run : runs.stream().flatMap(List::stream).toList()) {
      if (run.filter().filter(its -> !its.pages().equals(filters.get(run))).isPresent()) {
        run.setFilter(null);
      }
    }
    cache.keep(filters.values(), ranges(filters.keySet()), mayGoOn);
    shards.forEach(
        (shard, indexes) -> indexes.reading(() -> buildFilters(shard, filters, mayGoOn)));
  }

  private static UnsavedPages pagesOfFilter(IndexRun run, int count, Cache cache) {
    return run.filter()
        .map(RunFilter::pages)
        .filter(pages -> pages.count() == count && pages.isWhole())
        .orElseGet(() -> cache.newUnsavedPages(count));
  }

  private static void buildFilters(
      ShardHolding shard, Map<IndexRun, UnsavedPages> filters, BooleanSupplier mayGoOn) {
    for (IndexRun run : shard.index.runs()) {
      UnsavedPages pages = filters.get(run);
      if (pages != null && run.filter().isEmpty()) {
        RunFilter.build(run, pages, mayGoOn);
      }
    }
  }

  /** See {@link Cache#fillUnused}. */
  public void fillUnused(Cache cache, BooleanSupplier mayGoOn) {
    // Left from when they were served.
    shards.keySet().forEach(shard -> shard.index.runs().forEach(run -> run.setFilter(null)));
    cache.fillUnused(ranges(Set.of()), mayGoOn);
  }

  /**
   * All that lookups can read, but for the filtered runs. The index and the slabs' contents come
   * first, and then the newer strings, which return oftenest.
   */
  private Ranges ranges(Set<IndexRun> filtered) {
    Ranges ranges = new Ranges();
    filtered.forEach(run -> run.wantOutline(ranges));
    // Each key asks every run, so the largest have the fewest questions for each page.
    shards.keySet().stream()
        .flatMap(shard -> shard.index.runs().stream())
        .filter(run -> !filtered.contains(run))
        .sorted(Comparator.comparingLong(IndexRun::bytes))
        .forEach(run -> run.wantAll(ranges));
    List<Piece> pieces = new ArrayList<>();
    for (ShardHolding shard : shards.keySet()) {
      List<Slab> slabs =
          shard.chain().links().stream().map(Link::slab).filter(it -> !it.isDamaged()).toList();
      for (Slab slab : slabs) {
        SlabHeader header = slab.header();
        slab.want(ranges, header.contentsOffset(), header.length() - header.contentsOffset());
      }
      cut(slabs, pieces);
    }
    pieces.sort(Comparator.comparingDouble(Piece::age));
    pieces.forEach(piece -> piece.slab.want(ranges, piece.offset, piece.length));
    return ranges;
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

package dev.permacode.storage;

import dev.permacode.storage.cache.Ranges;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The order in which a cache is best filled. */
public final class WarmingOrder {
  private WarmingOrder() {}

  /**
   * All that lookups in these shards can read. The index and the slabs' contents come first, and
   * then the newer strings, which return oftenest.
   */
  public static Ranges of(Collection<ShardHolding> shards) {
    Ranges ranges = new Ranges();
    shards.forEach(shard -> shard.index.runs().forEach(run -> run.wantAll(ranges)));
    List<Slab> slabs =
        shards.stream()
            .flatMap(shard -> shard.chain().links().stream())
            .map(Link::slab)
            .filter(slab -> !slab.isDamaged())
            .sorted(Comparator.comparingLong((Slab slab) -> slab.file().modified()).reversed())
            .toList();
    for (Slab slab : slabs) {
      SlabHeader header = slab.header();
      slab.want(ranges, header.contentsOffset(), header.length() - header.contentsOffset());
    }
    slabs.forEach(slab -> slab.want(ranges, 0, slab.header().length()));
    return ranges;
  }
}

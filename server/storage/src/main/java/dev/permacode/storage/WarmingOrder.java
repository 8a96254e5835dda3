package dev.permacode.storage;

import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.Run;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The order in which a cache is best filled. */
final class WarmingOrder {
  /** A merged slab may span months, so it is ranked in pieces: up to so many for a shard. */
  private static final int PIECES = 512;

  private static final int LEAST_PIECE_BYTES = 32 << 10;

  /** Its age is the share of its shard's bytes that are newer. */
  private record Piece(Slab slab, long offset, long length, double age) {}

  private WarmingOrder() {}

  /**
   * All that lookups in these shards can read. The index and the slabs' contents come first, and
   * then the newer strings, which return oftenest.
   */
  static Ranges of(Collection<ShardHolding> shards) {
    Ranges ranges = new Ranges();
    // Each key asks every run, so the largest have the fewest questions for each page.
    shards.stream()
        .flatMap(shard -> shard.index.runs().stream())
        .sorted(Comparator.comparingLong(Run::bytes))
        .forEach(run -> run.wantAll(ranges));
    List<Piece> pieces = new ArrayList<>();
    for (ShardHolding shard : shards) {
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

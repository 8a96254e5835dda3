package dev.permacode.storage;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import java.util.List;

/** Checks a chain's slabs, its index, and that each of its strings encodes to its own code. */
final class ChainCheck {

  private final Finder finder;
  private final Ranks ranks;
  private final int shard;
  private final long size;
  private long misencodedRank = -1;

  private ChainCheck(PackHoldings holdings, Ranks ranks, int shard, long size) {
    this.finder = holdings.newFinder().inBackground();
    this.ranks = ranks;
    this.shard = shard;
    this.size = size;
  }

  /** See {@link Checks#verify}. */
  static long verify(PackHoldings holdings, Chain chain, long size) {
    DictionarySpec spec = holdings.spec();
    for (Link link : chain.between(0, size)) {
      link.slab().forgetPages();
      SlabCheck.check(spec, link);
    }
    Ranks ranks = new Ranks(chain);
    long count = ranks.countThrough(size);
    if (count == 0) {
      return 0;
    }
    ShardHolding holding = holdings.shard(chain.links().getFirst().slab().header().shard());
    // A run that fails is built again, so it is no damage to report.
    Indexes indexes = holdings.indexes();
    indexes.reading(() -> indexes.viewFor(holding, chain, size, Integer.MAX_VALUE).parts().check());
    ChainCheck check = new ChainCheck(holdings, ranks, holding.shard(), size);
    // Each segment asks all over the index.
    Ranges index = new Ranges();
    holding.index.wantOutlines(index);
    holding.index.runs().forEach(run -> run.wantAll(index));
    holdings
        .cache()
        .keepDuring(index, () -> ranks.scan(spec.hash(), 0, count, Priority.UPKEEP, check::encode));
    long wrong = check.misencodedRank;
    if (wrong >= 0) {
      holding.index.dropFrom(0);
      throw ranks
          .placeOf(wrong)
          .slab()
          .markMisleading("has a string that doesn't encode to its code " + ranks.codeOf(wrong));
    }
    return count;
  }

  private void encode(Strings strings, long[] hashes, int from, int to, long firstRank) {
    Finder.Part part = new Finder.Part(shard, ranks.chain(), from, to);
    long[] codes = finder.find(List.of(part), size, OpenBlock.of(strings), hashes);
    for (int i = from; i < to; i++) {
      long rank = firstRank + i - from;
      if (codes[i] != strings.label(i).codeAt(ranks.codeOf(rank))) {
        misencodedRank = rank;
      }
    }
  }
}

package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import java.lang.System.Logger.Level;
import java.util.List;

/**
 * Looks again for strings that a {@link ChainReader} missed in one shard, since a bit can flip in a
 * search (R4). It has a loop of its own, and its own copies of pages and of slabs' contents, and it
 * uses only indexes that have passed a {@link SlabCheck}. Callers hash the strings afresh.
 */
final class SecondSearch {
  private static final System.Logger LOG = System.getLogger(SecondSearch.class.getName());

  private final DictionarySpec spec;
  private final ShardHolding holding;
  private final List<Link> links;
  private final long size;

  /** Among the chain's strings with codes up to {@code size}. */
  SecondSearch(DictionarySpec spec, ShardHolding holding, Chain chain, long size) {
    if (chain.through().size() < size) {
      throw PermacodeException.unavailable("Shard " + holding.shard() + " is still catching up.");
    }
    if (!chain.isIntact()) {
      throw doubt(spec, holding, "The list of slabs of shard %d of '%s' has changed in memory.");
    }
    this.spec = spec;
    this.holding = holding;
    this.links = chain.between(0, size);
    this.size = size;
  }

  long size() {
    return size;
  }

  /** How many strings it searches among, which every whole replica can work out too. */
  long count() {
    return Link.countThrough(links, size);
  }

  /** Throws if one of the strings {@code from} to {@code to} is there, and doubts the shard. */
  void confirmMisses(Strings strings, long[] hashes, int from, int to) {
    if (links.isEmpty()) {
      return;
    }
    links.forEach(link -> SlabCheck.require(spec, link));
    SlabReader reader = new SlabReader(links.getFirst().slab(), Slab::openAgain);
    for (Link link : links) {
      boolean found;
      try {
        found = holdsAny(link, reader.moveTo(link.slab()), strings, hashes, from, to);
      } catch (IndexOutOfBoundsException e) {
        throw link.slab().markChanged();
      }
      if (found) {
        throw doubt(spec, holding, "Two searches of shard %d of '%s' disagree.");
      }
    }
  }

  private static PermacodeException doubt(DictionarySpec spec, ShardHolding holding, String form) {
    holding.doubt();
    String fault = form.formatted(holding.shard(), spec.name()) + " Test this machine's memory.";
    LOG.log(Level.WARNING, fault);
    return PermacodeException.damaged(fault);
  }

  private boolean holdsAny(
      Link link, SlabReader slab, Strings strings, long[] hashes, int from, int to) {
    int shards = spec.shards();
    IndexBlock block = slab.contents().index().getFirst();
    for (int i = from; i < to; i++) {
      long fingerprint = KeyedHash.placeInRange(hashes[i], shards);
      // Strings mostly come in order, and one that falls inside a block can be in no other.
      if (fingerprint <= block.first() || fingerprint >= block.last()) {
        List<IndexBlock> index = slab.contents().index();
        block = index.get(Math.min(slab.seek(fingerprint), index.size() - 1));
      } else if (slab.passFilter(block, fingerprint) == 0) {
        continue;
      }
      int ordinal = slab.find(strings, i, fingerprint);
      long code = ordinal == SlabReader.ABSENT ? Codes.NONE : link.codeOf(ordinal);
      if (code != Codes.NONE && code <= size) {
        return true;
      }
    }
    return false;
  }
}

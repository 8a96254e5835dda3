package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.List;

/** Reads committed strings for a repair from whatever slabs a node has, complete or not (R9). */
final class Salvage {
  private final List<Link> links;
  private final ChainReader reader;
  private final Strings strings = new Strings();
  private int lastUsed;

  private Salvage(List<Link> links) {
    this.links = links;
    this.reader = new ChainReader(false);
  }

  /** See {@link Holdings#salvage}. */
  static Strings read(PackHoldings holdings, int shard, long[] firstCodes, int[] counts) {
    List<Link> links = holdings.find(shard).map(ShardHolding::committed).orElse(List.of());
    return new Salvage(links).read(firstCodes, counts);
  }

  /**
   * The same from slabs that end in a lost version. They start with surviving ones, and nothing
   * here tells where those end, so this is a last resort, and reads only the first range.
   */
  static Strings readUnconfirmed(
      PackHoldings holdings, int shard, long[] firstCodes, int[] counts) {
    return new Salvage(holdings.unconfirmedOf(shard))
        .read(Arrays.copyOf(firstCodes, Math.min(1, counts.length)), counts);
  }

  private Strings read(long[] firstCodes, int[] counts) {
    for (int range = 0; range < firstCodes.length; range++) {
      readAhead(firstCodes[range], counts[range]);
      for (int i = 0; i < counts[range]; i++) {
        if (PackedBlock.isFull(strings) || !add(firstCodes[range] + i)) {
          return strings;
        }
      }
    }
    return strings;
  }

  /** Asks for the blocks that hold the range's first strings, which are as many as fit a reply. */
  private void readAhead(long firstCode, int count) {
    for (Link link : links) {
      try {
        int ordinal = link.ordinalOf(firstCode);
        if (ordinal >= 0) {
          link.slab().readBlocksAhead(ordinal, Math.min(count, PackedBlock.MAX_COUNT));
        }
      } catch (PermacodeException unreadable) {
        // Another link may hold them.
      }
    }
  }

  private boolean add(long code) {
    for (int tried = 0; tried < links.size(); tried++) {
      if (addFrom(links.get(lastUsed), code)) {
        return true;
      }
      lastUsed = (lastUsed + 1) % links.size();
    }
    return false;
  }

  private boolean addFrom(Link link, long code) {
    try {
      return !link.slab().hasWrongStrings() && reader.decode(link, code, strings);
    } catch (PermacodeException unreadable) {
      return false;
    }
  }
}

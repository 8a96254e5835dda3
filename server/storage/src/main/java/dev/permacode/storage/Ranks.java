package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads a chain by <em>rank</em>: the number of the shard's committed strings that have a lower
 * code. A string has the same rank on every replica, whatever was merged, dropped or repaired.
 */
final class Ranks {
  /** Takes the strings {@code from} to {@code to}, whose ranks count up from the one given. */
  interface Visitor {
    void visit(Strings strings, long[] hashes, int from, int to, long firstRank);
  }

  private final Chain chain;
  private final List<Link> links;

  /** The rank of each link's first string, and then the chain's count. */
  private final long[] starts;

  /** The highest code of each link's last version. */
  private final long[] sizes;

  /** One link, whose strings have the ranks {@code start} to {@code end}. */
  record Place(Ranks ranks, Link link, long start, long end, boolean hasDrops) {
    Slab slab() {
      return link.slab();
    }

    boolean has(Ranks of, long rank) {
      return of.equals(ranks) && rank >= start && rank < end;
    }

    int ordinalOf(long rank) {
      return hasDrops ? link.ordinalAt((int) (rank - start)) : (int) (rank - start);
    }

    long endOfSegment(long rank) {
      return start + link.endOfSegment((int) (rank - start));
    }
  }

  Ranks(Chain chain) {
    this.chain = chain;
    this.links = new ArrayList<>(chain.links());
    this.sizes = links.stream().mapToLong(link -> link.last().size()).toArray();
    this.starts = new long[links.size() + 1];
    for (int i = 0; i < links.size(); i++) {
      starts[i + 1] = starts[i] + links.get(i).countThrough(Long.MAX_VALUE);
    }
  }

  Chain chain() {
    return chain;
  }

  long count() {
    return starts[links.size()];
  }

  /** How many strings have a code up to {@code size}. */
  long countThrough(long size) {
    int whole = Math.abs(Arrays.binarySearch(sizes, size) + 1);
    return starts[whole] + (whole < links.size() ? links.get(whole).countThrough(size) : 0);
  }

  Place placeOf(long rank) {
    int number = linkOf(rank);
    Link link = links.get(number);
    long count = starts[number + 1] - starts[number];
    return new Place(
        this, link, starts[number], starts[number + 1], count != link.slab().header().count());
  }

  /** A bound on the segments that the ranks {@code from} to {@code to} are in, with no read. */
  long mostSegmentsIn(long from, long to) {
    long segments = 0;
    for (int i = linkOf(from); starts[i] < to; i++) {
      Link link = links.get(i);
      long before = i == 0 ? 0 : links.get(i - 1).last().version();
      segments += link.adopted() != null ? 1 : link.last().version() - before;
    }
    return Math.min(segments, to - from);
  }

  long codeOf(long rank) {
    int link = linkOf(rank);
    return links.get(link).codeAt((int) (rank - starts[link]));
  }

  /** Shows the strings of the ranks {@code from} to {@code to} in order, a block at a time. */
  void scan(KeyedHash hash, long from, long to, Visitor visitor) {
    scan(hash, from, to, Priority.LOAD, visitor);
  }

  void scan(KeyedHash hash, long from, long to, Priority priority, Visitor visitor) {
    for (long rank = from, end; rank < to; rank = end) {
      int link = linkOf(rank);
      end = Math.min(to, starts[link + 1]);
      int last = ordinalOf(link, end - 1);
      SlabScan.range(
          links.get(link).slab(),
          hash,
          ordinalOf(link, rank),
          last + 1,
          priority,
          ranking(link, visitor));
    }
  }

  /** For a scan of the chain's link of this number: passes on the strings that were not dropped. */
  private SlabScan.Visitor ranking(int number, Visitor visitor) {
    Link link = links.get(number);
    if (link.count() == link.slab().header().count()) {
      return (strings, hashes, from, to, first) ->
          visitor.visit(strings, hashes, from, to, starts[number] + first + from);
    }
    return (strings, hashes, from, to, first) -> {
      Strings kept = new Strings(0, 0);
      long[] keptHashes = new long[to - from];
      long lastCode = Codes.NONE;
      for (int i = from; i < to; i++) {
        long code = link.codeOf(first + i);
        if (code != Codes.NONE) {
          lastCode = code;
          keptHashes[kept.count()] = hashes[i];
          kept.add(strings, i);
        }
      }
      if (kept.count() > 0) {
        long lastRank = starts[number] + lastCode - link.codeAt(0);
        visitor.visit(kept, keptHashes, 0, kept.count(), lastRank + 1 - kept.count());
      }
    };
  }

  /** No link is empty. */
  private int linkOf(long rank) {
    return Spans.floor(Arrays.binarySearch(starts, rank));
  }

  private int ordinalOf(int link, long rank) {
    return links.get(link).ordinalAt((int) (rank - starts[link]));
  }
}

package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Reads committed strings for a repair from whatever slabs a node has, complete or not (R9). A
 * large block goes as it is stored. Only a slab with damage or drops is read a string at a time.
 */
final class Salvage {
  private final List<Link> links;
  private final KeyedHash hash;
  private final Erased erased;
  private final int shard;
  private final long[] firstCodes;
  private final int[] counts;

  /** How many of the wanted strings come before each range, and then in all. */
  private final long[] starts;

  private final ChainReader reader = new ChainReader(false);
  private final Strings strings = new Strings();
  private int lastUsed;

  private Salvage(
      PackHoldings holdings, List<Link> links, int shard, long[] firstCodes, int[] counts) {
    this.links = links;
    this.hash = holdings.spec().hash();
    this.erased = holdings.erased();
    this.shard = shard;
    this.firstCodes = firstCodes;
    this.counts = counts;
    int ranges =
        (int) Arrays.stream(counts, 0, firstCodes.length).takeWhile(count -> count > 0).count();
    this.starts = new long[ranges + 1];
    for (int range = 0; range < ranges; range++) {
      starts[range + 1] = starts[range] + counts[range];
    }
  }

  /** See {@link Holdings#salvage}. */
  static byte[] read(PackHoldings holdings, int shard, long[] firstCodes, int[] counts) {
    List<Link> links = holdings.find(shard).map(ShardHolding::committed).orElse(List.of());
    return new Salvage(holdings, links, shard, firstCodes, counts).read();
  }

  /**
   * The same from slabs that end in a lost version. They start with surviving ones, and nothing
   * here tells where those end, so this is a last resort, and reads only the first range.
   */
  static byte[] readUnconfirmed(PackHoldings holdings, int shard, long[] firstCodes, int[] counts) {
    long[] first = Arrays.copyOf(firstCodes, Math.min(1, counts.length));
    return new Salvage(holdings, holdings.unconfirmedOf(shard), shard, first, counts).read();
  }

  /** A stored block, whose strings {@code from} to {@code to} are the next that are wanted. */
  private record Stored(byte[] block, int from, int to) {}

  private byte[] read() {
    while (left() > 0 && !PackedBlock.isFull(strings)) {
      long code = wanted(0);
      Stored next =
          links.stream().flatMap(link -> blockAt(link, code).stream()).findFirst().orElse(null);
      if (next != null && goesAsItIs(next)) {
        if (strings.count() == 0) {
          return next.block;
        }
        break;
      } else if (next != null) {
        Strings all = PackedBlock.unpack(next.block);
        for (int i = next.from; i < next.to && !PackedBlock.isFull(strings); i++) {
          strings.add(all, i);
        }
      } else if (!addOneByOne(code)) {
        break;
      }
    }
    return Packer.pack(oneBlockOf(erased.applyTo(strings, hash, shard, firstCodes, counts)));
  }

  /** A tombstone may be longer than its string. */
  private Strings oneBlockOf(Strings hidden) {
    if (erased.isEmpty() || !PackedBlock.isFull(hidden)) {
      return hidden;
    }
    Strings fitting = new Strings();
    while (!PackedBlock.isFull(fitting) && fitting.count() < hidden.count()) {
      fitting.add(hidden, fitting.count());
    }
    return fitting;
  }

  private long left() {
    return starts[starts.length - 1] - strings.count();
  }

  private int rangeOf(long index) {
    return Spans.floor(Arrays.binarySearch(starts, index));
  }

  /** The code that is wanted so many after the next. */
  private long wanted(int ahead) {
    long index = (long) strings.count() + ahead;
    return firstCodes[rangeOf(index)] + index - starts[rangeOf(index)];
  }

  private Optional<Stored> blockAt(Link link, long code) {
    try {
      Slab slab = link.slab();
      int ordinal =
          (link.last().size() < code || slab.isDamaged() || link.count() < slab.header().count())
              ? -1
              : link.ordinalOf(code);
      if (ordinal < 0) {
        return Optional.empty();
      }
      SlabReader stored = new SlabReader(slab);
      int[] firsts = stored.contents().blockOrdinals();
      int number = Spans.floor(Arrays.binarySearch(firsts, ordinal));
      byte[] block = stored.block(number, Priority.REPAIR);
      int from = ordinal - firsts[number];
      int count = (int) Math.min(left(), PackedBlock.countOf(block) - from);
      return (count > 0 && link.codeOf(ordinal + count - 1) == wanted(count - 1))
          ? Optional.of(new Stored(block, from, from + count))
          : Optional.empty();
    } catch (PermacodeException | Numbering.Changed unreadable) {
      return Optional.empty();
    }
  }

  private boolean goesAsItIs(Stored next) {
    return next.from == 0
        && next.to >= SlabWriter.MIN_COPIED_BLOCK
        && next.to == PackedBlock.countOf(next.block)
        && erased.digest(shard, wanted(0) - 1, wanted(next.to - 1)) == 0;
  }

  /** Reads on to the end of the code's range. Returns false at a string that it can't. */
  private boolean addOneByOne(long firstCode) {
    int count = (int) (starts[rangeOf(strings.count()) + 1] - strings.count());
    readAhead(firstCode, count);
    for (int i = 0; i < count && !PackedBlock.isFull(strings); i++) {
      if (!add(firstCode + i)) {
        return false;
      }
    }
    return true;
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

package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.index.HeldPages;
import dev.permacode.storage.index.IndexRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Every search that a request makes, in one dictionary's shards. Reusable; not thread-safe. */
public final class Finder {

  /** The reads for so many keys are planned together. */
  private static final int BATCH_FROM_DISK = 1 << 16;

  /** So many keys stay in the processor's cache from run to run. */
  private static final int BATCH_IN_MEMORY = 8192;

  /** Fewer keys would leave the disk's queue half empty. */
  private static final int LEAST_IN_A_TURN = 256;

  private final PackHoldings holdings;
  private final Indexes indexes;
  private final KeyedHash secondHash;
  private final HeldPages held;
  private final Lookup first;
  private @Nullable Lookup second;

  private final int batch;
  private long[] roomForTerms = {};
  private int[] roomForMisses = {};

  /** The strings {@code from} to {@code to}, which are all of this shard. */
  public record Part(int shard, Chain chain, int from, int to) {
    /** One of so many equal shares of it. */
    private Part share(long number, int shares) {
      int start = from + (int) (number * (to - from) / shares);
      return new Part(shard, chain, start, from + (int) ((number + 1) * (to - from) / shares));
    }
  }

  /**
   * What a second search went through: the shard's strings with codes up to {@code size}, of which
   * it counted {@code count} (R6).
   */
  public record Checked(long size, long count) {
    /** Each by itself, so that a flipped bit leaves two numbers that don't agree. */
    public Checked least(Checked other) {
      return new Checked(Math.min(size, other.size), Math.min(count, other.count));
    }
  }

  /** Strings that {@code hash} gave these hashes, and the indexes of those that were not found. */
  record Misses(KeyedHash hash, OpenBlock strings, long[] hashes, int[] keys) {}

  /** The outcome of both searches in one shard. A <em>miss</em> is a string with no code. */
  public static final class Found {
    /** For each string, or {@link Codes#NONE}. */
    public final long[] codes;

    /** The misses' indexes among the strings come first, in order. */
    public final int[] misses;

    public final int missCount;
    public final Checked checked;

    /** For each string that the second search found absent, its digest term. */
    private final long[] terms;

    private Found(long[] codes, long[] terms, int[] misses, Checked checked) {
      this.codes = codes;
      this.terms = terms;
      this.checked = checked;
      this.misses = misses;
      this.missCount = listMisses(codes, 0, codes.length, misses);
    }

    /** The outcome for just these of the strings, in this order. */
    public Found select(int[] indexes) {
      return new Found(
          select(codes, indexes), select(terms, indexes), new int[indexes.length], checked);
    }

    private static long[] select(long[] all, int[] indexes) {
      long[] chosen = new long[indexes.length];
      Arrays.setAll(chosen, i -> all[indexes[i]]);
      return chosen;
    }

    /**
     * The segment digest of the misses {@code from} to {@code to}. It fits only the very strings
     * that were searched for twice, so it guards their way into a segment (R4).
     */
    public long digestOfMisses(int from, int to) {
      long digest = 0;
      int falls = 0;
      for (int i = from, previous = from == 0 ? -1 : misses[from - 1]; i < to; i++) {
        int key = misses[i];
        digest += terms[key];
        falls |= key - previous - 1;
        previous = key;
      }
      // One miss in place of another has a good term.
      if (falls < 0) {
        throw PermacodeException.damaged(
            "A load's strings changed in memory. Test this machine's memory.");
      }
      return digest;
    }
  }

  Finder(PackHoldings holdings, KeyedHash hash, KeyedHash secondHash) {
    this.holdings = holdings;
    this.indexes = holdings.indexes();
    this.secondHash = secondHash;
    this.held = new HeldPages(indexes.hasOutgrownCache() ? holdings.cache().bytesForASearch() : 0);
    this.first = new Lookup(holdings, hash, IndexRun.Copy.FIRST, held);
    this.batch = indexes.hasOutgrownCache() ? BATCH_FROM_DISK : BATCH_IN_MEMORY;
  }

  /**
   * Looks for strings of one shard among the codes up to {@code size}, and again for those that it
   * doesn't find (R4). They may come in any order, but segment order is the fastest. The outcome
   * lasts until the next call.
   */
  public Found findNew(int shard, Chain chain, long size, OpenBlock strings, long[] hashes) {
    // Taken first, so that it is closed if the search proves wrong.
    RecentStrings.Search recent = holdings.recent().searchFor(secondHash, strings, hashes);
    Part all = new Part(shard, chain, 0, hashes.length);
    Found found = indexes.reading(() -> searchTwice(all, size, strings, hashes, recent));
    recent.add(shard, chain, found.codes);
    return found;
  }

  /** The two searches take turns, so that the second reads nothing from the disk again. */
  private Found searchTwice(
      Part all, long size, OpenBlock strings, long[] hashes, FirstSearch.Known known) {
    makeRoomFor(hashes.length);
    ShardHolding holding = holdings.shard(all.shard);
    FirstSearch search = new FirstSearch(first, size, strings, hashes, known);
    Misses misses = new Misses(secondHash, strings, hashes, roomForMisses);
    Checked checked = new Checked(size, Long.MAX_VALUE);
    int inTurn = keysInATurn(holding.index.parts());
    int turns = Math.max(1, Math.ceilDiv(hashes.length, inTurn));
    for (int turn = 0; turn < turns; turn++) {
      Part part = all.share(turn, turns);
      held.clear();
      searchInBatches(search, List.of(part), size);
      SecondSearch again = new SecondSearch(holdings.spec(), holding, all.chain, size);
      int missCount = listMisses(search.codes(), part.from, part.to, misses.keys);
      // Before the search: a key that changes in the list after this has no term, or the wrong one.
      noteTerms(misses, missCount);
      confirm(again, new Part(all.shard, all.chain, 0, missCount), size, misses);
      checked = checked.least(new Checked(size, again.count()));
    }
    return new Found(search.codes(), roomForTerms, roomForMisses, checked);
  }

  /**
   * As many as the held pages have room for. With no level a key asks too many runs for that, and
   * short turns would cut up the passes through them.
   */
  private int keysInATurn(IndexParts index) {
    if (index.level().isEmpty() || index.lacksASlice()) {
      return Integer.MAX_VALUE;
    }
    long pagesOfAKey = 1 + index.young().stream().filter(run -> !run.staysInMemory()).count();
    int pages = HeldPages.pagesIn(holdings.cache().bytesForASearch());
    return (int) Math.max(LEAST_IN_A_TURN, pages / pagesOfAKey);
  }

  /** From now on, {@link #find} gives way to other work at the disk. */
  Finder inBackground() {
    first.priority = Priority.UPKEEP;
    return this;
  }

  private void makeRoomFor(int keys) {
    if (roomForTerms.length < keys) {
      roomForTerms = new long[keys + keys / 8];
      roomForMisses = new int[roomForTerms.length];
    }
    Arrays.fill(roomForTerms, 0, keys, 0);
  }

  /** Lists those of the keys {@code from} to {@code to} that have no code, and counts them. */
  private static int listMisses(long[] codes, int from, int to, int[] into) {
    int count = 0;
    for (int i = from; i < to; i++) {
      into[count] = i;
      count += (int) ((codes[i] - 1) >>> 63);
    }
    return count;
  }

  private void noteTerms(Misses misses, int count) {
    for (int i = 0; i < count; i++) {
      int key = misses.keys[i];
      roomForTerms[key] = misses.strings.digestTerm(secondHash, key, misses.hashes[key]);
    }
  }

  /**
   * The codes alone, for many shards at once, so that their waits overlap. A hit is its own proof.
   * A miss counts only once {@link #confirmMisses} has looked again.
   */
  public long[] find(List<Part> parts, long size, OpenBlock strings, long[] hashes) {
    return find(parts, size, strings, hashes, _ -> false);
  }

  /** The same for a read, which may well ask about strings that other reads have. */
  public long[] findForRead(List<Part> parts, long size, OpenBlock strings, long[] hashes) {
    return holdings
        .recent()
        .popular
        .find(
            parts,
            size,
            strings,
            hashes,
            (left, known) -> find(left, size, strings, hashes, known));
  }

  private long[] find(
      List<Part> parts, long size, OpenBlock strings, long[] hashes, FirstSearch.Known known) {
    held.clear();
    return indexes.reading(
        () -> {
          FirstSearch search = new FirstSearch(first, size, strings, hashes, known);
          searchInBatches(search, parts, size);
          return search.codes();
        });
  }

  private void searchInBatches(FirstSearch search, List<Part> parts, long size) {
    List<FirstSearch.Part> together = new ArrayList<>();
    int room = batch;
    for (Part part : parts) {
      ShardIndex.View view = viewOf(part, size);

      for (int from = part.from, step; from < part.to; from += step) {
        step = Math.min(room, part.to - from);
        together.add(new FirstSearch.Part(view, from, from + step));
        room -= step;
        if (room == 0) {
          search.search(together);
          together.clear();
          room = batch;
        }
      }
    }
    search.search(together);
  }

  /** Throws if one of the strings is there after all. They must have been hashed afresh. */
  public void confirmMisses(List<Part> parts, long size, OpenBlock strings, long[] hashes) {
    Misses misses =
        new Misses(secondHash, strings, hashes, IntStream.range(0, hashes.length).toArray());
    for (Part part : parts) {
      ShardHolding holding = holdings.shard(part.shard);
      confirm(new SecondSearch(holdings.spec(), holding, part.chain, size), part, size, misses);
    }
  }

  /** The part is of the misses' keys. */
  private void confirm(SecondSearch search, Part part, long size, Misses misses) {
    if (second == null) {
      second = new Lookup(holdings, secondHash, IndexRun.Copy.SECOND, held);
    }
    Lookup lookup = second;
    indexes.reading(
        () -> {
          ShardIndex.View view = viewOf(part, size);
          for (int from = part.from, step; from < part.to; from += step) {
            step = Math.min(batch, part.to - from);
            search.confirmMisses(misses, from, from + step, view, lookup);
          }
        });
  }

  private ShardIndex.View viewOf(Part part, long size) {
    return indexes.viewFor(holdings.shard(part.shard), part.chain, size, part.to - part.from);
  }

  /**
   * Adds the codes' strings until no more fit. Stops at a code that is not in the chain given for
   * its row, and returns whether there was none.
   */
  boolean decode(Chain[] chains, long[] codes, Decoded into) {
    return new ChainReader(indexes.hasOutgrownCache()).decode(chains, codes, into);
  }
}

package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import java.util.List;

/** Every search that a request makes, in one dictionary's shards. Reusable; not thread-safe. */
public final class Finder {
  private final PackHoldings holdings;
  private final KeyedHash hash;
  private final ChainReader reader;

  /** The strings {@code from} to {@code to}, which are all of this chain's shard. */
  public record Part(Chain chain, int from, int to) {}

  /** The outcome of a search in one shard. A <em>miss</em> is a string with no code. */
  public final class Found {
    /** For each string, or {@link Codes#NONE}. */
    public final long[] codes;

    /** The misses' indexes among the strings come first, in order. */
    public final int[] misses;

    public final int missCount;
    private final Strings strings;
    private final long[] hashes;

    private Found(Strings strings, long[] hashes, long[] codes) {
      this.strings = strings;
      this.hashes = hashes;
      this.codes = codes;
      this.misses = new int[codes.length];
      int count = 0;
      for (int i = 0; i < codes.length; i++) {
        misses[count] = i;
        count += codes[i] == Codes.NONE ? 1 : 0;
      }
      this.missCount = count;
    }

    /** The segment digest of the misses {@code from} to {@code to}, as they were searched for. */
    public long digestOfMisses(int from, int to) {
      long digest = 0;
      for (int i = from; i < to; i++) {
        digest += hash.digestTerm(strings, misses[i], hashes[misses[i]]);
      }
      return digest;
    }
  }

  Finder(PackHoldings holdings, KeyedHash hash) {
    this.holdings = holdings;
    this.hash = hash;
    this.reader = new ChainReader(holdings.spec().shards());
  }

  /**
   * Looks for strings of one shard among the codes up to {@code size}. A hit is its own proof. A
   * miss counts only once staging or {@link #confirmMisses} has looked again (R4).
   */
  public Found find(Chain chain, long size, Strings strings, long[] hashes) {
    long[] codes = find(List.of(new Part(chain, 0, hashes.length)), size, strings, hashes);
    return new Found(strings, hashes, codes);
  }

  /** The codes alone, for many shards at once, so that their waits overlap. */
  public long[] find(List<Part> parts, long size, Strings strings, long[] hashes) {
    long[] codes = new long[hashes.length];
    List<ChainReader.Part> searches =
        parts.stream().map(it -> new ChainReader.Part(it.chain, size, it.from, it.to)).toList();
    reader.encode(searches, size, strings, hashes, codes);
    return codes;
  }

  /** Throws if one of the strings is there after all. They must have been hashed afresh. */
  public void confirmMisses(int shard, Part misses, long size, Strings strings, long[] hashes) {
    new SecondSearch(holdings.spec(), holdings.shard(shard), misses.chain, size)
        .confirmMisses(strings, hashes, misses.from, misses.to);
  }

  /**
   * Adds the codes' strings to a list until it fills a block. Stops at a code that is not in the
   * chain given for its row, and returns whether there was none.
   */
  public boolean decode(Chain[] chains, long[] codes, Strings into) {
    return reader.decode(chains, codes, into);
  }
}

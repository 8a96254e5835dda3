package dev.permacode.storage;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.PairTable;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * One dictionary's part of the {@link PairTable}, from one erasure to the next. It ends with its
 * holdings, as a history does, and never takes in an erased string.
 */
final class RecentStrings implements AutoCloseable {
  /** A shard's erased codes in rising order, and the digest of their positions. */
  private record ErasedCodes(long digest, long[] codes) {}

  final PopularStrings popular;

  private final PairTable table;
  private final PairTable.Owner pairs;
  private final Erased erased;
  private final Map<Integer, ErasedCodes> erasedByShard = new ConcurrentHashMap<>();

  RecentStrings(Cache cache, Erased erased) {
    this.table = cache.pairs();
    this.popular = new PopularStrings(cache.popular(), this);
    this.pairs = table.newOwner();
    this.erased = erased;
  }

  /** One search's use of the pairs. Not thread-safe. */
  final class Search implements FirstSearch.Known {
    private final KeyedHash hash;
    private final long[] hashes;
    private final Strings plain = new Strings(0, 0);

    /** Each code once more, mixed with its string's hash, from the moment of its finding. */
    private final long[] seals;

    private Search(KeyedHash hash, OpenBlock strings, long[] hashes) {
      this.hash = hash;
      this.hashes = hashes;
      if (table.hasMemory() && !strings.hasLabels()) {
        strings.unpack(plain);
      }
      this.seals = new long[plain.count()];
    }

    /** The codes may be of any version. */
    @Override
    public boolean fill(long[] codes) {
      if (seals.length > 0) {
        pairs.find(
            plain,
            hashes,
            (key, code) -> {
              codes[key] = code;
              noteFound(key, code);
            });
      }
      return seals.length > 0;
    }

    @Override
    public void noteFound(int key, long code) {
      seals[key] = Digests.mix(hashes[key]) + code;
    }

    /** Takes in what the search of the chain has found. */
    void add(int shard, Chain chain, long[] codes) {
      if (seals.length > 0) {
        long[] barred = erasedCodes(shard, chain);
        long[] allowed =
            Arrays.stream(codes)
                .map(code -> Arrays.binarySearch(barred, code) < 0 ? code : Codes.NONE)
                .toArray();
        pairs.add(plain, hashes, allowed, this::requireAsFound);
      }
    }

    /** A pair that was wrong before it had its checksum would be repeated for days (R4). */
    private void requireAsFound(int key, long code) {
      if (Digests.mix(hash.of(plain, key)) + code != seals[key]) {
        throw PermacodeException.damaged(
            "A string or its code changed after it was found. Test this machine's memory.");
      }
    }
  }

  Search searchFor(KeyedHash hash, OpenBlock strings, long[] hashes) {
    return new Search(hash, strings, hashes);
  }

  /** In rising order. */
  long[] erasedCodes(int shard, Chain chain) {
    if (erased.isEmpty()) {
      return new long[0];
    }
    long digest = erased.digest(shard, 0, chain.through().size());
    ErasedCodes known = erasedByShard.getOrDefault(shard, new ErasedCodes(0, new long[0]));
    if (known.digest != digest) {
      known =
          new ErasedCodes(
              digest, chain.links().stream().flatMapToLong(this::erasedCodes).sorted().toArray());
      erasedByShard.put(shard, known);
    }
    return known.codes;
  }

  /** An imported string's code is not its position. */
  private LongStream erasedCodes(Link link) {
    SlabReader reader = new SlabReader(link.slab());
    return erased.ordinalsIn(link).stream()
        .mapToLong(ordinal -> reader.label(ordinal).codeAt(link.codeOf(ordinal)));
  }

  @Override
  public void close() {
    pairs.close();
    popular.close();
  }
}

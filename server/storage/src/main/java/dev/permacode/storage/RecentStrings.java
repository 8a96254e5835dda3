package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.Strings;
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

  private final PairTable table;
  private final PairTable.Owner pairs;
  private final Erased erased;
  private final Map<Integer, ErasedCodes> erasedByShard = new ConcurrentHashMap<>();

  RecentStrings(PairTable table, Erased erased) {
    this.table = table;
    this.pairs = table.newOwner();
    this.erased = erased;
  }

  /** Fills in the codes that it has, of whichever version. Returns whether it has looked. */
  boolean find(OpenBlock strings, long[] hashes, long[] codes) {
    boolean looks = isFor(strings);
    if (looks) {
      pairs.find(unpacked(strings), hashes, codes);
    }
    return looks;
  }

  private boolean isFor(OpenBlock strings) {
    return table.hasMemory() && !strings.hasLabels();
  }

  private static Strings unpacked(OpenBlock strings) {
    Strings plain = new Strings(strings.count(), 0);
    strings.unpack(plain);
    return plain;
  }

  /** Takes in what a search of the chain has found. */
  void add(int shard, Chain chain, OpenBlock strings, long[] hashes, long[] codes) {
    if (isFor(strings)) {
      long[] barred = erasedCodes(shard, chain);
      long[] allowed =
          Arrays.stream(codes)
              .map(code -> Arrays.binarySearch(barred, code) < 0 ? code : Codes.NONE)
              .toArray();
      pairs.add(unpacked(strings), hashes, allowed);
    }
  }

  private long[] erasedCodes(int shard, Chain chain) {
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
  }
}

package dev.permacode.client.imports;

import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.PackedCodes;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/** An import's codes in rising order, each with the position of its string. Thread-safe. */
final class Listing {
  private static final int PER_PAGE = 1 << 14;

  private record Page(Supplier<byte[]> codes, Supplier<byte[]> targets) {}

  private final Spool spool;
  private final NavigableMap<Long, Page> byFirstRank = new ConcurrentSkipListMap<>();

  Listing(Spool spool) {
    this.spool = spool;
  }

  /** There are as many as the targets. */
  void add(long firstRank, long[] codes, long[] targets) {
    for (int from = 0; from < targets.length; from += PER_PAGE) {
      int to = Math.min(targets.length, from + PER_PAGE);
      byFirstRank.put(
          firstRank + from,
          new Page(
              spool.keep(PackedCodes.pack(Arrays.copyOfRange(codes, from, to))),
              spool.keep(PackedCodes.pack(Arrays.copyOfRange(targets, from, to)))));
    }
  }

  /** Fills both arrays. */
  void read(long firstRank, long[] codes, long[] targets) {
    for (int done = 0, step; done < codes.length; done += step) {
      Map.Entry<Long, Page> page = Objects.requireNonNull(byFirstRank.floorEntry(firstRank + done));
      byte[] packed = page.getValue().codes.get();
      int first = (int) (firstRank + done - page.getKey());
      step = Math.min(codes.length - done, PackedCodes.count(packed) - first);
      PackedCodes.unpackRange(packed, first, codes, done, step);
      PackedCodes.unpackRange(page.getValue().targets.get(), first, targets, done, step);
    }
  }

  long codeAt(long rank) {
    long[] code = new long[1];
    read(rank, code, new long[1]);
    return code[0];
  }
}

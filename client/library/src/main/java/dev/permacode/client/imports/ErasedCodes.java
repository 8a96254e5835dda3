package dev.permacode.client.imports;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Prints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;

/**
 * The codes that another copy of a restored dictionary has erased. An import may pair each only
 * with the value that was erased, which only the leader can tell.
 */
final class ErasedCodes {
  private static final int PAIRS_AT_ONCE = 1 << 17;

  private final ShardMap shardMap;

  /** Rising. */
  private final long[] codes;

  private final NavigableMap<Long, byte[]> paired = new ConcurrentSkipListMap<>();

  /** Those above one code and up to another. */
  ErasedCodes(ShardMap shardMap, long after, long upTo) {
    this.shardMap = shardMap;
    LongStream.Builder all = LongStream.builder();
    boolean mayHaveAny = after < upTo && shardMap.spec.isRestored() && shardMap.hasReachedLevel(7);
    for (long reached = after; mayHaveAny && reached < upTo; ) {
      long[] page =
          shardMap
              .context
              .ask(new CatalogRequest.ListErasedCodes(shardMap.spec.id(), reached))
              .codes();
      Arrays.stream(page).forEach(all);
      reached = page.length == 0 ? upTo : page[page.length - 1];
    }
    this.codes = all.build().toArray();
  }

  /** Takes each new pair, from any thread. */
  void note(Strings values, int row, long code) {
    if (Arrays.binarySearch(codes, code) >= 0) {
      paired.put(code, Prints.of(shardMap.hash, values, row).toBytes());
    }
  }

  void check(Faults faults) {
    List<Long> all = new ArrayList<>(paired.keySet());
    for (int from = 0; from < all.size(); from += PAIRS_AT_ONCE) {
      List<Long> some = all.subList(from, Math.min(all.size(), from + PAIRS_AT_ONCE));
      CatalogRequest.CheckErasedPairs request =
          new CatalogRequest.CheckErasedPairs(
              shardMap.spec.id(),
              some.stream().mapToLong(code -> code).toArray(),
              some.stream().map(paired::get).toList());
      for (long code : shardMap.context.ask(request).codes()) {
        faults.add(Faults.Kind.ERASED_CODE, code, () -> "code " + code);
      }
    }
  }
}

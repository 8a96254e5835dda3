package dev.permacode.client.read;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the shard of a code from the versions' prefix sums, which it fetches and caches. */
final class CodeMap {
  private static final int CODES_PER_QUESTION = 4096;
  private static final int BYTES_PER_ENTRY = 12;

  /** One version: shard {@code shards[i]} has the codes up to {@code lastCodes[i]}. */
  private record Sums(Head version, int[] shards, long[] lastCodes) {
    boolean reaches(long code) {
      return code <= lastCodes[lastCodes.length - 1];
    }
  }

  private final ShardMap shardMap;
  private final ConcurrentNavigableMap<Long, Sums> byFirstCode = new ConcurrentSkipListMap<>();
  private final AtomicLong entries = new AtomicLong();

  CodeMap(ShardMap shardMap) {
    this.shardMap = shardMap;
  }

  /** Cuts rising, committed codes into stretches by shard. */
  List<Stretch> stretches(Lineage history, long[] codes, int count) {
    List<Stretch> stretches = new ArrayList<>();
    for (int from = 0, to = 0; from < count; ) {
      Sums sums = sumsOf(history, codes, from, count);
      for (int index = 0; from < count && sums.reaches(codes[from]); from = to) {
        int found = Arrays.binarySearch(sums.lastCodes, index, sums.lastCodes.length, codes[from]);
        index = found >= 0 ? found : -found - 1;
        while (to < count && codes[to] <= sums.lastCodes[index]) {
          to++;
        }
        stretches.add(new Stretch(sums.shards[index], from, to));
      }
    }
    return stretches;
  }

  private Sums sumsOf(Lineage history, long[] codes, int from, int count) {
    Sums cached = cached(history, codes[from]);
    if (cached != null) {
      return cached;
    }
    if (entries.get() * BYTES_PER_ENTRY > shardMap.context.options().memoryBytes() / 8) {
      byFirstCode.clear();
      entries.set(0);
    }
    long[] unknown =
        IntStream.range(from, count)
            .filter(i -> i == from || cached(history, codes[i]) == null)
            .mapToLong(i -> codes[i])
            .limit(CODES_PER_QUESTION)
            .toArray();
    List<Reply.Spread> spreads =
        shardMap.context.ask(new CatalogRequest.Locate(shardMap.spec.id(), unknown)).versions();
    if (!spreads.stream().map(Reply.Spread::version).allMatch(history::contains)) {
      throw history.head().notInThisHistory();
    }
    return spreads.stream().map(this::remember).toList().get(0);
  }

  /** What is cached may be from before or after a restore, and so of another history. */
  private @Nullable Sums cached(Lineage history, long code) {
    Map.Entry<Long, Sums> entry = byFirstCode.floorEntry(code);
    Sums sums = entry == null ? null : entry.getValue();
    return sums != null && sums.reaches(code) && history.contains(sums.version) ? sums : null;
  }

  private Sums remember(Reply.Spread spread) {
    long[] lastCodes = new long[spread.counts().length];
    long last = spread.firstCode() - 1;
    for (int i = 0; i < lastCodes.length; i++) {
      last += spread.counts()[i];
      lastCodes[i] = last;
    }
    Sums sums = new Sums(spread.version(), spread.shards(), lastCodes);
    if (byFirstCode.put(spread.firstCode(), sums) == null) {
      entries.addAndGet(lastCodes.length);
    }
    return sums;
  }
}

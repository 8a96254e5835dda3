package dev.permacode.client.read;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shard of a code from the versions' prefix sums, which it fetches and caches. Every
 * batch may need every version, so what doesn't fit in memory is spilled, and read a page at a time
 * (R12).
 */
final class CodeMap {
  private static final int CODES_PER_QUESTION = 4096;
  private static final int SHARDS_PER_PAGE = 512;
  private static final int SHARD_BITS = 16;

  /** What a version and each of its pages take in memory even when they are spilled. */
  private static final int BYTES_PER_VERSION = 192;

  private static final int BYTES_PER_PAGE = Long.BYTES + Integer.BYTES;

  /**
   * One version's codes.
   *
   * @param pageEnds each page's last code
   * @param pages for each shard, its last code less {@code firstCode}, above its number
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Spread(Head version, long firstCode, long[] pageEnds, IntFunction<long[]> pages) {
    static Spread of(Reply.Spread told, Function<long[], IntFunction<long[]>> keeping) {
      long[] entries = new long[told.shards().length];
      long[] pageEnds = new long[(entries.length + SHARDS_PER_PAGE - 1) / SHARDS_PER_PAGE];
      long last = told.firstCode() - 1;
      for (int i = 0; i < entries.length; i++) {
        last += told.counts()[i];
        entries[i] = (last - told.firstCode()) << SHARD_BITS | told.shards()[i];
        pageEnds[i / SHARDS_PER_PAGE] = last;
      }
      return new Spread(told.version(), told.firstCode(), pageEnds, keeping.apply(entries));
    }

    long lastCode() {
      return pageEnds.length == 0 ? firstCode - 1 : pageEnds[pageEnds.length - 1];
    }

    private Page pageOf(long code) {
      int number = 0;
      while (pageEnds[number] < code) {
        number++;
      }
      return new Page(firstCode, pageEnds[number], pages.apply(number));
    }
  }

  /** A page in memory. Its first code is its version's. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Page(long firstCode, long lastCode, long[] entries) {}

  private final ShardMap shardMap;
  private final PageCache cache;

  CodeMap(ShardMap shardMap, PageCache cache) {
    this.shardMap = shardMap;
    this.cache = cache;
  }

  /** Cuts rising, committed codes into stretches by shard. */
  List<Stretch> stretches(Lineage history, long[] codes, int count) {
    List<Stretch> stretches = new ArrayList<>();
    NavigableMap<Long, Spread> fetched = new TreeMap<>();
    for (int from = 0, to = 0; from < count; ) {
      Spread spread = find(fetched, history, codes[from]);
      Page page = spread != null ? spread.pageOf(codes[from]) : recall(history, codes[from]);
      if (page == null) {
        fetched = fetch(history, codes, from, count);
        page = Objects.requireNonNull(find(fetched, history, codes[from])).pageOf(codes[from]);
      }
      long[] entries = page.entries;
      for (int index = 0; from < count && codes[from] <= page.lastCode; from = to) {
        long least = (codes[from] - page.firstCode) << SHARD_BITS;
        int found = Arrays.binarySearch(entries, index, entries.length, least);
        index = found >= 0 ? found : -found - 1;
        long lastCode = page.firstCode + (entries[index] >>> SHARD_BITS);
        while (to < count && codes[to] <= lastCode) {
          to++;
        }
        stretches.add(new Stretch((char) entries[index], from, to));
      }
    }
    return stretches;
  }

  /** A version may be from before or after a restore, and so of another history. */
  private static @Nullable Spread find(
      NavigableMap<Long, Spread> versions, Lineage history, long code) {
    Map.Entry<Long, Spread> entry = versions.floorEntry(code);
    Spread spread = entry == null ? null : entry.getValue();
    return spread != null && code <= spread.lastCode() && history.contains(spread.version)
        ? spread
        : null;
  }

  /** The code's page, if it is cached. */
  private @Nullable Page recall(Lineage history, long code) {
    PageCache.Contents current = cache.get();
    Spread spread = find(current.versionsOf(shardMap.spec.id()), history, code);
    try {
      return spread == null ? null : spread.pageOf(code);
    } catch (PermacodeException unreadable) {
      // Any caller's interrupt closes the file for all. The catalog can be asked again.
      cache.forget(current);
      return null;
    }
  }

  /** Gets the version of the code at {@code from}, and some later ones that aren't cached. */
  private NavigableMap<Long, Spread> fetch(Lineage history, long[] codes, int from, int count) {
    NavigableMap<Long, Spread> cached = cache.get().versionsOf(shardMap.spec.id());
    long[] unknown =
        IntStream.range(from, count)
            .filter(i -> i == from || find(cached, history, codes[i]) == null)
            .mapToLong(i -> codes[i])
            .limit(CODES_PER_QUESTION)
            .toArray();
    List<Reply.Spread> told =
        shardMap.context.ask(new CatalogRequest.Locate(shardMap.spec.id(), unknown)).versions();
    NavigableMap<Long, Spread> versions = new TreeMap<>();
    for (Reply.Spread each : told) {
      if (!history.contains(each.version())) {
        throw history.head().notInThisHistory();
      }
      versions.put(each.firstCode(), Spread.of(each, all -> Spool.inPages(all, SHARDS_PER_PAGE)));
    }
    remember(history, told);
    return versions;
  }

  private void remember(Lineage history, List<Reply.Spread> told) {
    PageCache.Contents current = cache.get();
    NavigableMap<Long, Spread> cached = current.versionsOf(shardMap.spec.id());
    try {
      for (Reply.Spread each : told) {
        if (find(cached, history, each.firstCode()) != null) {
          continue;
        }
        Spread kept = Spread.of(each, all -> current.spool().keepInPages(all, SHARDS_PER_PAGE));
        long bytes = BYTES_PER_VERSION + (long) BYTES_PER_PAGE * kept.pageEnds.length;
        if (current.freeForVersions().addAndGet(-bytes) < 0) {
          cache.forget(current);
          return;
        }
        // Another history's versions would hide this one's later codes.
        cached.subMap(kept.firstCode, true, kept.lastCode() + 1, false).clear();
        cached.put(kept.firstCode, kept);
      }
    } catch (PermacodeException unwritable) {
      // A full or read-only temporary folder only costs time.
      cache.forget(current);
    }
  }
}

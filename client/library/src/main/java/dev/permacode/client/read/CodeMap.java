package dev.permacode.client.read;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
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
import java.util.function.Supplier;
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

  /** What a page takes in memory even when it is spilled. */
  private static final int BYTES_PER_PAGE = 160;

  /**
   * Consecutive codes of one version.
   *
   * @param entries for each shard, its last code less {@code firstCode}, above its number
   */
  record Page(Head version, long firstCode, long lastCode, Supplier<long[]> entries) {}

  private final ShardMap shardMap;
  private final PageCache cache;

  CodeMap(ShardMap shardMap, PageCache cache) {
    this.shardMap = shardMap;
    this.cache = cache;
  }

  /** Cuts rising, committed codes into stretches by shard. */
  List<Stretch> stretches(Lineage history, long[] codes, int count) {
    List<Stretch> stretches = new ArrayList<>();
    NavigableMap<Long, Page> fetched = new TreeMap<>();
    for (int from = 0, to = 0; from < count; ) {
      Page page = find(fetched, history, codes[from]);
      page = page != null ? page : recall(history, codes[from]);
      if (page == null) {
        fetched = fetch(history, codes, from, count);
        page = Objects.requireNonNull(find(fetched, history, codes[from]));
      }
      long[] entries = page.entries.get();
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

  /** A page may be from before or after a restore, and so of another history. */
  private static @Nullable Page find(NavigableMap<Long, Page> pages, Lineage history, long code) {
    Map.Entry<Long, Page> entry = pages.floorEntry(code);
    Page page = entry == null ? null : entry.getValue();
    return page != null && code <= page.lastCode && history.contains(page.version) ? page : null;
  }

  /** The code's page, in memory, if it is cached. */
  private @Nullable Page recall(Lineage history, long code) {
    PageCache.Contents current = cache.get();
    Page page = find(current.pagesOf(shardMap.spec.id()), history, code);
    if (page == null) {
      return null;
    }
    try {
      long[] entries = page.entries.get();
      return new Page(page.version, page.firstCode, page.lastCode, () -> entries);
    } catch (PermacodeException unreadable) {
      // Any caller's interrupt closes the file for all. The catalog can be asked again.
      cache.forget(current);
      return null;
    }
  }

  /** Gets the version of the code at {@code from}, and some later ones that aren't cached. */
  private NavigableMap<Long, Page> fetch(Lineage history, long[] codes, int from, int count) {
    NavigableMap<Long, Page> cached = cache.get().pagesOf(shardMap.spec.id());
    long[] unknown =
        IntStream.range(from, count)
            .filter(i -> i == from || find(cached, history, codes[i]) == null)
            .mapToLong(i -> codes[i])
            .limit(CODES_PER_QUESTION)
            .toArray();
    NavigableMap<Long, Page> pages = new TreeMap<>();
    for (Reply.Spread spread :
        shardMap.context.ask(new CatalogRequest.Locate(shardMap.spec.id(), unknown)).versions()) {
      if (!history.contains(spread.version())) {
        throw history.head().notInThisHistory();
      }
      addPages(spread, pages);
    }
    remember(history, pages);
    return pages;
  }

  private static void addPages(Reply.Spread spread, Map<Long, Page> pages) {
    long next = spread.firstCode();
    for (int from = 0; from < spread.shards().length; from += SHARDS_PER_PAGE) {
      long first = next;
      long[] entries = new long[Math.min(SHARDS_PER_PAGE, spread.shards().length - from)];
      for (int i = 0; i < entries.length; i++) {
        next += spread.counts()[from + i];
        entries[i] = (next - 1 - first) << SHARD_BITS | spread.shards()[from + i];
      }
      pages.put(first, new Page(spread.version(), first, next - 1, () -> entries));
    }
  }

  private void remember(Lineage history, Map<Long, Page> pages) {
    PageCache.Contents current = cache.get();
    NavigableMap<Long, Page> cached = current.pagesOf(shardMap.spec.id());
    try {
      for (Page page : pages.values()) {
        if (find(cached, history, page.firstCode) != null) {
          continue;
        }
        if (current.freeForPages().addAndGet(-BYTES_PER_PAGE) < 0) {
          cache.forget(current);
          return;
        }
        Supplier<long[]> kept = current.spool().keep(page.entries.get());
        // Another history's pages would hide this one's later codes.
        cached.subMap(page.firstCode, true, page.lastCode, true).clear();
        cached.put(page.firstCode, new Page(page.version, page.firstCode, page.lastCode, kept));
      }
    } catch (PermacodeException unwritable) {
      // A full or read-only temporary folder only costs time.
      cache.forget(current);
    }
  }
}

package dev.permacode.client.read;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Spool;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** The pages of every {@link CodeMap} of a client, in one budget however many it opens. */
public final class PageCache {
  /** Its files have no name, and go at the latest when it is collected. */
  record Contents(
      Map<Long, NavigableMap<Long, CodeMap.Spread>> byDictionary,
      Spool spool,
      AtomicLong freeForVersions) {
    NavigableMap<Long, CodeMap.Spread> versionsOf(long dictionary) {
      return byDictionary.computeIfAbsent(dictionary, id -> new ConcurrentSkipListMap<>());
    }
  }

  private final ClientContext context;
  private final AtomicReference<Contents> contents;

  public PageCache(ClientContext context) {
    this.context = context;
    this.contents = new AtomicReference<>(empty(context));
  }

  private static Contents empty(ClientContext context) {
    long share = context.options().memoryBytes() / 8;
    Spool spool = new Spool(context.scheduler(), context.spill(), new Budget(share));
    return new Contents(new ConcurrentHashMap<>(), spool, new AtomicLong(share));
  }

  Contents get() {
    return contents.get();
  }

  void forget(Contents old) {
    if (contents.compareAndSet(old, empty(context))) {
      old.spool.close();
    }
  }
}

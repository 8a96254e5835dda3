package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import java.util.stream.LongStream;

/**
 * Bytes that are in the {@link Cache} and in no file. They stay for as long as each {@link
 * Cache#keep} names them, and whoever reads them must be able to do without.
 */
public final class UnsavedPages {
  private final Cache cache;
  private final long firstKey;
  private final int count;

  UnsavedPages(Cache cache, long firstKey, int count) {
    this.cache = cache;
    this.firstKey = firstKey;
    this.count = count;
  }

  public int count() {
    return count;
  }

  LongStream keys() {
    return LongStream.range(firstKey, firstKey + count);
  }

  public boolean isWhole() {
    return keys().allMatch(cache.pages::contains);
  }

  /** Does nothing if the page is there already. */
  public void put(int page, byte[] bytes) {
    cache.pages.put(firstKey + page, bytes, 0, PAGE_BYTES, Tier.KEPT);
  }

  /** Copies bytes of one page, and returns whether it is there. */
  public boolean read(long position, byte[] into) {
    long key = firstKey + position / PAGE_BYTES;
    return cache.pages.copy(key, (int) (position % PAGE_BYTES), into, 0, into.length);
  }

  /** For a page that is missing, or has failed its checksum. */
  public void forget(long position) {
    long key = firstKey + position / PAGE_BYTES;
    cache.pages.remove(key, key + 1);
    cache.noteChange();
  }
}

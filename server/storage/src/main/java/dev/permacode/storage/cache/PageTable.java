package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;
import static dev.permacode.storage.cache.EvictionOrder.NONE;

import dev.permacode.core.Digests;
import dev.permacode.core.env.Memory;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Which page each frame of the cache's memory holds. A page's key is never 0, and the next page of
 * its file has the next key. Readers take no lock and write nothing that is shared: they copy a
 * frame, and then check that it was not given to another page meanwhile.
 */
final class PageTable {
  /** Neighbouring pages have neighbouring buckets, which the processor fetches together. */
  private static final int NEIGHBOURS_SHIFT = 6;

  private static final int PAGES_PER_LOCKING = 64;
  private static final int MAX_FRAMES = 1 << 28;

  private final Memory memory;
  private final int capacity;
  private final EvictionOrder order;

  /** The first frame of each chain of the hash table. */
  private final AtomicIntegerArray buckets;

  private final AtomicIntegerArray nextInChain;
  private final AtomicLongArray keys;

  /** How often each frame has lost its page. */
  private final AtomicIntegerArray evictions;

  /** Uses the first so many bytes. */
  PageTable(Memory memory, long bytes) {
    this.memory = memory;
    this.capacity = (int) Math.min(MAX_FRAMES, bytes / PAGE_BYTES);
    this.order = new EvictionOrder(capacity);
    this.buckets = new AtomicIntegerArray(Integer.highestOneBit(3 * capacity + 1));
    this.nextInChain = new AtomicIntegerArray(capacity + 1);
    this.keys = new AtomicLongArray(capacity + 1);
    this.evictions = new AtomicIntegerArray(capacity + 1);
  }

  int capacity() {
    return capacity;
  }

  int share(Tier tier) {
    return order.share(tier);
  }

  synchronized int room(Tier tier) {
    return order.room(tier);
  }

  /** Takes so many frames out of the kept share, for {@link #lend}. */
  void setAside(int count) {
    order.lent = count;
  }

  /** Gives where the frames that were set aside start. No more may be kept than the share. */
  long[] lend() {
    int[] frames = new int[order.lent];
    take(frames, frames.length);
    long[] starts =
        Arrays.stream(frames).filter(it -> it != NONE).mapToLong(PageTable::startOf).toArray();
    order.lent = starts.length;
    return starts;
  }

  synchronized void takeBack(long[] starts) {
    Arrays.stream(starts).forEach(start -> order.free((int) (start / PAGE_BYTES) + 1));
    order.lent = 0;
  }

  /** See {@link Cache#prepareToGrow}. */
  void prepareToGrow() {
    int taken;
    synchronized (this) {
      taken = order.everTaken();
    }
    int held = capacity - room(Tier.SPARE);
    int wanted = Math.min(capacity, held + Math.min(held / 4, share(Tier.SPARE)));
    memory.prepare(startOf(taken + 1), (long) (wanted - taken) * PAGE_BYTES);
  }

  private int bucketOf(long key) {
    return (int) (Digests.mix(key >>> NEIGHBOURS_SHIFT) + key) & (buckets.length() - 1);
  }

  /** Without the lock it can miss a page whose chain is changing, which costs only a read. */
  int find(long key) {
    int frame = buckets.getAcquire(bucketOf(key));
    while (frame != NONE && keys.getAcquire(frame) != key) {
      frame = nextInChain.getAcquire(frame);
    }
    return frame;
  }

  private static long startOf(int frame) {
    return (frame - 1L) * PAGE_BYTES;
  }

  boolean contains(long key) {
    return find(key) != NONE;
  }

  boolean isKept(long key) {
    return order.isAtLeast(find(key), Tier.KEPT);
  }

  /** Copies part of a page, and returns whether it is cached. If not, the bytes may be anything. */
  boolean copy(long key, int at, byte[] into, int offset, int length) {
    int frame = find(key);
    int before = evictions.getAcquire(frame);
    if (keys.getAcquire(frame) != key) {
      return false;
    }
    memory.read(startOf(frame) + at, into, offset, length);
    VarHandle.loadLoadFence();
    return evictions.getAcquire(frame) == before;
  }

  /**
   * See {@link Memory#prefetch}. The table's own entries are fetched too, a step at a time for all.
   *
   * @param positions in their pages. It overwrites them, and the lengths.
   */
  int prefetch(long[] wanted, long[] positions, int[] lengths, int count) {
    int[] frames = new int[count];
    for (int i = 0; i < count; i++) {
      frames[i] = buckets.getPlain(bucketOf(wanted[i]));
    }
    int sum = 0;
    for (int frame : frames) {
      sum += (int) keys.getPlain(frame) + evictions.getPlain(frame) + order.prefetch(frame);
    }
    int cached = 0;
    for (int i = 0; i < count; i++) {
      int frame = keys.getPlain(frames[i]) == wanted[i] ? frames[i] : find(wanted[i]);
      if (frame != NONE) {
        positions[cached] = startOf(frame) + positions[i];
        lengths[cached++] = lengths[i];
      }
    }
    return sum + memory.prefetch(positions, lengths, cached);
  }

  /** Like {@link #raise}, and gives the page a second chance. */
  boolean use(long key, Tier tier) {
    int frame = findAndRaise(key, tier);
    if (tier != Tier.SPARE) {
      order.markUsed(frame);
    }
    return frame != NONE;
  }

  /** Returns whether the page is cached, and if so sees that it is in this tier or a higher one. */
  boolean raise(long key, Tier tier) {
    return findAndRaise(key, tier) != NONE;
  }

  private int findAndRaise(long key, Tier tier) {
    int frame = find(key);
    if (frame != NONE && !order.isAtLeast(frame, tier)) {
      move(frame, key, tier);
    }
    return frame;
  }

  /** Lets the kept pages of all other frames be pushed out again. */
  void keepOnly(BitSet frames) {
    for (int frame = frames.nextClearBit(1);
        frame <= capacity;
        frame = frames.nextClearBit(frame + 1)) {
      if (order.isAtLeast(frame, Tier.KEPT)) {
        move(frame, keys.get(frame), Tier.SPARE);
      }
    }
  }

  private synchronized void move(int frame, long key, Tier tier) {
    if (key != 0 && keys.get(frame) == key) {
      order.remove(frame);
      order.add(frame, tier);
    }
  }

  /** Takes in consecutive pages. Only a file's last may be short. */
  void put(long firstKey, byte[] from, int offset, int length, Tier tier) {
    int pages = Math.ceilDiv(length, PAGE_BYTES);
    int[] frames = new int[Math.clamp(Math.min(pages, share(tier) / 8), 1, PAGES_PER_LOCKING)];
    for (int first = 0; first < pages; first += frames.length) {
      int count = Math.min(frames.length, pages - first);
      take(frames, count);
      for (int i = 0; i < count && frames[i] != NONE; i++) {
        int done = (first + i) * PAGE_BYTES;
        memory.write(startOf(frames[i]), from, offset + done, Math.min(PAGE_BYTES, length - done));
      }
      publish(frames, count, firstKey + first, tier);
    }
  }

  private synchronized void take(int[] frames, int count) {
    for (int i = 0; i < count; i++) {
      frames[i] = order.take();
      if (keys.get(frames[i]) != 0) {
        unlink(frames[i]);
      }
    }
  }

  private synchronized void publish(int[] frames, int count, long firstKey, Tier tier) {
    for (int i = 0; i < count && frames[i] != NONE; i++) {
      long key = firstKey + i;
      if (raise(key, tier)) {
        order.free(frames[i]);
      } else {
        nextInChain.setRelease(frames[i], buckets.get(bucketOf(key)));
        keys.setRelease(frames[i], key);
        buckets.setRelease(bucketOf(key), frames[i]);
        order.add(frames[i], tier);
      }
    }
  }

  void remove(long firstKey, long endKey) {
    for (long key = firstKey; key < endKey; key += PAGES_PER_LOCKING) {
      removeAtOnce(key, Math.min(endKey, key + PAGES_PER_LOCKING));
    }
  }

  private synchronized void removeAtOnce(long firstKey, long endKey) {
    // Backwards, so that the frames are used again in rising order.
    for (long key = endKey - 1; key >= firstKey; key--) {
      int frame = find(key);
      if (frame != NONE) {
        unlink(frame);
        order.remove(frame);
        order.free(frame);
      }
    }
  }

  private void unlink(int frame) {
    AtomicIntegerArray links = buckets;
    int link = bucketOf(keys.get(frame));
    while (links.get(link) != frame) {
      link = links.get(link);
      links = nextInChain;
      if (link == NONE) {
        throw new IllegalStateException("The cache's table has changed in memory.");
      }
    }
    links.setRelease(link, nextInChain.get(frame));
    keys.setRelease(frame, 0);
    evictions.incrementAndGet(frame);
    VarHandle.storeStoreFence();
  }
}

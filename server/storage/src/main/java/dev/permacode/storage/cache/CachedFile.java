package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A file whose bytes never change once they are written, read through the {@link Cache}. */
public final class CachedFile implements Disk.File {
  /** A page's key is its file's number and then its own, so a file may have a terabyte. */
  static final int PAGE_BITS = 28;

  /** A miss after so many cached pages in a row is taken for a pass through the file. */
  private static final int SEQUENTIAL_PAGES = 4;

  private final Cache cache;
  private final PageTable pages;
  private final long firstKey;
  private final List<Disk.File> handles = new ArrayList<>();

  /** By key, the pages that writes have begun and not filled. */
  private final Map<Long, PartialPage> partial = new HashMap<>();

  private volatile Disk.File stored;
  private volatile long size;
  private volatile boolean closed;

  /** The file's name for as long as it is being written. */
  private volatile @Nullable String unsyncedName;

  private static final class PartialPage {
    final byte[] bytes = new byte[PAGE_BYTES];
    int filled;
  }

  CachedFile(Cache cache, long number, Disk.File stored, @Nullable String unsyncedName) {
    this.cache = cache;
    this.pages = cache.pages;
    this.firstKey = number << PAGE_BITS;
    this.stored = stored;
    this.size = stored.size();
    this.unsyncedName = unsyncedName;
    handles.add(stored);
  }

  long keyAt(long position) {
    return firstKey + position / PAGE_BYTES;
  }

  boolean hasKey(long key) {
    return (key ^ firstKey) >>> PAGE_BITS == 0;
  }

  private long positionOf(long key) {
    return (key - firstKey) * PAGE_BYTES;
  }

  private static int inPage(long position) {
    return (int) position & (PAGE_BYTES - 1);
  }

  @Override
  public long size() {
    return size;
  }

  /** For a lookup. What the cache lacks is waited for, so batches should be fetched first. */
  @Override
  public void read(long position, byte[] into, int offset, int length) {
    read(position, into, offset, length, Priority.LOAD, Tier.ASKED);
  }

  /** Reads a long range, as one step of a pass through the file. It pushes out no lookup's page. */
  public void scan(long position, byte[] into, int offset, int length, Priority priority) {
    read(position, into, offset, length, priority, Tier.SPARE);
  }

  private void read(
      long position, byte[] into, int offset, int length, Priority priority, Tier tier) {
    if (position < 0 || position > size - length) {
      throw cutShort();
    }
    for (int done = 0, step; done < length; done += step) {
      long at = position + done;
      step = Math.min(length - done, PAGE_BYTES - inPage(at));
      if (!pages.copy(keyAt(at), inPage(at), into, offset + done, step)) {
        step = readMissing(at, into, offset + done, length - done, priority, tier);
      }
    }
  }

  /** Reads as much of the range as one operation should, and returns how much that is. */
  private int readMissing(
      long position, byte[] into, int offset, int length, Priority priority, Tier tier) {
    long first = keyAt(position);
    int inFirst = Math.min(length, PAGE_BYTES - inPage(position));
    if (tier == Tier.ASKED) {
      cache.noteMiss();
    }
    if (tier == Tier.ASKED
        && cache.readPlanned(first)
        && pages.copy(first, inPage(position), into, offset, inFirst)) {
      return inFirst;
    }
    long lastWanted = keyAt(position + length - 1);
    long ahead = tier == Tier.ASKED ? cachedPagesBefore(first) : 0;
    long limit = Math.min(keyAt(size - 1), Math.max(lastWanted, first + ahead));
    long end = endOfMissing(first, Math.min(limit + 1, first + cache.mostPagesInARead()));
    int step = (int) Math.min(length, positionOf(end) - position);
    if (unsyncedName != null) {
      // The rest of these pages may be unwritten.
      stored.read(position, into, offset, step);
      return step;
    }
    byte[] bytes = newArrayFor(first, end);
    cache.inTurn(
        priority, bytes.length, () -> stored.read(positionOf(first), bytes, 0, bytes.length));
    int wanted = (int) Math.min(bytes.length, (lastWanted + 1 - first) * PAGE_BYTES);
    pages.put(first, bytes, 0, wanted, tier);
    pages.put(lastWanted + 1, bytes, wanted, bytes.length - wanted, Tier.SPARE);
    System.arraycopy(bytes, inPage(position), into, offset, step);
    return step;
  }

  private long cachedPagesBefore(long key) {
    int count = 0;
    while (count < ReadPlan.MAX_PAGES && pages.contains(key - count - 1)) {
      count++;
    }
    return count < SEQUENTIAL_PAGES ? 0 : count;
  }

  private byte[] newArrayFor(long firstPage, long endPage) {
    return new byte[(int) (Math.min(size, positionOf(endPage)) - positionOf(firstPage))];
  }

  private long endOfMissing(long first, long limit) {
    long end = first + 1;
    while (end < limit && !pages.contains(end)) {
      end++;
    }
    return end;
  }

  /** See {@link Cache#keep}. */
  public boolean isKept(long position) {
    return pages.isKept(keyAt(position));
  }

  /** The read of these pages, of which the last may be short. Null if the disk can't have them. */
  Disk.@Nullable Read readOf(long firstKey, long endKey, long gaps) {
    long end = Math.min(size, positionOf(endKey));
    int length = (int) (end - positionOf(firstKey)) - Long.bitCount(gaps) * PAGE_BYTES;
    return unsyncedName != null || end <= positionOf(endKey - 1)
        ? null
        : new Disk.Read(stored, positionOf(firstKey), new byte[length], gaps);
  }

  private static PermacodeException cutShort() {
    return PermacodeException.damaged("A file is cut short.");
  }

  /** Puts consecutive pages in the cache. */
  void admit(long key, byte[] from, int offset, int length, Tier tier) {
    pages.put(key, from, offset, length, tier);
    if (closed) {
      forget(positionOf(key), length);
    }
  }

  /** For bytes that have failed their checksum, or that a check must take from the disk. */
  public void forget(long position, long length) {
    pages.remove(keyAt(position), keyAt(position + length + PAGE_BYTES - 1));
  }

  PageTable pages() {
    return pages;
  }

  /** What is written enters the cache, since copies, checks and the next loads will read it. */
  @Override
  public void write(long position, byte[] from, int offset, int length) {
    stored.write(position, from, offset, length);
    int head = Math.min(length, inPage(-position));
    int whole = (length - head) & -PAGE_BYTES;
    admitPart(position, from, offset, head);
    pages.put(keyAt(position + head), from, offset + head, whole, Tier.SPARE);
    admitPart(position + head + whole, from, offset + head + whole, length - head - whole);
  }

  private synchronized void admitPart(long position, byte[] from, int offset, int length) {
    size = Math.max(size, position + length);
    if (length > 0) {
      PartialPage page = partial.computeIfAbsent(keyAt(position), _ -> new PartialPage());
      System.arraycopy(from, offset, page.bytes, inPage(position), length);
      page.filled += length;
      if (page.filled == PAGE_BYTES) {
        admitBegun(keyAt(position), page);
        partial.remove(keyAt(position));
      }
    }
  }

  private void admitBegun(long key, PartialPage page) {
    pages.put(key, page.bytes, 0, page.filled, Tier.SPARE);
  }

  @Override
  public void sync() {
    stored.sync();
    use(cache.disk().openBulk(Objects.requireNonNull(unsyncedName)), false)
        .forEach(Disk.File::close);
    synchronized (this) {
      partial.forEach(this::admitBegun);
      partial.clear();
    }
    unsyncedName = null;
  }

  /** Reads whichever file has the name now. A read that is under way fails, and is tried again. */
  public void reopen(String name) {
    use(cache.disk().openBulk(name), true).forEach(Disk.File::close);
    forget(0, size);
    size = stored.size();
  }

  /** Returns the handles to close. */
  private synchronized List<Disk.File> use(Disk.File fresh, boolean alone) {
    if (closed) {
      return List.of(fresh);
    }
    List<Disk.File> old = alone ? List.copyOf(handles) : List.of();
    handles.removeAll(old);
    handles.add(fresh);
    stored = fresh;
    return old;
  }

  @Override
  public synchronized void close() {
    closed = true;
    forget(0, size);
    cache.noteChange();
    handles.forEach(Disk.File::close);
    handles.clear();
  }
}

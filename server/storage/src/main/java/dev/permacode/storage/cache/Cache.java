package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.storage.cache.DiskQueue.Operation;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The one way to a node's strings and indexes. It has memory of its own, which other work on the
 * machine can't take, and reads the disk around the kernel's cache. It vouches for no byte: readers
 * check what they copy out of it (R4).
 */
public final class Cache {
  private static final int LEAST_DEPTH = 8;
  private static final int MOST_DEPTH = 32;

  /** Each read under way takes a thread and buffers, so a small cache has few. */
  private static final int PAGES_PER_READER = 512;

  private static final int PAGES_PER_FILL = 8192;

  final PageTable pages;
  private final Disk disk;
  private final DiskQueue queue;
  private final AtomicLong files = new AtomicLong();

  /** The reads are those of the disk, since the node started. */
  public record Usage(long capacityBytes, long heldBytes, long reads, long bytesRead) {}

  public Cache(Scheduler scheduler, Disk disk, long bytes) {
    this.disk = disk;
    this.pages = new PageTable(disk.newCacheMemory(bytes));
    int depth = Math.clamp(pages.capacity() / PAGES_PER_READER, LEAST_DEPTH, MOST_DEPTH);
    this.queue = new DiskQueue(scheduler, depth);
  }

  public long capacity() {
    return (long) pages.capacity() * PAGE_BYTES;
  }

  public Disk disk() {
    return disk;
  }

  public CachedFile open(String name) {
    return new CachedFile(this, files.incrementAndGet(), disk.openBulk(name), null);
  }

  /** See {@link Disk#createBulk}. It must keep its name until it is synced. */
  public CachedFile createBulk(String name, Priority priority) {
    Disk.File stored = disk.createBulk(name, queue.turnsToWrite(priority));
    return new CachedFile(this, files.incrementAndGet(), stored, name);
  }

  /** How many pages one {@link #fetch} can count on keeping until it has read them. */
  public int batchPages() {
    return Math.max(1, pages.share(Tier.ASKED));
  }

  /**
   * Brings the ranges into the cache, in as little of the disk's time as it can, and clears the
   * list. What can't be read is left out, for the reader to find.
   */
  public void fetch(Ranges ranges, Priority priority) {
    boolean forLookups = priority == Priority.LOAD;
    Tier tier = forLookups ? Tier.ASKED : Tier.SPARE;
    ReadPlan plan = null;
    for (int i = 0; i < ranges.count(); i++) {
      CachedFile file = ranges.file(i);
      for (long key = ranges.firstKey(i), last = ranges.lastKey(i); key <= last; key++) {
        if (!pages.use(key, tier)) {
          plan = plan == null ? new ReadPlan() : plan;
          plan.add(file, key);
        }
      }
    }
    ranges.clear();
    if (plan != null) {
      // More would push each other out before they were used.
      int most =
          forLookups ? pages.share(Tier.ASKED) + pages.room(Tier.KEPT) : pages.share(Tier.SPARE);
      read(plan, most, tier, priority);
    }
  }

  /**
   * Says what the next loads will need, the most useful first, and reads as much of it as fits.
   * That stays until the next call, whatever else is read. For one thread at a time.
   */
  public void keep(Ranges ranges, BooleanSupplier mayGoOn) {
    int kept = pages.share(Tier.KEPT);
    BitSet frames = new BitSet();
    ranges.forPages(0, kept, (_, key) -> frames.set(pages.find(key)));
    pages.keepOnly(frames);
    fill(ranges, 0, kept, Tier.KEPT, mayGoOn);
    fill(ranges, kept, kept + pages.share(Tier.ASKED), Tier.ASKED, mayGoOn);
  }

  /** Reads ranges, in the order given, into memory that nothing else wants. */
  public void fillUnused(Ranges ranges, BooleanSupplier mayGoOn) {
    if (pages.room(Tier.SPARE) > 0) {
      fill(ranges, 0, pages.capacity(), Tier.SPARE, mayGoOn);
    }
  }

  private void fill(Ranges ranges, int fromPage, int toPage, Tier tier, BooleanSupplier mayGoOn) {
    long end = Math.min(toPage, ranges.pages());
    for (int from = fromPage; from < end && mayGoOn.getAsBoolean(); from += PAGES_PER_FILL) {
      ReadPlan plan = new ReadPlan();
      int room = pages.room(tier);
      ranges.forPages(
          from,
          Math.min(toPage, from + PAGES_PER_FILL),
          (file, key) -> {
            if (!pages.raise(key, tier) && plan.count() < room) {
              plan.add(file, key);
            }
          });
      read(plan, PAGES_PER_FILL, tier, Priority.UPKEEP);
    }
  }

  private void read(ReadPlan plan, int mostPages, Tier tier, Priority priority) {
    queue.run(plan.reads(queue.bytesPerOperation(), mostPages, tier), priority);
  }

  /**
   * Takes the memory that the next load will fill. Left to that load, all of its threads would meet
   * at each fresh huge page, and each would clear one.
   */
  public void prepareToGrow() {
    pages.prepareToGrow();
  }

  /** Gives one read of the disk its turn. It need not be of a cached file. */
  public void inTurn(Priority priority, int bytes, Runnable read) {
    queue.run(List.of(new Operation(bytes, read)), priority);
  }

  /** Rises whenever a file is opened or closed, after which a {@link #keep} may gain something. */
  public long changes() {
    return files.get();
  }

  void noteClosed() {
    files.incrementAndGet();
  }

  public Usage usage() {
    long capacity = (long) pages.capacity() * PAGE_BYTES;
    long unused = (long) pages.room(Tier.SPARE) * PAGE_BYTES;
    return new Usage(capacity, capacity - unused, queue.reads(), queue.bytesRead());
  }
}

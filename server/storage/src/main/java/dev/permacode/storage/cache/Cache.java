package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.storage.cache.ReadQueue.Read;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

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

  private static final int PAGES_PER_FILL = 4096;

  final PageTable pages;
  private final Disk disk;
  private final ReadQueue queue;
  private final AtomicLong files = new AtomicLong();

  /** The reads are those of the disk, since the node started. */
  public record Usage(long capacityBytes, long heldBytes, long reads, long bytesRead) {}

  public Cache(Scheduler scheduler, Disk disk, long bytes) {
    this.disk = disk;
    this.pages = new PageTable(disk.newCacheMemory(bytes));
    int depth = Math.clamp(pages.capacity() / PAGES_PER_READER, LEAST_DEPTH, MOST_DEPTH);
    this.queue = new ReadQueue(scheduler, depth);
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
  public CachedFile createBulk(String name) {
    return new CachedFile(this, files.incrementAndGet(), disk.createBulk(name), name);
  }

  /** How many pages one {@link #fetch} can count on keeping until it has read them. */
  public int batchPages() {
    return Math.max(1, pages.share(Tier.STRINGS));
  }

  /**
   * Brings the ranges into the cache, in as little of the disk's time as it can, and clears the
   * list. What can't be read is left out, for the reader to find.
   */
  public void fetch(Ranges ranges, Priority priority) {
    boolean forLookups = priority == Priority.LOAD;
    ReadPlan plan = null;
    for (int i = 0; i < ranges.count(); i++) {
      CachedFile file = ranges.file(i);
      Tier tier = file.tier(forLookups);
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
      int most = forLookups ? pages.capacity() / 2 : pages.share(Tier.SPARE);
      read(plan, most, file -> file.tier(forLookups), priority);
    }
  }

  /**
   * Reads ranges ahead of need, in the order given, for as long as that pushes out nothing that is
   * worth as much. Clears the list.
   *
   * @param forLookups whether lookups are expected there. Other ranges get only unused memory.
   */
  public void fill(Ranges ranges, boolean forLookups, BooleanSupplier mayGoOn) {
    Function<CachedFile, Tier> tiers = file -> file.tier(forLookups);
    ReadPlan plan = new ReadPlan();
    // Beyond these, what is cached by chance is not worth keeping either.
    int left =
        forLookups || pages.room(Tier.SPARE) > 0 ? pages.capacity() - pages.share(Tier.SPARE) : 0;
    for (int i = 0; i < ranges.count() && left > 0 && mayGoOn.getAsBoolean(); i++) {
      CachedFile file = ranges.file(i);
      Tier tier = tiers.apply(file);
      int room = pages.room(tier);
      for (long key = ranges.firstKey(i), last = ranges.lastKey(i);
          key <= last && left > 0;
          key++, left--) {
        if (!pages.raise(key, tier) && plan.count() < room) {
          plan.add(file, key);
        }
        if (plan.count() == PAGES_PER_FILL) {
          read(plan, PAGES_PER_FILL, tiers, Priority.UPKEEP);
          plan = new ReadPlan();
          room = pages.room(tier);
        }
      }
    }
    ranges.clear();
    read(plan, PAGES_PER_FILL, tiers, Priority.UPKEEP);
  }

  private void read(
      ReadPlan plan, int mostPages, Function<CachedFile, Tier> tiers, Priority priority) {
    queue.run(plan.reads(queue.bytesPerOperation(), mostPages, tiers), priority);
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
    queue.run(List.of(new Read(bytes, read)), priority);
  }

  /** Rises whenever a file is opened or closed, after which a {@link #fill} may gain something. */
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

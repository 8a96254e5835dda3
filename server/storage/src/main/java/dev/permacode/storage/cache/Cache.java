package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Memory;
import dev.permacode.core.env.Scheduler;
import dev.permacode.records.ReadPrice;
import dev.permacode.storage.cache.DiskQueue.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The one way to a node's strings and indexes. It has memory of its own, which other work on the
 * machine can't take, and reads the disk around the kernel's cache. It vouches for no byte: readers
 * check what they copy out of it (R4).
 */
public final class Cache {
  private static final int LEAST_DEPTH = 8;
  private static final int MOST_DEPTH = 128;

  /** Each read under way takes a thread and buffers, so a small cache has few. */
  private static final int PAGES_PER_READER = 512;

  private static final int PAGES_PER_FILL = 8192;

  /** A step's pages are on the heap for a moment. */
  private static final int MOST_PAGES_IN_A_STEP = 512;

  /** Of 3 GB, that holds two days' returning strings. More gains nothing: journal/cache.md. */
  private static final int PAGES_PER_PAGE_OF_PAIRS = 20;

  final PageTable pages;
  private final PairTable pairs;
  private final PopularTable popular;
  private final List<Ranges> keptForNow = new CopyOnWriteArrayList<>();
  private final LaterReads later = new LaterReads();
  private final Scheduler scheduler;
  private final Disk disk;
  private final int searches;
  private final DiskQueue queue;
  private final AtomicLong files = new AtomicLong();
  private final AtomicLong misses = new AtomicLong();

  /** The reads are those of the disk. They and the hits count from when the node started. */
  public record Usage(
      long capacityBytes, long heldBytes, long reads, long bytesRead, long pairHits) {}

  public Cache(Scheduler scheduler, Disk disk, long bytes) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.searches = scheduler.parallelism() + 1;
    Memory memory = disk.newCacheMemory(bytes);
    this.popular = new PopularTable(memory);
    this.pages = new PageTable(memory, popular.start());
    this.pairs = new PairTable(memory);
    int mostDepth = Math.clamp(pages.capacity() / PAGES_PER_READER, LEAST_DEPTH, MOST_DEPTH);
    this.queue = new DiskQueue(scheduler, mostDepth, disk::mostReadsTogether);
  }

  public long capacity() {
    return (long) pages.capacity() * PAGE_BYTES;
  }

  public PairTable pairs() {
    return pairs;
  }

  public PopularTable popular() {
    return popular;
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

  /** They have room once a {@link #keep} has named them. */
  public UnsavedPages newUnsavedPages(int count) {
    return new UnsavedPages(this, files.incrementAndGet() << CachedFile.PAGE_BITS, count);
  }

  /** How much a {@link #keep} has room for, beside the pairs. */
  public long leastKeptBytes() {
    int others = pages.share(Tier.SPARE) + pages.share(Tier.ASKED) + pagesOfPairs();
    return (long) (pages.capacity() - others) * PAGE_BYTES;
  }

  private int pagesOfPairs() {
    return Math.ceilDiv(pages.capacity(), PAGES_PER_PAGE_OF_PAIRS);
  }

  /**
   * What one search may hold on the heap, so that all of a load's take as much as a 32nd of this.
   */
  public long bytesForASearch() {
    return capacity() / 32 / searches;
  }

  /** How many pages a reader can count on keeping from one {@link #fetch} to the next. */
  public int batchPages() {
    return Math.max(1, pages.share(Tier.ASKED));
  }

  /**
   * Brings the ranges into the cache, in as little of the disk's time as it can, and clears the
   * list. They should be read in the order given, since of many only the first are brought at once.
   * What can't be read is left out, for the reader to find.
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
    if (plan == null) {
      return;
    }
    if (forLookups) {
      noteMiss();
    }
    List<PageRead> reads =
        plan.reads(queue.priceForALoad(), Math.min(mostPagesInARead(), batchPages() / 2));
    // More would push each other out before they were used.
    int room = forLookups ? pages.room(Tier.KEPT) / 4 : pages.share(tier);
    if (!forLookups || plan.count() <= room) {
      read(inSteps(reads, room).getFirst(), tier, priority);
      return;
    }
    List<List<PageRead>> steps =
        inSteps(reads, Math.min(pages.share(tier) / 4, MOST_PAGES_IN_A_STEP));
    if (steps.size() > 1) {
      later.add(steps.subList(1, steps.size()));
    }
    readStep(steps.getFirst());
  }

  private static List<List<PageRead>> inSteps(List<PageRead> reads, int pagesInEach) {
    List<List<PageRead>> steps = new ArrayList<>();
    for (int from = 0, to = 0; from < reads.size(); from = to) {
      for (int count = 0; to < reads.size() && count <= pagesInEach; to++) {
        count += reads.get(to).keys.length;
      }
      steps.add(List.copyOf(reads.subList(from, to)));
    }
    return steps;
  }

  /** Returns whether a fetch had left this page for later. */
  boolean readPlanned(long key) {
    List<PageRead> step = later.take(key);
    readStep(step);
    return !step.isEmpty();
  }

  /** The pages enter together at the end, or other searches' would push out the first of them. */
  private void readStep(List<PageRead> step) {
    run(step, group -> PageRead.readAll(group, disk, pages, Tier.ASKED), Priority.LOAD);
    for (PageRead read : step) {
      read.admit(Tier.ASKED);
      Arrays.stream(read.keys).forEach(key -> pages.use(key, Tier.ASKED));
    }
  }

  private void read(List<PageRead> reads, Tier tier, Priority priority) {
    run(
        reads,
        group -> {
          PageRead.readAll(group, disk, pages, tier);
          group.forEach(read -> read.admit(tier));
        },
        priority);
  }

  /** A load's small reads go to the disk in groups, each no larger than one long read. */
  private void run(List<PageRead> reads, Consumer<List<PageRead>> work, Priority priority) {
    int mostReads = priority == Priority.LOAD ? queue.mostReadsInAGroup() : 1;
    int mostBytes = mostPagesInARead() * PAGE_BYTES;
    List<Operation> operations = new ArrayList<>();
    for (int from = 0, to = 0; from < reads.size(); from = to) {
      int bytes = reads.get(to++).bytes();
      while (to < Math.min(reads.size(), from + mostReads)
          && bytes + reads.get(to).bytes() <= mostBytes) {
        bytes += reads.get(to++).bytes();
      }
      List<PageRead> group = reads.subList(from, to);
      operations.add(new Operation(group.size(), bytes, () -> work.accept(group)));
    }
    queue.run(operations, priority);
  }

  /**
   * Says what the next loads will need, the most useful first, and reads as much of it as fits.
   * That stays until the next call, whatever else is read. For one thread at a time.
   *
   * @param unsaved these come before all else, and must fit
   */
  public void keep(Collection<UnsavedPages> unsaved, Ranges ranges, BooleanSupplier mayGoOn) {
    // While half of the strings fit, the rest are scanned, and pairs would save no read.
    boolean lending = !pairs.hasMemory() && ranges.pages() > 2L * pages.capacity();
    if (lending) {
      pages.setAside(pagesOfPairs());
    } else if (pairs.hasMemory() && ranges.pages() < pages.capacity()) {
      pages.takeBack(pairs.moveTo(new long[0]));
    }
    Ranges forNow = new Ranges();
    keptForNow.forEach(forNow::addAll);
    Ranges wanted = forNow.first(pages.capacity() / 4);
    wanted.addAll(ranges);
    int unsavedPages = unsaved.stream().mapToInt(UnsavedPages::count).sum();
    Ranges fitting = wanted.first(pages.share(Tier.KEPT) - unsavedPages);
    BitSet frames = new BitSet();
    unsaved.stream().flatMapToLong(UnsavedPages::keys).forEach(key -> frames.set(pages.find(key)));
    fitting.forPages(0, Long.MAX_VALUE, (_, key) -> frames.set(pages.find(key)));
    pages.keepOnly(frames);
    if (lending) {
      pairs.moveTo(pages.lend());
    }
    fill(fitting, Tier.KEPT, mayGoOn);
  }

  /** While the work runs, each {@link #keep} puts these first, within a quarter of the cache. */
  public void keepDuring(Ranges ranges, Runnable work) {
    keptForNow.add(ranges);
    noteChange();
    try {
      work.run();
    } finally {
      keptForNow.remove(ranges);
      noteChange();
    }
  }

  /** Reads the first of the ranges into memory that nothing else wants. */
  public void fillUnused(Ranges ranges, BooleanSupplier mayGoOn) {
    if (pages.room(Tier.SPARE) > 0) {
      fill(ranges.first(pages.room(Tier.ASKED) + pages.share(Tier.SPARE)), Tier.SPARE, mayGoOn);
    }
  }

  private void fill(Ranges ranges, Tier tier, BooleanSupplier mayGoOn) {
    // First, or the reads would push out pages that are wanted further on.
    Ranges missing = new Ranges();
    for (int i = 0; i < ranges.count(); i++) {
      boolean isWhole = true;
      for (long key = ranges.firstKey(i), last = ranges.lastKey(i); key <= last; key++) {
        isWhole &= pages.raise(key, tier);
      }
      if (!isWhole) {
        missing.addFrom(ranges, i);
      }
    }
    for (long from = 0, end = missing.pages();
        from < end && mayGoOn.getAsBoolean();
        from += PAGES_PER_FILL) {
      ReadPlan plan = new ReadPlan();
      int room = pages.room(tier);
      missing.forPages(
          from,
          from + PAGES_PER_FILL,
          (file, key) -> {
            if (!pages.raise(key, tier) && plan.count() < room) {
              plan.add(file, key);
            }
          });
      read(plan.reads(queue.price(), mostPagesInARead()), tier, Priority.UPKEEP);
    }
  }

  /**
   * Takes the memory that the next load will fill. Left to that load, all of its threads would meet
   * at each fresh huge page, and each would clear one.
   */
  public void prepareToGrow() {
    pages.prepareToGrow();
  }

  /**
   * The listener hears each time that the disk ends something that this thread's work waits for, or
   * waits behind.
   */
  public <T> T observing(Runnable listener, Supplier<T> work) {
    return queue.observing(listener, work);
  }

  /**
   * Measures what the disk charges, by reading within these ranges for some seconds. If that
   * succeeds, reads are planned by the outcome from then on, and it returns true.
   */
  public boolean tryDisk(Ranges ranges, BooleanSupplier mayGoOn) {
    Optional<ReadPrice> found = new DiskTrial(scheduler, disk, queue, ranges, mayGoOn).price();
    setTriedPrice(found.or(this::triedPrice));
    return found.isPresent();
  }

  /** Empty until a {@link #tryDisk} has succeeded. */
  public Optional<ReadPrice> triedPrice() {
    return queue.triedPrice;
  }

  /** For what an earlier process found. */
  public void setTriedPrice(Optional<ReadPrice> price) {
    queue.triedPrice = price;
  }

  /** Gives one read of the disk its turn. It need not be of a cached file. */
  public void inTurn(Priority priority, int bytes, Runnable read) {
    queue.run(List.of(new Operation(bytes, read)), priority);
  }

  /** Rises whenever a {@link #keep} may gain something, as when a file is opened or closed. */
  public long changes() {
    return files.get();
  }

  /** Rises whenever a lookup needs a page that is not here. */
  public long misses() {
    return misses.get();
  }

  void noteMiss() {
    misses.incrementAndGet();
  }

  int mostPagesInARead() {
    return queue.mostPagesInARead();
  }

  void noteChange() {
    files.incrementAndGet();
  }

  /** From the disk, since the start. */
  public long bytesRead() {
    return queue.bytesRead();
  }

  public Usage usage() {
    long capacity = (long) pages.capacity() * PAGE_BYTES;
    long unused = (long) pages.room(Tier.SPARE) * PAGE_BYTES;
    return new Usage(capacity, capacity - unused, queue.reads(), queue.bytesRead(), pairs.hits());
  }
}

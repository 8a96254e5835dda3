package dev.permacode.storage;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.records.ReadPrice;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.CachedFile;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Reads scattered pages through the cache as fast as a real disk allows, with one search on each
 * core. It prints the rate and the processor's time, and checks every page.
 *
 * <p>Arguments: a folder, the file's MiB, and the cache's MiB. The file stays, for the next run.
 */
final class ReadBenchmark {
  private static final String FILE = "pages";
  private static final int ROUNDS = 6;
  private static final int SEARCHES_PER_ROUND = 400;
  private static final int PAGES_PER_SEARCH = 1000;

  private ReadBenchmark() {}

  static void main(String[] args) {
    Scheduler scheduler = new SystemScheduler();
    Disk disk = new DirectDisk(Path.of(args[0]), 1 << 30);
    if (!disk.list().contains(FILE)) {
      write(disk, Long.parseLong(args[1]) << 20);
    }
    Cache cache = new Cache(scheduler, disk, Long.parseLong(args[2]) << 20);
    // No gap is read across, so each page costs a read.
    cache.setTriedPrice(Optional.of(new ReadPrice(PAGE_BYTES, 0)));
    CachedFile file = cache.open(FILE);
    for (int round = 0; round < ROUNDS; round++) {
      long firstSeed = (long) round * SEARCHES_PER_ROUND;
      long before = cache.usage().reads();
      long start = scheduler.nanoTime();
      long coreStart = coreNanos();
      scheduler.parallel(
          SEARCHES_PER_ROUND, scheduler.parallelism(), i -> search(cache, file, firstSeed + i));
      double reads = (double) (cache.usage().reads() - before);
      System.out.printf(
          "%.0f reads a second, %.1f core-us each%n",
          1e9 * reads / (double) scheduler.since(start).toNanos(),
          (double) (coreNanos() - coreStart) / 1e3 / reads);
    }
  }

  /** Each page starts with its place. */
  private static void write(Disk disk, long bytes) {
    ByteBuffer block = ByteBuffer.allocate(1 << 20);
    new SplittableRandom(1).nextBytes(block.array());
    try (Disk.File file = disk.createBulk(FILE)) {
      for (long at = 0; at < bytes; at += block.capacity()) {
        for (int page = 0; page < block.capacity(); page += PAGE_BYTES) {
          block.putLong(page, at + page);
        }
        file.write(at, block.array(), 0, block.capacity());
      }
      file.sync();
    }
  }

  private static void search(Cache cache, CachedFile file, long seed) {
    long[] places =
        new SplittableRandom(seed)
            .longs(PAGES_PER_SEARCH, 0, file.size() / PAGE_BYTES)
            .map(page -> page * PAGE_BYTES)
            .sorted()
            .toArray();
    Ranges ranges = new Ranges();
    for (long place : places) {
      ranges.add(file, place, Long.BYTES);
    }
    cache.fetch(ranges, Priority.LOAD);
    ByteBuffer found = ByteBuffer.allocate(Long.BYTES);
    for (long place : places) {
      file.read(place, found.array(), 0, Long.BYTES);
      if (found.getLong(0) != place) {
        throw new AssertionError("The page at " + place + " is another's.");
      }
    }
  }

  private static long coreNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}

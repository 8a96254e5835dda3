package dev.permacode.storage.cache;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.Digests;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.records.ReadPrice;
import dev.permacode.storage.cache.DiskQueue.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Measures a disk's two limits, with a few seconds each of short, long and middling reads. {@link
 * DiskRates} can't learn them well from a dense node's loads, whose reads are all about as long as
 * its last guess made them. See journal/quick-disks.md.
 */
final class DiskTrial {
  /** Batches double until one takes so long. The earlier ones use up any short burst. */
  private static final Duration LEAST_TIME = Duration.ofSeconds(1);

  private static final int FIRST_BATCH = 8;

  /** A batch that would read the files more often says more of the device's cache than of it. */
  private static final int MOST_PASSES = 4;

  private static final int MOST_BATCH = 1 << 20;

  /** A batch counts if other work adds at most one read or byte to so many. */
  private static final int OWN_PER_FOREIGN = 10;

  /** Of one batch, during which other work came to so many more of its reads. */
  private record Timing(Duration took, long foreign) {
    boolean isLongEnough() {
      return took.compareTo(LEAST_TIME) >= 0;
    }
  }

  private final Scheduler scheduler;
  private final Disk disk;
  private final DiskQueue queue;
  private final Ranges ranges;
  private final BooleanSupplier mayGoOn;
  private final AtomicBoolean failed = new AtomicBoolean();

  /** It reads within the ranges, and keeps nothing. */
  DiskTrial(
      Scheduler scheduler, Disk disk, DiskQueue queue, Ranges ranges, BooleanSupplier mayGoOn) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.queue = queue;
    this.ranges = ranges;
    this.mayGoOn = mayGoOn;
  }

  /** Empty if it was disturbed, or the files are small. */
  Optional<ReadPrice> price() {
    return nanosPerRead(1)
        .flatMap(
            shortest ->
                nanosPerRead(ReadPlan.MAX_PAGES)
                    .flatMap(longest -> price(shortest, longest / ReadPlan.MAX_PAGES)));
  }

  /** Reads that meet both limits at once show how far the limits share the disk's time. */
  private Optional<ReadPrice> price(double nanosPerRead, double nanosPerPage) {
    long exact = Math.round(nanosPerRead / nanosPerPage * PAGE_BYTES);
    int bytesPerRead = Math.clamp(exact, PAGE_BYTES, ReadPlan.MAX_BYTES);
    int pages = Math.clamp(Math.ceilDiv(bytesPerRead, PAGE_BYTES), 2, ReadPlan.MAX_PAGES);
    double ifSeparate = Math.max(nanosPerRead, pages * nanosPerPage);
    double ifShared = nanosPerRead + (pages - 1) * nanosPerPage;
    return nanosPerRead(pages)
        .map(
            nanos -> {
              double sharing = Math.min(1, (nanos - ifSeparate) / (ifShared - ifSeparate));
              return sharing > 0 && ifShared > ifSeparate
                  ? new ReadPrice(bytesPerRead, (int) (bytesPerRead / sharing - PAGE_BYTES))
                  : ReadPrice.ofSeparateLimits(bytesPerRead);
            });
  }

  private Optional<Double> nanosPerRead(int pages) {
    long most = Math.min(MOST_BATCH, MOST_PASSES * ranges.pages() / pages);
    for (int count = FIRST_BATCH; count <= most && mayGoOn.getAsBoolean(); count *= 2) {
      Timing timing = time(count, pages);
      if (timing.isLongEnough()) {
        // A busy processor or a pause can only slow a batch, so the quicker of two counts.
        Timing again = time(count, pages);
        timing = again.took.compareTo(timing.took) < 0 ? again : timing;
      }
      if (failed.get()) {
        break;
      } else if (timing.isLongEnough()) {
        return timing.foreign * OWN_PER_FOREIGN <= count
            ? Optional.of((double) timing.took.toNanos() / (double) (count + timing.foreign))
            : Optional.empty();
      }
    }
    return Optional.empty();
  }

  private Timing time(int count, int pages) {
    List<Operation> batch = batchOf(count, pages);
    long reads = queue.reads() + count;
    long bytes = queue.bytesRead() + (long) count * pages * PAGE_BYTES;
    long start = scheduler.nanoTime();
    queue.run(batch, Priority.LOAD);
    // Of the two, only the limit that these reads meet matters.
    long foreign =
        pages == 1 ? queue.reads() - reads : (queue.bytesRead() - bytes) / pages / PAGE_BYTES;
    return new Timing(scheduler.since(start), foreign);
  }

  private List<Operation> batchOf(int count, int pages) {
    int together = Math.min(queue.mostReadsInAGroup(), ReadPlan.MAX_PAGES / pages);
    List<Operation> batch = new ArrayList<>();
    long firstSeed = scheduler.randomLong();
    for (int left = count; left > 0; left -= together) {
      int reads = Math.min(left, together);
      long seed = firstSeed + left;
      batch.add(new Operation(reads, reads * pages * PAGE_BYTES, () -> read(reads, pages, seed)));
    }
    return batch;
  }

  private void read(int count, int pages, long seed) {
    List<Disk.Read> reads = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long draw = Digests.mix(seed - i);
      int range = (int) Math.unsignedMultiplyHigh(draw, ranges.count());
      long first = ranges.firstKey(range);
      first += Math.floorMod(draw, Math.max(1, ranges.lastKey(range) + 1 - first - pages));
      Disk.Read read = ranges.file(range).readOf(first, first + pages, 0);
      if (read == null) {
        failed.set(true);
        return;
      }
      reads.add(read);
    }
    for (boolean done : disk.readTogether(reads)) {
      failed.compareAndSet(false, !done);
    }
  }
}

package dev.permacode.storage.cache;

import dev.permacode.core.env.Memory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.DoubleSummaryStatistics;
import java.util.Queue;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Learns what the disk charges. It has a limit on operations and one on bytes, and while reads are
 * waiting it runs at one of them. So the best recent rate of each kind is taken for its limit.
 * Cloud volumes burst, so it learns only at the disk's usual speed, and starts afresh when that
 * falls. Not thread-safe.
 */
final class DiskRates {
  /** A common cloud volume: 125 MiB and 3,000 operations a second. */
  private static final int FIRST_GUESS = 43 << 10;

  private static final double FIRST_GUESS_OF_RATE = 3e-6;

  /** However fast the disk, a read takes a core about this long to start and to end. */
  private static final double CORE_NANOS_PER_READ = 16_000;

  private static final int READS_PER_SAMPLE = 256;
  private static final int SAMPLES = 16;

  /** Noise leaves two samples of one disk closer than this. See journal/aged-hours.md. */
  private static final double CLEARLY_SLOWER = 1.5;

  /** More than one pause can slow. */
  private static final int SAMPLES_THAT_SHOW_A_CHANGE = 3;

  /** So long that a moment's burst at the start of each load hardly moves the usual rates. */
  private static final double NANOS_REMEMBERED = 8e9;

  /** Rates for each nanosecond. */
  private record Sample(double operations, double bytes) {
    /** Shorter or longer reads would lower only one of the rates. */
    boolean isOfASlowerDiskThan(Sample other) {
      return CLEARLY_SLOWER * operations < other.operations && CLEARLY_SLOWER * bytes < other.bytes;
    }

    Sample towards(Sample other, double share) {
      return new Sample(
          operations + share * (other.operations - operations),
          bytes + share * (other.bytes - bytes));
    }
  }

  /** A steep rise of the figure, which a burst of bytes alone may have caused. */
  private static final class Jump {
    final int figureBefore;
    Sample limits;
    double nanosSince;
    int shortInARow;

    Jump(int figureBefore, Sample limits) {
      this.figureBefore = figureBefore;
      this.limits = limits;
    }
  }

  private final Queue<Sample> samples = new ArrayDeque<>();
  private final double leastNanosPerRead;
  private int bytesPerOperation = FIRST_GUESS;
  private @Nullable Jump inDoubt;
  private Sample usual = new Sample(0, 0);
  private Sample latest = usual;
  private double nanosOfUsual;
  private int slowInARow;
  private long startNanos;
  private int reads = -1;
  private long bytes;

  /** Reads may have half of the cores. The searches that wait for them need the rest. */
  DiskRates(int cores) {
    this.leastNanosPerRead = CORE_NANOS_PER_READ / Math.max(1, cores / 2);
  }

  /** How many reads the disk ends in that time. One slow sample is enough to lower it. */
  long readsIn(Duration time) {
    double rate =
        nanosOfUsual == 0 ? FIRST_GUESS_OF_RATE : Math.min(usual.operations, latest.operations);
    return Math.round(rate * (double) time.toNanos());
  }

  /** About how long a read of this length takes the disk, at this price of an operation. */
  Duration timeFor(int length, int bytesPerRead) {
    double bytesPerNano =
        nanosOfUsual == 0
            ? FIRST_GUESS_OF_RATE * FIRST_GUESS
            : Math.max(latest.bytes, latest.operations * bytesPerRead);
    return Duration.ofNanos(Math.round(length / bytesPerNano));
  }

  /** How many bytes take the disk as long as one operation does. */
  int bytesPerOperation() {
    return bytesPerOperation;
  }

  /** For so many reads that ended together, of this length in all. */
  void noteReads(int count, int length, long endNanos, boolean atALimit) {
    // The first reads at a limit only start the clock.
    reads = !atALimit ? -1 : reads < 0 ? 0 : reads + count;
    bytes += length;
    if (reads >= READS_PER_SAMPLE) {
      double nanos = (double) Math.max(1, endNanos - startNanos);
      add(new Sample(reads / nanos, bytes / nanos));
      reads = 0;
    }
    if (reads == 0) {
      startNanos = endNanos;
      bytes = 0;
    }
  }

  private void add(Sample sample) {
    latest = sample;
    if (inDoubt != null) {
      judge(inDoubt, sample);
    }
    if (sample.isOfASlowerDiskThan(usual)) {
      if (++slowInARow < SAMPLES_THAT_SHOW_A_CHANGE) {
        return;
      }
      // Reads are as long as the figure makes them, so they would never show that it is wrong.
      bytesPerOperation = FIRST_GUESS;
      inDoubt = null;
      samples.clear();
      nanosOfUsual = 0;
    }
    slowInARow = 0;
    double nanos = READS_PER_SAMPLE / sample.operations;
    nanosOfUsual = Math.min(NANOS_REMEMBERED, nanosOfUsual) + nanos;
    usual = usual.towards(sample, nanos / nanosOfUsual);
    if (usual.isOfASlowerDiskThan(sample)) {
      samples.clear();
    } else {
      learnFrom(sample);
    }
  }

  /** Undoes the jump if the disk soon falls short of both of the limits that it rests on. */
  private void judge(Jump jump, Sample sample) {
    jump.shortInARow = sample.isOfASlowerDiskThan(jump.limits) ? jump.shortInARow + 1 : 0;
    jump.nanosSince += READS_PER_SAMPLE / sample.operations;
    if (jump.shortInARow == SAMPLES_THAT_SHOW_A_CHANGE) {
      bytesPerOperation = jump.figureBefore;
      samples.clear();
      inDoubt = null;
    } else if (jump.shortInARow == 0 && jump.nanosSince > NANOS_REMEMBERED) {
      inDoubt = null;
    }
  }

  private void learnFrom(Sample sample) {
    samples.add(sample);
    if (samples.size() > SAMPLES) {
      samples.remove();
    }
    // Small reads alone say nothing of the limit on bytes, nor large ones of that on operations.
    DoubleSummaryStatistics sizes = summary(each -> each.bytes / each.operations);
    if (sizes.getMin() <= bytesPerOperation && bytesPerOperation <= sizes.getMax()) {
      double nanosPerRead = Math.max(leastNanosPerRead, 1 / summary(Sample::operations).getMax());
      Sample limits = new Sample(1 / nanosPerRead, summary(Sample::bytes).getMax());
      long ratio = (long) (limits.bytes * nanosPerRead);
      if (inDoubt != null) {
        inDoubt.limits = limits;
      } else if (ratio > CLEARLY_SLOWER * bytesPerOperation) {
        inDoubt = new Jump(bytesPerOperation, limits);
      }
      bytesPerOperation = Math.clamp(ratio, Memory.PAGE_BYTES, ReadPlan.MAX_BYTES);
    }
  }

  private DoubleSummaryStatistics summary(ToDoubleFunction<Sample> figure) {
    return samples.stream().mapToDouble(figure).summaryStatistics();
  }
}

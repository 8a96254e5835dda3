package dev.permacode.server.replica;

import static java.util.function.LongUnaryOperator.identity;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** Notes the operations on a node's disk that fail or hang, whoever began them. */
public final class DiskWatch {
  private static final Duration HUNG = Duration.ofSeconds(20);
  private static final long NONE = -1;

  private final Scheduler scheduler;
  private final AtomicLong operations = new AtomicLong();

  /** Since when each that is under way has been waiting for the disk. */
  private final ConcurrentSkipListMap<Long, LongSupplier> beganNanos =
      new ConcurrentSkipListMap<>();

  /** The largest file that an operation has failed on, since that was last asked. */
  private final AtomicLong failedAtBytes = new AtomicLong(NONE);

  public DiskWatch(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public <T> T call(Supplier<T> operation) {
    return call(0, identity(), operation);
  }

  private <T> T call(long fileBytes, LongUnaryOperator waitingSince, Supplier<T> operation) {
    long number = operations.incrementAndGet();
    long began = scheduler.nanoTime();
    beganNanos.put(number, () -> waitingSince.applyAsLong(began));
    try {
      return operation.get();
    } catch (PermacodeException e) {
      // A file that doesn't fit says nothing against the next.
      if (e.kind() != PermacodeException.Kind.DISK_FULL) {
        failedAtBytes.accumulateAndGet(fileBytes, Math::max);
      }
      throw e;
    } finally {
      beganNanos.remove(number);
    }
  }

  public void run(Runnable operation) {
    run(0, identity(), operation);
  }

  private void run(long fileBytes, LongUnaryOperator waitingSince, Runnable operation) {
    call(
        fileBytes,
        waitingSince,
        () -> {
          operation.run();
          return true;
        });
  }

  /** For a file that is being written. */
  public Disk.File watched(Disk.File file) {
    return new WatchedFile(file, identity());
  }

  /** For one that is written in turns. The wait for those says nothing against the disk. */
  public Disk.File watched(Disk.Turns turns, Function<Disk.Turns, Disk.File> create) {
    TimedTurns timed = new TimedTurns(turns);
    return new WatchedFile(create.apply(timed), timed::waitingSince);
  }

  boolean hasFailure() {
    return failedAtBytes.get() != NONE;
  }

  /** The size of the largest file that an operation has failed on since the last call, or 0. */
  long takeFailedSize() {
    return Math.max(0, failedAtBytes.getAndSet(NONE));
  }

  boolean hangs() {
    return beganNanos.values().stream()
        .anyMatch(began -> scheduler.since(began.getAsLong()).compareTo(HUNG) > 0);
  }

  /** A file takes one turn at a time. */
  private final class TimedTurns implements Disk.Turns {
    private final Disk.Turns turns;
    private volatile boolean givingWay;
    private volatile long changedNanos = scheduler.nanoTime();

    TimedTurns(Disk.Turns turns) {
      this.turns = turns;
    }

    @Override
    public void take(Runnable write) {
      during(true, () -> turns.take(() -> during(false, write)));
    }

    private void during(boolean state, Runnable work) {
      change(state);
      try {
        work.run();
      } finally {
        change(!state);
      }
    }

    private void change(boolean state) {
      changedNanos = scheduler.nanoTime();
      givingWay = state;
    }

    @Override
    public boolean givesWay() {
      return turns.givesWay();
    }

    long waitingSince(long began) {
      return givingWay ? scheduler.nanoTime() : Math.max(began, changedNanos);
    }
  }

  private final class WatchedFile implements Disk.File {
    private final Disk.File file;
    private final LongUnaryOperator waitingSince;

    /** A write may fail in the background, and then a later call says so. */
    private final AtomicLong end = new AtomicLong();

    WatchedFile(Disk.File file, LongUnaryOperator waitingSince) {
      this.waitingSince = waitingSince;
      this.file = file;
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
      run(
          end.accumulateAndGet(position + length, Math::max),
          waitingSince,
          () -> file.write(position, from, offset, length));
    }

    @Override
    public void sync() {
      run(end.get(), waitingSince, file::sync);
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      file.read(position, into, offset, length);
    }

    @Override
    public void close() {
      file.close();
    }
  }
}

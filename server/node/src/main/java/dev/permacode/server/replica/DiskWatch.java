package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Notes the operations on a node's disk that fail or hang, whoever began them. */
public final class DiskWatch {
  private static final Duration HUNG = Duration.ofSeconds(20);
  private static final long NONE = -1;

  private final Scheduler scheduler;
  private final AtomicLong operations = new AtomicLong();

  /** When each that is under way began, the oldest first. */
  private final ConcurrentSkipListMap<Long, Long> beganNanos = new ConcurrentSkipListMap<>();

  /** The largest file that an operation has failed on, since that was last asked. */
  private final AtomicLong failedAtBytes = new AtomicLong(NONE);

  public DiskWatch(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public <T> T call(Supplier<T> operation) {
    return call(0, operation);
  }

  private <T> T call(long fileBytes, Supplier<T> operation) {
    long number = operations.incrementAndGet();
    beganNanos.put(number, scheduler.nanoTime());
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
    run(0, operation);
  }

  private void run(long fileBytes, Runnable operation) {
    call(
        fileBytes,
        () -> {
          operation.run();
          return true;
        });
  }

  /** For a file that is being written. */
  public Disk.File watched(Disk.File file) {
    return new WatchedFile(file);
  }

  boolean hasFailure() {
    return failedAtBytes.get() != NONE;
  }

  /** The size of the largest file that an operation has failed on since the last call, or 0. */
  long takeFailedSize() {
    return Math.max(0, failedAtBytes.getAndSet(NONE));
  }

  boolean hangs() {
    Map.Entry<Long, Long> oldest = beganNanos.firstEntry();
    return oldest != null && scheduler.since(oldest.getValue()).compareTo(HUNG) > 0;
  }

  private final class WatchedFile implements Disk.File {
    private final Disk.File file;

    /** A write may fail in the background, and then a later call says so. */
    private final AtomicLong end = new AtomicLong();

    WatchedFile(Disk.File file) {
      this.file = file;
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
      run(
          end.accumulateAndGet(position + length, Math::max),
          () -> file.write(position, from, offset, length));
    }

    @Override
    public void sync() {
      run(end.get(), file::sync);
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

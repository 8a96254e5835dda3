package dev.permacode.formats;

import dev.permacode.core.env.InOrder;
import dev.permacode.core.env.Scheduler;
import java.io.Closeable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** The cores on which outputs make their pieces ahead of time. All of a process's may share one. */
public final class SpareCores {
  /** The memory that allows for one more piece under way. */
  private static final long BYTES_A_PIECE = 128 << 20;

  private final Scheduler scheduler;
  private final Semaphore pieces;
  private final AtomicInteger writers = new AtomicInteger();

  public SpareCores(Scheduler scheduler, long memoryBytes) {
    this.scheduler = scheduler;
    pieces = new Semaphore(Math.clamp(memoryBytes / BYTES_A_PIECE, 1, scheduler.parallelism()));
  }

  public <T> InOrder<T> inOrder(InOrder.Tasks<T> tasks) {
    return new InOrder<>(scheduler, pieces, tasks);
  }

  /** Counts the caller's core as busy with a file, until the result is closed. */
  public Closeable occupy() {
    writers.incrementAndGet();
    return writers::decrementAndGet;
  }

  /** Whether there is another core for each that is busy with a file. */
  public boolean areIdle() {
    return 2 * writers.get() <= scheduler.parallelism();
  }
}

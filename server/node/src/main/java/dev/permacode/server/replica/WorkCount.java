package dev.permacode.server.replica;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Work;
import dev.permacode.server.Ages;
import dev.permacode.storage.cache.Cache;

/** Counts work that waits, runs and is done. */
final class WorkCount {
  private final Scheduler scheduler;
  private final Cache cache;
  private final Ages steps;
  private long waiting;
  private long running;
  private long done;
  private long busyNanos;
  private long changedAtNanos;
  private long bytesRead;
  private long diskBytesAtChange;

  WorkCount(Scheduler scheduler, Cache cache) {
    this.cache = cache;
    this.scheduler = scheduler;
    this.steps = new Ages(scheduler);
  }

  void add(long amount) {
    change(amount, 0, 0);
  }

  void drop(long amount) {
    change(-amount, 0, 0);
  }

  /** Does so much of the work that waits. */
  void run(long amount, Runnable step) {
    change(-amount, amount, 0);
    try {
      steps.during(
          cache,
          () -> {
            step.run();
            return true;
          });
    } finally {
      change(0, -amount, amount);
    }
  }

  private synchronized void change(long moreWaiting, long moreRunning, long moreDone) {
    if (waiting + running == 0 || moreWaiting <= 0) {
      busyNanos += sinceChange();
      changedAtNanos = scheduler.nanoTime();
      long diskBytes = cache.bytesRead();
      bytesRead += readSinceChange(diskBytes);
      diskBytesAtChange = diskBytes;
    }
    waiting += moreWaiting;
    running += moreRunning;
    done += moreDone;
  }

  private long sinceChange() {
    return waiting + running == 0 ? 0 : scheduler.nanoTime() - changedAtNanos;
  }

  private long readSinceChange(long diskBytes) {
    return waiting + running == 0 ? 0 : diskBytes - diskBytesAtChange;
  }

  synchronized Work read() {
    long since = sinceChange();
    // A step that still reads is moving, however long ago it began.
    long stillNanos = running > 0 ? steps.oldestNanos() : since;
    return new Work(
        waiting,
        running,
        done,
        busyNanos + since,
        stillNanos,
        bytesRead + readSinceChange(cache.bytesRead()));
  }
}

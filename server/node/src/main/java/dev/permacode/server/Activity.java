package dev.permacode.server;

import dev.permacode.core.env.Scheduler;
import java.time.Duration;

/** When something last happened to a dictionary, or to a leader. */
public final class Activity {
  private static final Duration QUIET_AFTER = Duration.ofSeconds(30);
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long LAST_VISIT_SECONDS = 32;

  private final Scheduler scheduler;
  private volatile long notedNanos;

  public Activity(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.notedNanos = scheduler.nanoTime();
  }

  public void note() {
    notedNanos = scheduler.nanoTime();
  }

  public boolean isQuiet() {
    return scheduler.since(notedNanos).compareTo(QUIET_AFTER) >= 0;
  }

  /** In the first round after a change, and then after 1, 2, 4, 8, 16 and 32 seconds. */
  boolean wantsAVisit(long lastRoundNanos, long nowNanos) {
    long noted = notedNanos;
    long then = (lastRoundNanos - noted) / SECOND_NANOS;
    long now = (nowNanos - noted) / SECOND_NANOS;
    return noted - lastRoundNanos >= 0
        || (then < LAST_VISIT_SECONDS && Long.highestOneBit(now) != Long.highestOneBit(then));
  }
}

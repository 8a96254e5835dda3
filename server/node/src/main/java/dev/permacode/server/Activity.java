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

  /** Always in the first second after a change, and then after 2, 4, 8, 16 and 32. */
  boolean wantsAVisit(long lastRoundNanos, long nowNanos) {
    long then = (lastRoundNanos - notedNanos) / SECOND_NANOS;
    long now = (nowNanos - notedNanos) / SECOND_NANOS;
    return Math.min(then, now) < 1
        || (then < LAST_VISIT_SECONDS && now >= 2 * Long.highestOneBit(then));
  }
}

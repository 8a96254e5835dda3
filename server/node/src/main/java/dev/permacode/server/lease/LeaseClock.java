package dev.permacode.server.lease;

import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The time by which a lease runs out. The steady clock stands while a machine is suspended, and the
 * time of day may be set back, so this one advances by whichever has gone further. A leap of the
 * time of day can only end a lease early.
 */
public final class LeaseClock {
  /** Less than this is drift, or the time between the two readings. */
  private static final long LEAST_LEAP_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * @param lead of the time of day over the steady clock
   * @param leapt the sum of its forward leaps
   * @param lastLeap when the last was noticed, by the steady clock
   */
  private record Skew(long lead, long leapt, Optional<Long> lastLeap) {}

  private final Scheduler scheduler;
  private volatile Skew skew;

  public LeaseClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.skew = new Skew(lead(), 0, Optional.empty());
  }

  private long lead() {
    return TimeUnit.MILLISECONDS.toNanos(scheduler.now().toEpochMilli()) - scheduler.nanoTime();
  }

  private Skew skew() {
    Skew known = skew;
    return Math.abs(lead() - known.lead()) < LEAST_LEAP_NANOS ? known : measure();
  }

  private synchronized Skew measure() {
    long lead = lead();
    Skew last = skew;
    long leap = lead - last.lead();
    Skew next =
        leap >= LEAST_LEAP_NANOS
            ? new Skew(lead, last.leapt() + leap, Optional.of(scheduler.nanoTime()))
            : new Skew(lead, last.leapt(), last.lastLeap());
    skew = next;
    return next;
  }

  public long nanoTime() {
    return skew().leapt() + scheduler.nanoTime();
  }

  public Duration since(long nanos) {
    return Duration.ofNanos(nanoTime() - nanos);
  }

  /** Whether what the steady clock shows to be no older than this may be far older. */
  public boolean hasLeaptWithin(Duration time) {
    return skew().lastLeap().filter(it -> scheduler.since(it).compareTo(time) < 0).isPresent();
  }
}

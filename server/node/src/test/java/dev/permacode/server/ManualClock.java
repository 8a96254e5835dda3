package dev.permacode.server;

import dev.permacode.testkit.InlineScheduler;
import java.time.Duration;

/** Time passes only when the test says so, and tasks run on the caller's thread. */
public final class ManualClock extends InlineScheduler {
  public long seconds;

  /** How long callers have asked to sleep, in all. */
  public Duration slept = Duration.ZERO;

  @Override
  public long nanoTime() {
    return Duration.ofSeconds(seconds).toNanos();
  }

  @Override
  public void sleep(Duration duration) {
    slept = slept.plus(duration);
  }
}

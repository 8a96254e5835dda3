package dev.permacode.server.leader;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.ClusterStatus.Phase;
import dev.permacode.core.protocol.ClusterStatus.Phases;
import java.time.Duration;

/** Times a load's phases, which it may enter more than once. */
final class Stopwatch {
  private final Scheduler scheduler;
  private final long[] nanos = new long[Phase.values().length];
  private Phase phase = Phase.READING;
  private long countedToNanos;
  private boolean stopped;

  Stopwatch(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.countedToNanos = scheduler.nanoTime();
  }

  synchronized void enter(Phase next) {
    count();
    phase = next;
  }

  /** Returns when it was first stopped. */
  synchronized long stop() {
    count();
    stopped = true;
    return countedToNanos;
  }

  private void count() {
    if (!stopped) {
      long now = scheduler.nanoTime();
      nanos[phase.ordinal()] += now - countedToNanos;
      countedToNanos = now;
    }
  }

  synchronized Phase phase() {
    return phase;
  }

  synchronized Phases read() {
    count();
    return new Phases(
        millis(Phase.READING),
        millis(Phase.STAGING),
        millis(Phase.WAITING),
        millis(Phase.COMMITTING));
  }

  private long millis(Phase of) {
    return Duration.ofNanos(nanos[of.ordinal()]).toMillis();
  }
}

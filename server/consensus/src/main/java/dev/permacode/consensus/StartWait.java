package dev.permacode.consensus;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;

/** The time after a start in which a node listens, in case a cluster is running without it. */
final class StartWait {
  /** Time for a running leader to call a node that has just started. */
  private static final Duration TO_BE_CALLED = Duration.ofMillis(1200);

  private final Deadline listening;
  private final Deadline listeningAlone;

  StartWait(Scheduler scheduler, Setup setup) {
    this.listening =
        new Deadline(scheduler, setup.allNodes().isEmpty() ? TO_BE_CALLED : Duration.ZERO);
    this.listeningAlone =
        setup.allNodes().isEmpty()
            ? new Deadline(scheduler, Heartbeats.RESTING_INTERVAL.plusMillis(400))
            : listening;
  }

  /** Whether a cluster that this node's folder knows nothing of would have called it by now. */
  boolean hasListened() {
    return listening.passed();
  }

  /** The same, even if its leader is resting. */
  boolean hasListenedLong() {
    return listeningAlone.passed();
  }
}

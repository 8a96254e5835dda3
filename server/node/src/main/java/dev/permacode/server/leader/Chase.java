package dev.permacode.server.leader;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * How long commits wait for moving replicas to fetch the last versions, which they never would
 * beside steady loads. After a failure the next wait is longer, and loads first get their share.
 */
final class Chase {
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(5);
  private static final int MOST_ROUNDS = 16;

  /** The rest that follows each unit of time that was spent in vain. */
  private static final int REST = 3;

  private final Scheduler scheduler;
  private Duration patience = FIRST_PATIENCE;
  private Deadline rest;

  Chase(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.rest = new Deadline(scheduler, Duration.ZERO);
  }

  boolean isResting() {
    return !rest.passed();
  }

  /** Repeats a round, in the commit turn, until it says that all have arrived or time is up. */
  void run(BooleanSupplier round) {
    long start = scheduler.nanoTime();
    for (int rounds = 1; !round.getAsBoolean(); rounds++) {
      Duration spent = scheduler.since(start);
      if (rounds == MOST_ROUNDS || spent.compareTo(patience) >= 0) {
        patience = Collections.min(List.of(patience.multipliedBy(2), LONGEST_PATIENCE));
        // This process may have stood still for most of it.
        Duration inVain = Collections.min(List.of(spent, LONGEST_PATIENCE));
        rest = new Deadline(scheduler, inVain.multipliedBy(REST));
        return;
      }
    }
    patience = FIRST_PATIENCE;
  }
}

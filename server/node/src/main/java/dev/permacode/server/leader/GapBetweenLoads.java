package dev.permacode.server.leader;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a moment to change a dictionary's holders. That makes a staging load start its pass again,
 * so the change waits for those that were staging when it became due. It doesn't wait for ever, but
 * twice as long each time that it has to interrupt, so that a load of any size gets through.
 */
final class GapBetweenLoads {
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(10);

  private record Wait(Set<Long> attempts, Deadline end) {}

  private final Scheduler scheduler;
  private Duration patience = FIRST_PATIENCE;
  private @Nullable Wait pending;

  GapBetweenLoads(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Asked while a change is due, given the attempts that are staging or committing. */
  boolean hasCome(Set<Long> busy) {
    Wait current = pending != null ? pending : new Wait(busy, new Deadline(scheduler, patience));
    boolean finished = Collections.disjoint(current.attempts(), busy);
    if (!finished && !current.end().passed()) {
      pending = current;
      return false;
    }
    pending = null;
    patience = finished ? FIRST_PATIENCE : patience.multipliedBy(2);
    return true;
  }
}

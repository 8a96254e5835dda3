package dev.permacode.client;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Spares a stream its lookups while they find no call whose values are all known. They took a sixth
 * of the nodes' cores (journal/streams.md). A call that skipped its lookup gets it after all if the
 * loads stall, so that known values never depend on those.
 */
final class SkippedLookups {
  /** So many calls in a row must have had a new value. */
  private static final int LEAST_IN_VAIN = 16;

  private static final Duration UNTIL_THE_NEXT_TRIAL = Duration.ofSeconds(2);
  private static final Duration STALL = Duration.ofMillis(600);

  private final Scheduler scheduler;
  private final Consumer<List<AssignCall>> lookUpLate;
  private final Set<AssignCall> unanswered = new LinkedHashSet<>();
  private final Deadline stall;
  private Deadline skipping;
  private int inVain;
  private boolean isWatched;

  /** {@code lookUpLate} may answer calls, but must leave their failures to their loads. */
  SkippedLookups(Scheduler scheduler, Consumer<List<AssignCall>> lookUpLate) {
    this.scheduler = scheduler;
    this.lookUpLate = lookUpLate;
    this.stall = new Deadline(scheduler, STALL);
    this.skipping = new Deadline(scheduler, Duration.ZERO);
  }

  synchronized void noteLookup(int calls, int known) {
    inVain = known > 0 ? 0 : Math.min(LEAST_IN_VAIN, inVain + calls);
  }

  /** Skipping begins only at a load, so that each trial has seen a whole load's calls. */
  synchronized void noteLoad(boolean isOfAStream) {
    stall.restart();
    if (!isOfAStream) {
      skipping = new Deadline(scheduler, Duration.ZERO);
    } else if (skipping.passed() && inVain == LEAST_IN_VAIN) {
      skipping = new Deadline(scheduler, UNTIL_THE_NEXT_TRIAL);
    }
    inVain = 0;
  }

  /** Returns whether the calls are to go straight to a load. */
  boolean take(List<AssignCall> calls) {
    boolean startsWatch;
    synchronized (this) {
      if (skipping.passed() || stall.passed()) {
        return false;
      }
      unanswered.addAll(calls);
      startsWatch = !isWatched;
      isWatched = true;
    }
    for (AssignCall call : calls) {
      var unused = call.answer.whenComplete((answer, failure) -> forget(call));
    }
    if (startsWatch) {
      scheduler.execute(this::watch);
    }
    return true;
  }

  private synchronized void forget(AssignCall call) {
    unanswered.remove(call);
  }

  private void watch() {
    while (!stall.passed()) {
      scheduler.sleep(stall.left());
    }
    List<AssignCall> stalled;
    synchronized (this) {
      stalled = new ArrayList<>(unanswered);
      unanswered.clear();
      isWatched = false;
    }
    if (!stalled.isEmpty()) {
      lookUpLate.accept(stalled);
    }
  }
}

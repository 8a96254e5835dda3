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
 * Lets calls join the next load with no lookup, once the lookups for it have found many calls in a
 * row to need it. That spares a stream a sixth of the nodes' cores (journal/small-loads.md). Such a
 * call gets its lookup after all if the loads stall, so that known values never depend on those.
 */
final class SkippedLookups {
  /** So many calls in a row must have had a new value. */
  private static final int LEAST_IN_VAIN = 16;

  private static final Duration STALL = Duration.ofMillis(600);

  private final Scheduler scheduler;
  private final Consumer<List<AssignCall>> lookUpLate;
  private final Set<AssignCall> unanswered = new LinkedHashSet<>();
  private volatile Deadline stall;
  private int inVain;
  private boolean isWatched;

  /** {@code lookUpLate} may answer calls, but must leave their failures to their loads. */
  SkippedLookups(Scheduler scheduler, Consumer<List<AssignCall>> lookUpLate) {
    this.scheduler = scheduler;
    this.lookUpLate = lookUpLate;
    this.stall = new Deadline(scheduler, Duration.ZERO);
  }

  synchronized void noteLookup(int calls, int known) {
    inVain = known > 0 ? 0 : Math.min(LEAST_IN_VAIN, inVain + calls);
  }

  /** The calls that were looked up have left for a load, so the next has none yet. */
  synchronized void noteBatchTaken() {
    inVain = 0;
  }

  /** Calls skip their lookups only soon after this. */
  void noteCommit() {
    stall = new Deadline(scheduler, STALL);
  }

  /** Returns whether the calls are to go straight to a load. */
  boolean take(List<AssignCall> calls) {
    boolean startsWatch;
    synchronized (this) {
      if (inVain < LEAST_IN_VAIN || stall.passed()) {
        return false;
      }
      unanswered.addAll(calls);
      startsWatch = !isWatched;
      isWatched = true;
    }
    for (AssignCall call : calls) {
      call.skippedLookup = true;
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

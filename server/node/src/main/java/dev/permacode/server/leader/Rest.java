package dev.permacode.server.leader;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.server.Activity;

/** Stretches the leader's routines while nothing happens. Only timeouts depend on it. */
final class Rest {

  private final Activity activity;
  private final Signal ended;
  private boolean resting;

  Rest(Scheduler scheduler) {

    this.activity = new Activity(scheduler);
    this.ended = new Signal(scheduler);
  }

  /** Something has happened. */
  synchronized void end() {
    activity.note();
    if (resting) {
      resting = false;
      ended.raise();
    }
  }

  /** Returns whether the leader now rests. */
  synchronized boolean beginIfQuiet(Runnable first) {
    if (!resting && activity.isQuiet()) {
      first.run();
      resting = true;
    }
    return resting;
  }

  synchronized boolean isOn() {
    return resting;
  }

  /** Waits for one stretched interval, or less if the rest ends. Returns whether it goes on. */
  boolean await() {
    return !ended.await(() -> !isOn(), NodeRequest.SamePulse.INTERVAL);
  }
}

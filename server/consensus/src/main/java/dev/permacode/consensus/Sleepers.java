package dev.permacode.consensus;

import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Tasks that wait for something rare, such as an election. One task tests all of their conditions,
 * since to wake each at every entry of the log took a tenth of a small load's processor time
 * (journal/small-loads.md).
 */
final class Sleepers {
  private record Sleeper(BooleanSupplier condition, CompletableFuture<Boolean> woken) {}

  private final Voter voter;

  /** Guarded by the voter's monitor. */
  private final List<Sleeper> asleep = new ArrayList<>();

  Sleepers(Voter voter) {
    this.voter = voter;
  }

  void run() {
    voter.await(this::wakeThoseDue, Scheduler.FOREVER);
    voter.read(this::wakeThoseDue);
  }

  /** Returns false, so that its caller goes on waiting. */
  private boolean wakeThoseDue() {
    for (Sleeper each : asleep) {
      if (voter.isClosed() || each.condition.getAsBoolean()) {
        each.woken.complete(true);
      }
    }
    return false;
  }

  /** As {@link Voter#await}, but it takes a moment longer to wake. */
  boolean await(BooleanSupplier condition, Duration timeout) {
    long start = voter.scheduler.nanoTime();
    while (true) {
      Sleeper sleeper = new Sleeper(condition, new CompletableFuture<>());
      Duration left = timeout.minus(voter.scheduler.since(start));
      synchronized (voter) {
        boolean holds = !voter.isClosed() && condition.getAsBoolean();
        if (holds || voter.isClosed() || !left.isPositive()) {
          return holds;
        }
        asleep.add(sleeper);
      }
      try {
        voter.scheduler.await(sleeper.woken, left);
      } finally {
        voter.read(() -> asleep.remove(sleeper));
      }
    }
  }
}

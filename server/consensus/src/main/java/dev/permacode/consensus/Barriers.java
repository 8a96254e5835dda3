package dev.permacode.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Shares rounds of a check among callers: one round at a time, and each caller gets a round that
 * starts after it called.
 */
final class Barriers {
  private final Supplier<CompletableFuture<Boolean>> round;
  private final Executor executor;
  private List<CompletableFuture<Boolean>> waiting = new ArrayList<>();
  private boolean running;

  Barriers(Supplier<CompletableFuture<Boolean>> round, Executor executor) {
    this.round = round;
    this.executor = executor;
  }

  CompletableFuture<Boolean> next() {
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    synchronized (this) {
      waiting.add(passed);
      if (running) {
        return passed;
      }
      running = true;
    }
    startRound();
    return passed;
  }

  private void startRound() {
    List<CompletableFuture<Boolean>> callers;
    synchronized (this) {
      callers = waiting;
      waiting = new ArrayList<>();
      running = !callers.isEmpty();
    }
    if (callers.isEmpty()) {
      return;
    }
    var _ =
        round
            .get()
            .whenCompleteAsync(
                (_, failure) -> {
                  startRound();
                  for (CompletableFuture<Boolean> caller : callers) {
                    if (failure == null) {
                      caller.complete(true);
                    } else {
                      caller.completeExceptionally(Failures.notLeading());
                    }
                  }
                },
                executor);
  }
}

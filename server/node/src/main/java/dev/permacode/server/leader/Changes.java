package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.ChangeRequest;
import dev.permacode.records.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The routine of an operator's change: it checks, proposes, and waits for the witness. It is in
 * doubt from its first proposal, so every later failure is marked, and the client calls the outcome
 * unknown. Checks that can refuse go before.
 */
final class Changes {
  private final Office office;
  private final Pulses pulses;
  private final WitnessKeeper witness;

  /** The proposals that {@link #roundToAwait} may not cover. */
  private final List<CompletableFuture<?>> uncovered = new ArrayList<>();

  /** The first round covers what earlier leaders have proposed. */
  private long roundToAwait = 1;

  Changes(Office office, Pulses pulses, WitnessKeeper witness) {
    this.office = office;
    this.pulses = pulses;
    this.witness = witness;
  }

  /** One try of one request. */
  final class Change {
    private boolean isInDoubt;

    private Change() {}

    /** Returns once the commands have been applied, in their order. */
    void propose(Command... commands) {
      List<CompletableFuture<?>> logged = new ArrayList<>();
      for (Command command : commands) {
        logged.add(office.submit(command));
        isInDoubt = true;
        add(logged.getLast());
      }
      logged.forEach(office::await);
      pulses.hurry();
    }

    /** For a step that writes to the log by another way. */
    void proposeBy(Runnable step) {
      isInDoubt = true;
      try {
        step.run();
      } finally {
        add(CompletableFuture.completedFuture(true));
      }
    }

    /** For a proposal that the catalog has applied, to no effect. */
    PermacodeException refusal(PermacodeException why) {
      isInDoubt = false;
      return why;
    }

    /** Says that the change has been made, if only by an earlier try. */
    void noteMade() {
      isInDoubt = true;
    }

    /** Returns once the change can't be lost unnoticed. */
    void confirm() {
      noteMade();
      witness.requireRound(roundThatCoversAll());
    }

    /** The same, unless the dictionary is stopped: its catalog may be one that writes nothing. */
    void confirmUnlessStopped(long dictionary) {
      noteMade();
      if (!office.catalog.state(dictionary).isStopped()) {
        confirm();
      }
    }
  }

  <T> T make(ChangeRequest unusedProofOfItsKind, Function<Change, T> steps) {
    Change change = new Change();
    try {
      return steps.apply(change);
    } catch (PermacodeException failure) {
      throw change.isInDoubt ? failure.afterChange() : failure;
    }
  }

  private synchronized void add(CompletableFuture<?> proposal) {
    uncovered.add(proposal);
  }

  /** A retry that proposes nothing waits for the same round, so a slow witness gets its time. */
  private synchronized long roundThatCoversAll() {
    if (!uncovered.isEmpty()) {
      uncovered.removeIf(CompletableFuture::isDone);
      roundToAwait = witness.nextRound();
    }
    return roundToAwait;
  }
}

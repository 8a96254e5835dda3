package dev.permacode.server.leader;

import dev.permacode.consensus.Register;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a leader that a later one has written to the witness. A barrier can miss that while a voter
 * is absent: another may have been replaced on its own volume and run on, and then counts in two
 * majorities. See journal/bugs/replaced-voter-makes-a-second-majority.md.
 */
final class Succession {
  /** Reads go on while the witness is down, so they wait no longer for it. */
  private static final Duration PATIENCE = Duration.ofMillis(400);

  private record Look(CompletableFuture<Boolean> ended, Deadline due) {}

  private final Office office;
  private final Register register;
  private final long term;
  private Optional<Look> last = Optional.empty();
  private volatile boolean isSucceeded;

  Succession(Office office, Register register, long term) {
    this.office = office;
    this.register = register;
    this.term = term;
  }

  /** It asks the witness only while a voter is absent. */
  void refuseIfSucceeded() {
    // A look that is under way may have begun before the later leader's write.
    if (!isSucceeded
        && office.consensus.missesAVoter()
        && running().map(this::endsInTime).orElse(true)) {
      endsInTime(begin());
    }
    if (isSucceeded) {
      throw PermacodeException.unavailable(
          "This node no longer leads the catalog: the witness shows a later leader.");
    }
  }

  private boolean endsInTime(Look look) {
    return office.scheduler.await(look.ended(), look.due().left());
  }

  private synchronized Optional<Look> running() {
    return last.filter(it -> !it.ended().isDone());
  }

  /** One runs at a time, and all who wait share it. */
  private synchronized Look begin() {
    Look look =
        running()
            .orElseGet(
                () ->
                    new Look(
                        office.scheduler.fork(this::look),
                        new Deadline(office.scheduler, PATIENCE)));
    last = Optional.of(look);
    return look;
  }

  /** A fence alone refuses nothing, since its voter may have died before it led to a leader. */
  private boolean look() {
    if (register
        .update(office.consensus.identity(), Register.Mark::term)
        .filter(mark -> mark.at().term() > term)
        .isPresent()) {
      isSucceeded = true;
    }
    return true;
  }
}

package dev.permacode.consensus;

import dev.permacode.core.env.Deadline;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A fence that a voter knows of only from the witness. It may come from the replacement of a voter
 * that runs on beside this one, and the two would elect a second leader in the fence's terms. So
 * this voter returns to its {@link Gate}, which stays shut once the other side has confirmed
 * anything. The {@link Voter}'s monitor guards it. See
 * journal/bugs/replaced-voter-makes-a-second-majority.md.
 */
final class UnheardFence {
  /** The writer ends one survey and takes another before it calls. */
  private static final Duration TO_BE_CALLED = Duration.ofSeconds(3);

  private record Gates(Gate before, Gate shut, Deadline call) {}

  private final Voter voter;
  private @Nullable Gates gates;
  private long term;

  UnheardFence(Voter voter) {
    this.voter = voter;
  }

  /** The voter enters it only as its gate opens, so that the fence's writer still calls. */
  long term() {
    return term;
  }

  void readInWitness(long recordsTerm) {
    if (Register.fencesBefore(recordsTerm) <= Register.fencesBefore(voter.log.term())) {
      voter.observe(recordsTerm);
      return;
    }
    term = Math.max(term, recordsTerm);
    Gate before = voter.gate();
    if (before.stage() != Gate.Stage.SHUT) {
      voter.shutGate();
      gates = new Gates(before, voter.gate(), new Deadline(voter.scheduler, TO_BE_CALLED));
    }
  }

  /**
   * Once its writer has called, all is as if the call had come first. Otherwise each fence would
   * make a busy leader fence in its turn.
   */
  void hearFrom(Peer writer, long fencesTerm) {
    voter.observe(fencesTerm);
    if (gates != null
        && gates.shut().equals(voter.gate())
        && gates.shut().stage() == Gate.Stage.SHUT
        && writer.id() != voter.id()
        && fencesTerm >= term) {
      voter.reopen(gates.before());
    }
  }

  /** Until then the voter makes no fence of its own. */
  boolean awaitsItsWriter() {
    return gates != null && gates.shut().equals(voter.gate()) && !gates.call().passed();
  }

  void clear() {
    gates = null;
    term = 0;
  }
}

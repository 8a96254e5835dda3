package dev.permacode.simulator.log;

import dev.permacode.consensus.Position;
import dev.permacode.consensus.RaftConsensus;
import dev.permacode.consensus.Register;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Permits;
import dev.permacode.records.Fence;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.Optional;

/**
 * Stands in for a leader's keeping of the witness. Unlike the product it never holds its state
 * against the record, so the log alone must see to it that nothing confirmed is lost.
 */
final class Recorder {
  private static final Duration TICK = Duration.ofMillis(250);

  private final SimRegister witness;
  private final SimProcess process;
  private final RaftConsensus log;
  private final Permits turn;
  private Optional<SimRegister.Revision> seen = Optional.empty();
  private Position written = Position.NONE;

  Recorder(SimRegister witness, SimProcess process, RaftConsensus log) {
    this.witness = witness;
    this.process = process;
    this.log = log;
    this.turn = new Permits(process, 1);
  }

  /** Writes only what is waited for, so that committed entries are often unwitnessed. */
  void run() {
    while (true) {
      long term = log.leadingTerm();
      try {
        if (term != 0 && (!hasWrittenIn(term) || written.index() < log.indexToWitness())) {
          record(term);
        }
      } catch (PermacodeException nextTime) {
        // The next try reads the record again.
      }
      process.sleep(TICK);
    }
  }

  boolean hasWrittenIn(long term) {
    return written.term() == term;
  }

  /**
   * Returns once the witness has all that is committed now, if this node still leads in that term.
   */
  void record(long term) {
    long wanted = log.committed().index();
    turn.run(
        () -> {
          while (!hasWrittenIn(term) || written.index() < wanted) {
            write(term);
          }
        });
  }

  private void write(long term) {
    long cluster = log.identity();
    Optional<SimRegister.Revision> before =
        seen.filter(_ -> hasWrittenIn(term)).or(() -> witness.read(process, cluster));
    seen = Optional.empty();
    before.ifPresentOrElse(it -> log.heed(it.mark()), () -> process.join(log.barrier()));
    Position at = log.committed();
    if (log.leadingTerm() != term) {
      throw PermacodeException.unavailable("It no longer leads.");
    }
    seen =
        witness.replace(
            process,
            cluster,
            before,
            new Register.Mark(term, at, before.map(it -> it.mark().fence()).orElse(Fence.NONE)));
    if (seen.isPresent()) {
      written = at;
      log.noteWitnessed(at);
    }
  }
}

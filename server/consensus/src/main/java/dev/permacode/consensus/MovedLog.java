package dev.permacode.consensus;

import java.time.Duration;
import java.util.Optional;

/**
 * Copies the best log when that answers only from another address. It has no vote there, so it
 * can't lead and send its entries, and they can't be dropped: a restored voter may have forgotten
 * them. To take a better log is to take a late append of the leader that wrote it, and acknowledge
 * nothing.
 */
final class MovedLog {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private MovedLog() {}

  /** Takes one batch of its entries, if the gate needs them. */
  static void fetchIfDue(Voter voter, Post post, VoterSurvey survey) {
    survey.absences().logToFetch().ifPresent(source -> fetch(voter, post, survey.own(), source));
  }

  private static void fetch(Voter voter, Post post, Reply.Status own, Reply.Status source) {
    Position shared = voter.read(() -> lastShared(voter.log, source));
    Request.Ask ask = new Request.Ask(0, Optional.of(shared));
    Reply.Status answer = post.ask(source.peer(), ask, Reply.Status.class, TIMEOUT);
    synchronized (voter) {
      if (answer.boot() == source.boot()
          && answer.last().equals(source.last())
          && voter.boot() == own.boot()
          && voter.leader().isEmpty()
          && voter.log.last().equals(own.last())
          && voter.log.holds(shared)) {
        voter.observe(source.last().term());
        voter.change(() -> voter.receiver.takeEntries(shared.index(), answer.entries()));
      }
    }
  }

  private static Position lastShared(Log log, Reply.Status source) {
    Terms theirs = new Terms(source.termStarts(), source.last());
    long index = log.lastIndex();
    while (index > log.commit() && !theirs.mayHold(log.position(index))) {
      index--;
    }
    return log.position(index);
  }
}

package dev.permacode.consensus;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which Raft messages a voter may take or send after a start, when its disk may have gone
 * back in time without its knowing.
 *
 * <p>Every vote or acknowledgement that it has forgotten went to another voter, whose term and log
 * still show it. So it asks them all, and then acts as though it had voted in their highest term
 * and held their longest log.
 */
final class RejoinGate {
  private @Nullable List<Long> previousBoots;
  private boolean open;
  private boolean passed;
  private long termFloor;
  private LogPosition logFloor = LogPosition.NONE;

  /** Takes a round of answers, one from every other voter, always in the same order. */
  synchronized void heardFromAll(List<VoterStatus> others) {
    List<Long> boots = others.stream().map(VoterStatus::boot).toList();
    // A single round is not a picture of any one moment: an entry could move from a voter that was
    // not yet asked to one that was, and the first then roll back.
    if (!passed && boots.equals(previousBoots)) {
      open = true;
      termFloor = others.stream().mapToLong(VoterStatus::term).max().orElse(0);
      logFloor =
          others.stream()
              .map(VoterStatus::last)
              .max(Comparator.naturalOrder())
              .orElse(LogPosition.NONE);
    }
    previousBoots = boots;
  }

  synchronized void missedSomeone() {
    previousBoots = null;
  }

  /** Takes this voter's own progress. Once that reaches the floors, they move no more. */
  synchronized void reached(long term, LogPosition last) {
    passed |= open && term >= termFloor && last.reaches(logFloor);
  }

  synchronized boolean isOpen() {
    return open;
  }

  synchronized boolean isPassed() {
    return passed;
  }

  /** Whether a state machine that has applied this entry is no older than the voter ever was. */
  synchronized boolean isCurrent(LogPosition applied) {
    return passed && applied.reaches(logFloor) && !applied.equals(LogPosition.NONE);
  }

  synchronized boolean admitsLeader(long term) {
    return open && term >= termFloor;
  }

  /** For this voter's own candidacy as for any other. A pre-vote carries no new term. */
  synchronized boolean admitsCandidate(long term, LogPosition last, boolean preVote) {
    return open && (preVote || term > termFloor) && (passed || last.reaches(logFloor));
  }
}

package dev.permacode.consensus;

import java.util.List;

/**
 * Ends the lead of an only voter that was restored from before its cluster grew, and has started
 * out of the later voters' reach. While it runs, they take its later term for the newer roster.
 */
final class Abdication {
  private Abdication() {}

  /** It only takes a voter away, and only one whose state nobody has chosen to go on from. */
  static void ifDue(Leadership leadership, Surveyor surveyor) {
    Voter voter = leadership.voter;
    Position applied = voter.read(leadership.applier::applied);
    if (!leadership.followers().isEmpty() || !leadership.applier.mayBePutAside(_ -> true)) {
      return;
    }
    List<Reply.Status> rivals = surveyor.take(List.of()).majorityOfAnotherHistory();
    if (rivals.isEmpty()
        || !leadership.applier.mayBePutAside(
            entry -> rivals.stream().anyMatch(it -> it.hasCommitted(entry)))) {
      return;
    }
    synchronized (voter) {
      // A later entry may be the operator's word to go on from this log.
      if (leadership.isHeld() && voter.log.last().equals(applied)) {
        voter.giveWay(Advice.onGivingWay(rivals));
      }
    }
  }
}

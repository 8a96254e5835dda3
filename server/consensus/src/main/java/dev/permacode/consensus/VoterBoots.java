package dev.permacode.consensus;

import java.util.HashMap;
import java.util.Map;

/**
 * The run of each other voter that last came to its {@link Gate}. Earlier runs then count for
 * nothing, so a clone that shares a voter's address never votes beside it. The {@link Voter}'s
 * monitor guards it.
 */
final class VoterBoots {
  /** Well above any election's step, and below any leap that a stored log may have. */
  private static final long SHORTEST_LEAP = 1L << 31;

  private record Run(long boot, boolean isBeforeALeap) {}

  private final Voter voter;
  private final Map<Peer, Run> latest = new HashMap<>();

  VoterBoots(Voter voter) {
    this.voter = voter;
  }

  /**
   * Returns the asker's run that counts, or this node's own if there is none. A new run has to name
   * that in order to take its place, so a late letter from a dead run changes nothing.
   */
  long hear(Letter letter, Request.Ask ask) {
    Peer asker = letter.from();
    if (ask.replaces() == runOf(asker)) {
      latest.put(asker, new Run(letter.boot(), false));
    }
    return runOf(asker);
  }

  private long runOf(Peer peer) {
    Run run = latest.get(peer);
    return run == null ? voter.boot() : run.boot();
  }

  /** After a leap of the term, a run may have passed its gate without this voter. */
  boolean isSuperseded(Peer peer, long boot, long term) {
    Run run = latest.get(peer);
    return run != null && boot != run.boot() && !run.isBeforeALeap() && !isLeap(term);
  }

  /** Before the voter enters it. */
  void noteTerm(long term) {
    if (isLeap(term)) {
      latest.replaceAll((_, run) -> new Run(run.boot(), true));
    }
  }

  private boolean isLeap(long term) {
    return term - voter.log.term() >= SHORTEST_LEAP;
  }

  void clear() {
    latest.clear();
  }
}

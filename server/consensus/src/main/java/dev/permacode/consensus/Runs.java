package dev.permacode.consensus;

import java.util.HashMap;
import java.util.Map;

/**
 * The run of each other voter that last came to its {@link Gate}. Earlier runs then count for
 * nothing, so a clone that shares a voter's address never votes beside it. The {@link Voter}'s
 * monitor guards it.
 */
final class Runs {
  private record Run(long boot, long term) {}

  private final Voter voter;
  private final Map<Peer, Run> latest = new HashMap<>();

  Runs(Voter voter) {
    this.voter = voter;
  }

  /**
   * Returns the asker's run that counts, or this node's own if there is none. A new run has to name
   * that in order to take its place, so a late letter from a dead run changes nothing.
   */
  long hear(Letter letter, Request.Ask ask) {
    Peer asker = letter.from();
    if (letter.boot() == 0) {
      // It runs a release that doesn't tell its runs.
      latest.remove(asker);
    } else if (ask.replaces() == runOf(asker)) {
      latest.put(asker, new Run(letter.boot(), voter.log.term()));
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
    return run != null && boot != 0 && boot != run.boot() && term - run.term() < Recovery.LEAP;
  }

  void clear() {
    latest.clear();
  }
}

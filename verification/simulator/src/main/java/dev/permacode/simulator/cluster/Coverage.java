package dev.permacode.simulator.cluster;

import java.util.EnumSet;
import java.util.Set;
import java.util.TreeSet;

/** The cases that one run has reached. */
public final class Coverage {
  private final Set<Case> reached = EnumSet.noneOf(Case.class);

  private final Set<String> sent = new TreeSet<>();
  private final Set<String> minutesLate = new TreeSet<>();

  /** The kinds of message that were seen. */
  public Set<String> sent() {
    return sent;
  }

  /** The kinds of message that were delivered minutes after they were sent. */
  public Set<String> minutesLate() {
    return minutesLate;
  }

  public void reach(Case which) {
    reached.add(which);
  }

  public void reachIf(boolean happened, Case which) {
    if (happened) {
      reached.add(which);
    }
  }

  public Set<Case> reached() {
    return reached;
  }
}

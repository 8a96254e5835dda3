package dev.permacode.simulator.cluster;

import java.util.EnumSet;
import java.util.Set;

/** The cases that one run has reached. */
public final class Coverage {
  private final Set<Case> reached = EnumSet.noneOf(Case.class);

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

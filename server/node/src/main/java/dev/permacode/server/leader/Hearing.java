package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.server.catalog.Catalog;
import java.util.function.Supplier;

/**
 * Holds a new leader's answers back until the nodes have had their chance to tell of lost history.
 */
final class Hearing {
  private final Office office;
  private final Catalog catalog;
  private final Pulses pulses;

  Hearing(Office office, Pulses pulses) {
    this.office = office;
    this.catalog = office.catalog;
    this.pulses = pulses;
  }

  void awaitSightings() {
    if (!pulses.awaitEvidence()) {
      throw nodesUnheard();
    }
  }

  /** A rare request can afford to wait for every node, for as long as the office is new. */
  void awaitJoiningNodes() {
    awaitSightings();
    boolean allHeard =
        catalog.topology().members().stream().allMatch(m -> m.draining() || pulses.isUp(m.id()));
    if (!office.isHeld() || (office.isNew() && !allHeard)) {
      throw nodesUnheard();
    }
  }

  private static PermacodeException nodesUnheard() {
    return PermacodeException.unavailable("The catalog's leader has yet to hear from the nodes.");
  }

  /** The first node to tell of lost versions may not have seen the highest code. */
  LoadState onceNodesAreHeard(Supplier<LoadState> step) {
    boolean wereHeard = pulses.hasEvidence();
    try {
      return step.get();
    } catch (PermacodeException e) {
      throw e.kind() == Kind.HALTED && !wereHeard ? nodesUnheard() : e;
    }
  }
}

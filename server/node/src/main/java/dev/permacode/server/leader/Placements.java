package dev.permacode.server.leader;

import dev.permacode.core.env.Permits;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Command;

/**
 * Logs new layouts, one at a time. Each raises the topology's revision, and the log takes a layout
 * only at the revision that it names. So one that was worked out before other dictionaries changed
 * is checked again here, and then names the present revision.
 */
final class Placements {
  private final Office office;
  private final Pulses pulses;
  private final Permits turn;

  Placements(Office office, Pulses pulses) {
    this.office = office;
    this.pulses = pulses;
    this.turn = new Permits(office.scheduler, 1);
  }

  /**
   * Does nothing if the members, as by a drain, or this layout have changed since the basis.
   *
   * @param mark that of {@link Displacements} from before the head was proved
   */
  void place(Topology basis, long mark, Head proved, Layout next) {
    long dictionary = next.spec().id();
    turn.run(
        () -> {
          Topology now = office.catalog.topology();
          if (office.isHeld()
              && now.members().equals(basis.members())
              && now.layout(dictionary).equals(basis.layout(dictionary))) {
            office.displacements.requireNoneSince(mark);
            office.propose(new Command.Place(now.revision(), proved, next));
          }
          // Nodes fetch the whole topology after a pulse, so one follows the last of a burst.
          if (turn.waiters() == 0) {
            pulses.hurry();
          }
        });
  }
}

package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Permits;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import dev.permacode.records.Command;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.leader.Changes.Change;
import java.util.Optional;

/** Takes an operator's word that a worker or a node is to leave. */
final class Drains {
  private final Office office;
  private final Catalog catalog;
  private final WorkerList workers;
  private final Seats seats;

  /** Each drain counts the nodes that the one before has left. */
  private final Permits draining;

  Drains(Office office, WorkerList workers, Seats seats) {
    this.office = office;
    this.catalog = office.catalog;
    this.workers = workers;
    this.seats = seats;
    this.draining = new Permits(office.scheduler, 1);
  }

  /** A worker stores nothing, so its drain needs no witness. */
  void drain(Address address, Change change) {
    office.barrier();
    if (workers.drain(address)) {
      return;
    }
    seats.refuseIfOnlyVoter(address);
    if (catalog.memberAt(address).isPresent() || !office.consensus.voters().contains(address)) {
      draining.run(() -> drainMember(address, change));
    }
    change.proposeBy(() -> seats.vacate(address));
    change.confirm();
  }

  private void drainMember(Address address, Change change) {
    Member member =
        catalog
            .memberAt(address)
            .orElseThrow(
                () ->
                    new PermacodeException(
                        Kind.NOT_FOUND, "No node has the address " + address + "."));
    long others =
        catalog.topology().members().stream()
            .filter(m -> !m.draining() && !m.equals(member))
            .count();
    Optional<Layout> homeless =
        catalog.topology().layouts().stream().filter(l -> l.spec().replicas() > others).findAny();
    if (others == 0 || homeless.isPresent()) {
      String tooFew = "Too few nodes would be left to hold every replica. Add a node first.";
      throw office.isNew()
          ? PermacodeException.unavailable(tooFew)
          : PermacodeException.invalid(tooFew);
    }
    change.propose(new Command.Drain(member.id()));
  }
}

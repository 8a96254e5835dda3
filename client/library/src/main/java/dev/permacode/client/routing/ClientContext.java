package dev.permacode.client.routing;

import dev.permacode.client.ClientOptions;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.SickLinks;
import dev.permacode.core.protocol.Topology;
import java.util.List;
import java.util.Optional;

/** What all of a client's dictionaries share. */
public record ClientContext(
    Scheduler scheduler,
    Transport transport,
    Disk spill,
    Optional<Disk> state,
    List<Address> addresses,
    CatalogClient catalog,
    ClientOptions options,
    int fanOut,
    SickLinks links) {

  public ClientContext(
      Scheduler scheduler,
      Transport transport,
      Disk spill,
      Optional<Disk> state,
      List<Address> addresses,
      CatalogClient catalog,
      ClientOptions options,
      int fanOut) {
    this(
        scheduler,
        transport,
        spill,
        state,
        addresses,
        catalog,
        options,
        fanOut,
        new SickLinks(scheduler, transport));
  }

  public <R extends Reply> R ask(CatalogRequest<R> request) {
    return catalog.call(request, options.timeout());
  }

  /** By its id, so any voter can tell. */
  public Topology describe(long dictionary) {
    return ask(new CatalogRequest.Describe("", 0, dictionary));
  }

  ClientContext sharingMemory(int ways) {
    ClientOptions smaller = options.withMemoryBytes(options.memoryBytes() / ways);
    return new ClientContext(
        scheduler, transport, spill, state, addresses, catalog, smaller, fanOut, links);
  }

  /** The memory that a run may fill with what it keeps for later. */
  public Budget newSpoolBudget() {
    return new Budget(options.memoryBytes() / 4);
  }

  public Spool newSpool() {
    return new Spool(scheduler, spill, newSpoolBudget());
  }

  public Deadline newDeadline() {
    return new Deadline(scheduler, options.timeout());
  }
}

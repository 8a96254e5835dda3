package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus.WorkerStatus;
import dev.permacode.core.protocol.Reply;
import dev.permacode.records.Command;
import dev.permacode.records.StoredAddress;
import dev.permacode.records.StoredWorker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The catalog's list of workers, and which of them this leader has heard from. */
public final class WorkerList {
  private static final int MOST_WORKERS = 4096;
  private static final Duration DOWN_AFTER = CatalogRequest.Announce.EVERY.multipliedBy(3);

  private final Office office;
  private final Map<String, Long> heardNanos = new ConcurrentHashMap<>();

  WorkerList(Office office) {
    this.office = office;
  }

  public Reply.Done hear(CatalogRequest.Announce request) {
    StoredWorker worker =
        new StoredWorker(request.id(), StoredAddress.of(request.address()), request.roots());
    List<StoredWorker> listed = office.catalog.workers();
    if (!listed.contains(worker)) {
      if (listed.size() >= MOST_WORKERS && listed.stream().noneMatch(worker::replaces)) {
        throw PermacodeException.invalid(
            "A cluster has at most " + MOST_WORKERS + " workers. Drain those that have gone.");
      }
      office.propose(new Command.ListWorker(worker));
    }
    heardNanos.put(worker.id(), office.scheduler.nanoTime());
    return new Reply.Done();
  }

  /** Takes the worker at this address off the list, and returns whether there was one. */
  boolean drain(Address address) {
    Optional<StoredWorker> found =
        office.catalog.workers().stream()
            .filter(worker -> worker.address().toAddress().equals(address))
            .findAny();
    found.ifPresent(
        worker -> {
          office.propose(new Command.UnlistWorker(worker.id()));
          heardNanos.remove(worker.id());
        });
    return found.isPresent();
  }

  public List<WorkerStatus> statuses() {
    return office.catalog.workers().stream()
        .map(
            worker ->
                new WorkerStatus(
                    worker.id(),
                    worker.address().toAddress().toString(),
                    isUp(worker),
                    worker.roots()))
        .toList();
  }

  private boolean isUp(StoredWorker worker) {
    Long heard = heardNanos.get(worker.id());
    return heard != null && office.scheduler.since(heard).compareTo(DOWN_AFTER) < 0;
  }
}

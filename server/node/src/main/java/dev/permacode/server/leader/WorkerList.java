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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The catalog's list of workers, and which of them this leader has heard from. */
public final class WorkerList {
  private static final int MOST_WORKERS = 4096;
  private static final Duration LEAST_INTERVAL = Duration.ofSeconds(10);

  /** So a leader hears eight heartbeats a second, however many workers there are. */
  private static final Duration INTERVAL_PER_WORKER = Duration.ofMillis(125);

  private static final int INTERVALS_UNTIL_DOWN = 3;

  private final Office office;
  private final long electedNanos;
  private final Map<String, Long> heardNanos = new ConcurrentHashMap<>();

  WorkerList(Office office) {
    this.office = office;
    electedNanos = office.scheduler.nanoTime();
  }

  public Reply.Listed hear(CatalogRequest.Announce request) {
    StoredWorker worker =
        new StoredWorker(
            request.id(),
            StoredAddress.of(request.address()),
            request.roots(),
            request.backupRoots());
    List<StoredWorker> listed = office.catalog.workers();
    if (!listed.contains(worker)) {
      if (listed.size() >= MOST_WORKERS && listed.stream().noneMatch(worker::replaces)) {
        throw PermacodeException.invalid(
            "A cluster has at most " + MOST_WORKERS + " workers. Drain those that have gone.");
      }
      office.propose(new Command.ListWorker(worker));
    }
    heardNanos.put(worker.id(), office.scheduler.nanoTime());
    return new Reply.Listed(intervalFor(listed.size()).toMillis());
  }

  private static Duration intervalFor(int workers) {
    return Collections.max(List.of(LEAST_INTERVAL, INTERVAL_PER_WORKER.multipliedBy(workers)));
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
    List<StoredWorker> listed = office.catalog.workers();
    Duration downAfter = intervalFor(listed.size()).multipliedBy(INTERVALS_UNTIL_DOWN);
    return listed.stream()
        .map(
            worker ->
                new WorkerStatus(
                    worker.id(),
                    worker.address().toAddress().toString(),
                    silenceOf(worker).compareTo(downAfter) < 0,
                    worker.roots(),
                    worker.backupRoots()))
        .toList();
  }

  private Duration silenceOf(StoredWorker worker) {
    return office.scheduler.since(heardNanos.getOrDefault(worker.id(), electedNanos));
  }
}

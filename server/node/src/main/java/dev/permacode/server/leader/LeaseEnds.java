package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Dropped;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.server.witness.LeaseNotes;
import dev.permacode.server.witness.UnrecordedNames;
import dev.permacode.server.witness.Witness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes a change hold everywhere: each process that has a {@link Lease} ends it, or that is waited
 * out. The members don't tell who has one, since a process may run on after another has taken its
 * place. So it goes by what this leader has granted, by the witness's {@link LeaseNotes}, and by
 * the time since any earlier leader could grant one.
 */
final class LeaseEnds {
  private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

  private final Office office;
  private final LeaseNotes notes;
  private final UnrecordedNames names;
  private final SharedWork<Boolean> endings;

  /** The dictionaries of which an earlier leader may have granted leases, even dropped ones. */
  private final Set<Long> inherited;

  private final Deadline earlierLeadersLeases;

  /** The oldest first. */
  private final SequencedMap<CatalogRequest.RenewLease, Deadline> granted = new LinkedHashMap<>();

  LeaseEnds(Office office, Witness witness) {
    this.office = office;
    this.notes = witness.leaseNotes(office.scheduler);
    this.names = new UnrecordedNames(witness, office.catalog);
    this.endings = new SharedWork<>(office.scheduler);
    Topology topology = office.catalog.topology();
    this.inherited =
        Stream.concat(
                topology.layouts().stream().map(it -> it.spec().id()),
                topology.dropped().stream().map(Dropped::dictionary))
            .collect(Collectors.toSet());
    this.earlierLeadersLeases = new Deadline(office.scheduler, Lease.LONGEST);
  }

  /** Comes before the lease is worked out, so a change that it misses finds it here. */
  synchronized void noteGrant(CatalogRequest.RenewLease request) {
    granted.putLast(request, new Deadline(office.scheduler, Lease.LONGEST));
    while (!granted.isEmpty() && granted.firstEntry().getValue().passed()) {
      granted.pollFirstEntry();
    }
  }

  private synchronized Map<Long, Deadline> grantsOf(long dictionary) {
    return granted.entrySet().stream()
        .filter(it -> it.getKey().dictionary() == dictionary)
        .collect(Collectors.toMap(it -> it.getKey().holder(), Map.Entry::getValue));
  }

  /**
   * Returns once no process goes by a lease from before the change, which the catalog and the
   * witness must have.
   */
  void await(long dictionary, String change) {
    Proposed.run(
        () ->
            endings.await(
                List.of(dictionary, change),
                () -> end(dictionary),
                PermacodeException.unavailable(
                    "The change is made, but some node was not reached, and may not heed it for a few seconds.")));
  }

  private boolean end(long dictionary) {
    names.mark(dictionary, office.consensus.identity());
    Deadline allAreOver = new Deadline(office.scheduler, Lease.LONGEST);
    Map<Long, Deadline> grants = grantsOf(dictionary);
    Signal news = new Signal(office.scheduler);
    CompletableFuture<List<Long>> byWitness = office.scheduler.fork(notes::holders);
    news.raiseAfter(byWitness);
    Topology topology = office.catalog.topology();
    List<Call<Reply.LeaseEnded>> calls =
        topology.members().stream()
            .map(node -> office.call(topology, node.id(), new NodeRequest.EndLease(dictionary)))
            .collect(Collectors.toCollection(ArrayList::new));
    calls.forEach(call -> news.raiseAfter(call.future()));
    Set<Long> ended = new HashSet<>();
    while (!allAreOver.passed()) {
      CompletableFuture<Boolean> change = news.next();
      calls.removeIf(call -> takeAnswer(call, ended));
      grants.entrySet().removeIf(it -> ended.contains(it.getKey()) || it.getValue().passed());
      if (grants.isEmpty()
          && (earlierLeadersLeases.passed() || !inherited.contains(dictionary))
          && byWitness.state() == Future.State.SUCCESS
          && ended.containsAll(byWitness.resultNow())) {
        break;
      }
      office.scheduler.await(change, LOOK_AGAIN);
    }
    calls.forEach(Call::cancel);
    return true;
  }

  /** Returns whether the call is over. */
  private static boolean takeAnswer(Call<Reply.LeaseEnded> call, Set<Long> ended) {
    if (!call.isDone()) {
      return false;
    }
    try {
      ended.add(call.result().holder());
    } catch (PermacodeException itsLeaseIsWaitedOut) {
      // If it has one.
    }
    return true;
  }
}

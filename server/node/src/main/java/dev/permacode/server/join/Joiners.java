package dev.permacode.server.join;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Joiner;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.AssignedCalls;
import dev.permacode.core.protocol.CallRows;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.NodeRequest.Assign.Terms;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.security.Caller;
import dev.permacode.server.replica.Membership;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One {@link Joiner} for each set of terms that is in use. A request that waits holds no thread.
 */
public final class Joiners {
  /** The message, its cells, the load's packed strings, and the codes. */
  private static final int COPIES_OF_A_ROW = 4;

  private static final long HEAVIEST_REQUEST = 2 << 20;
  private static final Duration KEPT_WHILE_IDLE = Duration.ofSeconds(10);

  private record Kept(Joiner joiner, Deadline idle) {}

  private final Scheduler scheduler;
  private final Transport transport;
  private final Disk disk;
  private final Membership membership;
  private final Budget memory;
  private final int fanOut;
  private final Signal answered;
  private final Map<Terms, Kept> joiners = new HashMap<>();

  /** By a request's id, how many copies of it wait. */
  private final Map<Long, Integer> waiting = new HashMap<>();

  private volatile boolean isStopping;

  public Joiners(
      Scheduler scheduler,
      Transport transport,
      Disk disk,
      Membership membership,
      Budget memory,
      int fanOut) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.disk = disk;
    this.membership = membership;
    this.memory = memory;
    this.fanOut = fanOut;
    this.answered = new Signal(scheduler);
  }

  /** It throws only before it has taken any call, and clients count on that. */
  public CompletableFuture<AssignedCalls> assign(
      Caller caller, Envelope envelope, NodeRequest.Assign request) {
    requireRunning(envelope);
    long weight = request.calls().stream().mapToLong(CallRows::weight).sum();
    if (weight > HEAVIEST_REQUEST) {
      throw PermacodeException.invalid("So many rows need a load of their own.");
    }
    membership.catchUpWith(envelope.revision());
    Topology topology = membership.topologyOf(request.dictionary());
    Joiner joiner = joinerFor(request.terms(), topology);
    Budget.Lease room = memory.lease();
    long ofRows = weight - request.calls().size() * CallRows.weight(0, 0);
    if (!admit(request.id(), room, weight + (COPIES_OF_A_ROW - 1) * ofRows)) {
      return CompletableFuture.completedFuture(AssignedCalls.BUSY);
    }
    // Otherwise waiting calls could leave the port no room for the offers of their own load.
    caller.stopCountingRequest();
    return joiner
        .assign(request, topology.revision())
        .whenComplete((_, _) -> release(request.id(), room));
  }

  /** Answers a client's probe, and never waits. */
  public synchronized Reply.Joining answer(Envelope envelope, NodeRequest.AskJoiner question) {
    boolean hasRequest = waiting.containsKey(question.request());
    if (!hasRequest) {
      requireRunning(envelope);
    }
    return new Reply.Joining(hasRequest, membership.hearsLeader());
  }

  private void requireRunning(Envelope envelope) {
    membership.checkAddressee(envelope);
    if (isStopping) {
      throw PermacodeException.unavailable("It is stopping.");
    }
  }

  /** Any room at all lets a request in, so small ones can't starve a large one. */
  private synchronized boolean admit(long id, Budget.Lease room, long bytes) {
    if (memory.freeBytes() <= 0) {
      return false;
    }
    room.overdraw(bytes);
    waiting.merge(id, 1, Integer::sum);
    return true;
  }

  private void release(long id, Budget.Lease room) {
    room.close();
    synchronized (this) {
      waiting.computeIfPresent(id, (_, copies) -> copies == 1 ? null : copies - 1);
    }
    answered.raise();
  }

  /** One that is forgotten still answers the calls that it has. */
  private synchronized Joiner joinerFor(Terms terms, Topology topology) {
    Kept kept = joiners.get(terms);
    if (kept == null || kept.idle.passed() || kept.joiner.isSpent()) {
      joiners.values().removeIf(each -> each.idle.passed());
      kept =
          new Kept(
              new Joiner(contextFor(terms), topology, terms),
              new Deadline(scheduler, KEPT_WHILE_IDLE));
      joiners.put(terms, kept);
    }
    kept.idle.restart();
    return kept.joiner;
  }

  private ClientContext contextFor(Terms terms) {
    ClientOptions options = Joiner.optionsFor(terms, scheduler.parallelism());
    return new ClientContext(
        scheduler,
        transport,
        disk,
        Optional.empty(),
        List.of(),
        membership.catalog(),
        options,
        fanOut);
  }

  /** Sends new calls to other nodes, and answers those that it has, as far as the time allows. */
  public void finish(Deadline deadline) {
    isStopping = true;
    answered.await(this::isIdle, deadline.left());
  }

  private synchronized boolean isIdle() {
    return waiting.isEmpty();
  }
}

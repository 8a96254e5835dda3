package dev.permacode.server.leader;

import dev.permacode.consensus.Consensus;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Command;
import dev.permacode.server.catalog.Catalog;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAdder;

/**
 * One term as leader: what its duties share. A leader that has been replaced may not know it yet;
 * that is safe, because nothing it does counts until the catalog's log has accepted it (R1).
 */
final class Office {
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(5);

  final Scheduler scheduler;
  final Catalog catalog;
  final Consensus consensus;
  final Relays relays;
  final Rest rest;
  final Displacements displacements;

  /** The id of the era of every version that is committed from this office. */
  final long era;

  private final Transport transport;
  private final long term;
  private final Map<Long, Permits> turns = new ConcurrentHashMap<>();
  private final Map<Long, Entrance> entrances = new ConcurrentHashMap<>();
  private final DoubleAdder stagingShares = new DoubleAdder();
  private final Deadline settling;
  private volatile boolean left;
  private volatile Optional<CatalogMoment> witnessed = Optional.empty();

  Office(
      Scheduler scheduler,
      Transport transport,
      Catalog catalog,
      Consensus consensus,
      long term,
      int fanOut,
      Displacements displacements) {
    this.displacements = displacements;
    this.scheduler = scheduler;
    this.transport = transport;
    this.catalog = catalog;
    this.consensus = consensus;
    this.term = term;
    this.rest = new Rest(scheduler);
    this.era = scheduler.randomLong() | 1;
    this.settling = new Deadline(scheduler, Duration.ofSeconds(5));
    this.relays = new Relays(scheduler, fanOut);
  }

  boolean isHeld() {
    return !left && consensus.leadingTerm() == term;
  }

  /** Whether nodes that waited for a leader may have yet to join. */
  boolean isNew() {
    return !settling.passed();
  }

  /** The last moment that this leader has put in the witness. */
  Optional<CatalogMoment> witnessed() {
    return witnessed;
  }

  void noteWitnessed(CatalogMoment moment) {
    witnessed = Optional.of(moment);
  }

  void leave() {
    left = true;
    rest.end();
  }

  /**
   * The turn to change a dictionary's head or holders. It only saves work that would be refused.
   */
  Permits turn(long dictionary) {
    return turns.computeIfAbsent(dictionary, id -> new Permits(scheduler, 1));
  }

  Entrance entrance(long dictionary) {
    return entrances.computeIfAbsent(dictionary, _ -> new Entrance(scheduler, stagingShares));
  }

  /** Returns once the command has been applied. If this throws, it still may be. */
  void propose(Command command) {
    await(submit(command));
  }

  CompletableFuture<byte[]> submit(Command command) {
    return consensus.submit(encode(command));
  }

  /**
   * For a command that is right only if no other leader has come between its checks and the log.
   */
  CompletableFuture<byte[]> submitInThisTerm(Command command) {
    return consensus.submit(encode(command), term);
  }

  byte[] encode(Command command) {
    rest.end();
    FormatLevel.requireAllowed(Command.class, command, catalog.topology().level());
    return Catalog.encode(command);
  }

  /**
   * Returns once a majority shows that the local catalog is as new as any at the call. That does
   * for a change, which the witness must confirm, but for a reader see {@link Succession}.
   */
  void barrier() {
    await(consensus.barrier());
  }

  void await(CompletableFuture<?> logged) {
    if (!scheduler.await(logged, LOG_TIMEOUT)) {
      throw PermacodeException.unavailable("The catalog's leader can't reach most of its voters.");
    }
    scheduler.join(logged);
  }

  Call<Reply.Identified> identify(Address address) {
    return Call.identify(scheduler, transport, address);
  }

  <R extends Reply> Call<R> call(Topology topology, int node, NodeRequest<R> request) {
    return Call.toNode(scheduler, transport, topology, node, request);
  }
}

package dev.permacode.client.routing;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.SickLinks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Takes work to the nodes that serve its shards, one request a node. Any complete replica gives the
 * same answer, so a node that fails gets a strike and the work goes to another.
 */
public final class Router {
  /** For lookups, which are cheap to ask again. */
  private static final Duration SHORTEST_PAUSE_ALLOWED = Duration.ofMillis(300);

  /** Some strings or codes of one shard. */
  public interface Parcel {
    int shard();

    int count();
  }

  /** Where a request went, and the strikes that the node had then. */
  public record Route(int node, int strikes) {
    public static Route to(int node, Routing routing) {
      return new Route(node, routing.strikes().of(node));
    }
  }

  /** A request, with what to do about its answer. That returns the parcels to be sent again. */
  public record Shipment<P>(NodeRequest<Reply.Blocks> request, Receiver<P> receiver) {}

  public interface Receiver<P> {
    List<P> receive(List<byte[]> blocks, Route route);
  }

  public interface Shipments<P> {
    Shipment<P> of(List<P> parcels);
  }

  public final Grid grid;
  public final ServerChoice choice;

  final Liveness liveness;
  final SecondTries secondTries;

  /**
   * One run's frames queue behind each other on its link, so an answer to any is progress for all.
   */
  final Optional<Deadline> runsDeadline;

  /** A run gets its timeout again, once, if a node that hangs has used it up. */
  final AtomicBoolean mayExtend;

  /** A lookup has its second tries, and a crowd of writers would flood a node with probes. */
  final boolean watchesLinks;

  private final ShardMap shardMap;

  private Router(
      ShardMap shardMap, ServerChoice choice, Duration pauseAllowed, int part, int parts) {
    this.shardMap = shardMap;
    this.choice = choice;
    this.liveness =
        new Liveness(
            shardMap,
            pauseAllowed,
            parts < shardMap.context.fanOut() ? OptionalInt.empty() : OptionalInt.of(part));
    this.watchesLinks = !choice.anyHolder && parts < shardMap.context.fanOut();
    this.secondTries = new SecondTries(shardMap.context.scheduler());
    this.grid = new Grid(shardMap, choice, liveness, part, parts);
    this.mayExtend = new AtomicBoolean(!choice.anyHolder);
    this.runsDeadline =
        choice.anyHolder ? Optional.empty() : Optional.of(shardMap.context.newDeadline());
  }

  /** For lookups, which any holder can answer and which are cheap to ask again. */
  public static Router forReads(ShardMap shardMap, Duration grudge) {
    // In a large cluster some node is always late, and probing them all makes the others late too.
    Duration scaled = Routing.pauseAllowed(shardMap.topology().members().size()).dividedBy(3);
    return new Router(
        shardMap,
        new ServerChoice(shardMap, grudge, true),
        Collections.max(List.of(SHORTEST_PAUSE_ALLOWED, scaled)),
        0,
        1);
  }

  /** For work that is dear to send twice. It is slow to strike, and never forgets. */
  public static Router forBulk(ShardMap shardMap) {
    return forPart(shardMap, 0, 1);
  }

  /** The same, for one of several writers of a load. */
  public static Router forPart(ShardMap shardMap, int part, int parts) {
    Duration patience = Routing.pauseAllowed(shardMap.topology().members().size());
    Router router =
        new Router(
            shardMap, new ServerChoice(shardMap, Scheduler.FOREVER, false), patience, part, parts);
    router.choice.avoid(SickLinks.State.SILENT);
    if (parts >= shardMap.context.fanOut() && !router.grid.isInUse()) {
      shardMap.context.scheduler().execute(router::connectToAll);
    }
    return router;
  }

  /** While rows are read. Later, a probe's handshake would wait behind all writers' strings. */
  private void connectToAll() {
    List<Address> nodes =
        shardMap.topology().members().stream()
            .map(Member::address)
            .filter(it -> it.port() != 0)
            .toList();
    int opened = 0;
    for (Address node : nodes) {
      opened += shardMap.context.transport().prepare(node) ? 1 : 0;
    }
    if (2 * opened > nodes.size()) {
      liveness.expectHandshakes();
    }
  }

  /** Returns when every parcel has been answered; throws if the timeout passes with no answer. */
  public <P extends Parcel> void deliver(List<P> parcels, Shipments<P> shipments) {
    new Delivery<>(this, shardMap, shipments)
        .run(grid.isInUse() ? tryGrid(parcels, shipments) : parcels);
  }

  /** Returns the parcels that are still to be sent. */
  private <P extends Parcel> List<P> tryGrid(List<P> parcels, Shipments<P> shipments) {
    Routing routing = choice.routing();
    Map<Integer, List<P>> byNode = choice.byServer(parcels, routing);
    Map<Integer, Receiver<P>> receivers = new TreeMap<>();
    List<NodeRequest.Stop> stops = new ArrayList<>();
    byNode.forEach(
        (node, load) -> {
          Shipment<P> shipment = shipments.of(load);
          receivers.put(node, shipment.receiver());
          if (shipment.request() instanceof NodeRequest.Shuffled request) {
            stops.add(new NodeRequest.Stop(node, request));
          }
        });
    Map<Integer, Reply.Blocks> answers = stops.isEmpty() ? Map.of() : grid.carry(stops, routing);
    receivers.forEach(
        (node, receiver) -> {
          Reply.Blocks answer = answers.get(node);
          if (answer != null) {
            byNode.put(node, receiver.receive(answer.blocks(), Route.to(node, routing)));
          }
        });
    return byNode.values().stream().flatMap(List::stream).toList();
  }
}

package dev.permacode.client.routing;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.Strikes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Takes work to the nodes that serve its shards, one request a node. Any complete replica gives the
 * same answer, so a node that fails or lags gets a strike and the work goes to another.
 */
public final class Router {
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  /** A larger read is not worth making twice, on a replica that may not have it cached. */
  private static final int MOST_KEYS_TO_DIVERT = 8192;

  /** Failures that another replica may not have. */
  private static final Set<Kind> LOCAL =
      EnumSet.of(
          Kind.UNAVAILABLE,
          Kind.DAMAGED,
          Kind.WRONG_NODE,
          Kind.DISK_FULL,
          Kind.HALTED,
          Kind.TOO_NEW,
          Kind.TOO_OLD,
          Kind.DENIED);

  /** Failures that waiting does not cure. */
  private static final Set<Kind> LASTING =
      EnumSet.of(Kind.DISK_FULL, Kind.HALTED, Kind.TOO_NEW, Kind.TOO_OLD, Kind.DENIED);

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
  public record Errand<P>(NodeRequest<Reply.Blocks> request, Receiver<P> receiver) {}

  public interface Receiver<P> {
    List<P> receive(List<byte[]> blocks, Route route);
  }

  public interface Errands<P> {
    Errand<P> of(List<P> parcels);
  }

  private record Trip<P>(
      List<P> parcels, Route route, Call<Reply.Blocks> call, Receiver<P> receiver) {}

  public final Grid grid;
  public final ServerChoice choice;

  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final Patience patience;
  private final Pauses pauses;

  /**
   * One run's frames queue behind each other on its link, so an answer to any is progress for all.
   */
  private final Optional<Deadline> runsDeadline;

  private Router(ShardMap shardMap, ServerChoice choice, Duration leastPatience, Grid grid) {
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.choice = choice;
    this.patience = new Patience(shardMap, leastPatience);
    this.pauses = new Pauses(scheduler);
    this.grid = grid;
    this.runsDeadline =
        choice.anyHolder ? Optional.empty() : Optional.of(shardMap.context.newDeadline());
  }

  /** For lookups, which any holder can answer and which are cheap to ask again. */
  public static Router forReads(ShardMap shardMap, Duration grudge) {
    // In a large cluster some node is always late, and probing them all makes the others late too.
    Duration scaled = Strikes.pauseAllowed(shardMap.topology().members().size()).dividedBy(3);
    return new Router(
        shardMap,
        new ServerChoice(shardMap, grudge, true),
        Collections.max(List.of(Patience.SHORT, scaled)),
        new Grid(shardMap, 0, 1));
  }

  /** For work that is dear to send twice. It is slow to strike, and never forgets. */
  public static Router forBulk(ShardMap shardMap) {
    return forPart(shardMap, 0, 1);
  }

  /** The same, for one of several writers of a load. */
  public static Router forPart(ShardMap shardMap, int part, int parts) {
    Duration patience = Strikes.pauseAllowed(shardMap.topology().members().size());
    return new Router(
        shardMap,
        new ServerChoice(shardMap, Scheduler.FOREVER, false),
        patience,
        new Grid(shardMap, part, parts));
  }

  /** Returns when every parcel has been answered; throws if the timeout passes with no answer. */
  public <P extends Parcel> void deliver(List<P> parcels, Errands<P> errands) {
    List<P> left = grid.isInUse() ? tryGrid(parcels, errands) : parcels;
    Deadline deadline = shardMap.context.newDeadline();
    BooleanSupplier isOver =
        () -> deadline.passed() && runsDeadline.map(Deadline::passed).orElse(true);
    Map<Integer, String> trouble = new TreeMap<>();
    for (int failedRounds = 0; !left.isEmpty(); ) {
      Routing routing = choice.routing();
      boolean mayDivert = mayDivert(left, routing);
      List<Trip<P>> trips = send(left, errands, routing);
      left = new ArrayList<>();
      PermacodeException failure = null;
      try {
        if (mayDivert) {
          divertFromPause(trips, errands);
        }
        for (Trip<P> trip : trips) {
          Reply.Blocks answer;
          try {
            answer = await(trip, isOver);
          } catch (PermacodeException e) {
            failure = strike(trip.route(), e);
            trouble.put(trip.route().node(), e.getMessage());
            left.addAll(trip.parcels());
            continue;
          }
          patience.latencies.ended(trip.route().node(), trip.call(), true);
          left.addAll(trip.receiver().receive(answer.blocks(), trip.route()));
          deadline.restart();
          runsDeadline.ifPresent(Deadline::restart);
        }
      } finally {
        trips.forEach(this::end);
      }
      if (failure != null) {
        boolean triedAll = ++failedRounds >= shardMap.spec.replicas();
        boolean lasting = LASTING.contains(failure.kind());
        if (isOver.getAsBoolean() || (triedAll && lasting)) {
          throw giveUp(left.get(0).shard(), trouble, lasting ? failure.kind() : Kind.UNAVAILABLE);
        } else if (triedAll) {
          scheduler.sleep(LOOK_EVERY.multipliedBy(Math.min(failedRounds - 1, 6)));
        }
      }
    }
  }

  /** Returns the parcels that are still to be sent. */
  private <P extends Parcel> List<P> tryGrid(List<P> parcels, Errands<P> errands) {
    Routing routing = choice.routing();
    Map<Integer, List<P>> byNode = choice.byServer(parcels, routing);
    Map<Integer, Receiver<P>> receivers = new TreeMap<>();
    List<NodeRequest.Stop> stops = new ArrayList<>();
    byNode.forEach(
        (node, load) -> {
          Errand<P> errand = errands.of(load);
          receivers.put(node, errand.receiver());
          if (errand.request() instanceof NodeRequest.Shuffled request) {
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

  /** In a large cluster some node is always late, and asking twice made the others late too. */
  private boolean mayDivert(List<? extends Parcel> parcels, Routing routing) {
    return choice.anyHolder
        && shardMap.spec.replicas() > 1
        && routing.strikes().nodes().length == 0
        && !CoveringNodes.pays(shardMap.layout(), parcels)
        && parcels.stream().mapToLong(Parcel::count).sum() <= MOST_KEYS_TO_DIVERT;
  }

  private <P extends Parcel> void divertFromPause(List<Trip<P>> trips, Errands<P> errands) {
    Map<Integer, Call<?>> calls = new TreeMap<>();
    trips.forEach(trip -> calls.put(trip.route().node(), trip.call()));
    int paused = pauses.await(calls).orElse(-1);
    for (Trip<P> trip : List.copyOf(trips)) {
      if (trip.route().node() == paused) {
        end(trip);
        trips.remove(trip);
        Routing elsewhere = new Routing(shardMap.layout(), Strikes.NONE.with(paused, 1));
        trips.addAll(send(trip.parcels(), errands, elsewhere));
      }
    }
  }

  private <P extends Parcel> List<Trip<P>> send(
      List<P> parcels, Errands<P> errands, Routing routing) {
    List<Trip<P>> trips = new ArrayList<>();
    choice
        .byServer(parcels, routing)
        .forEach(
            (node, load) -> {
              Errand<P> errand = errands.of(load);
              Call<Reply.Blocks> call = shardMap.call(node, errand.request());
              patience.latencies.started(node, call);
              if (choice.anyHolder) {
                var unused = call.future().thenRun(() -> patience.latencies.arrived(node, call));
              }
              trips.add(new Trip<>(load, Route.to(node, routing), call, errand.receiver()));
            });
    return trips;
  }

  private void end(Trip<?> trip) {
    trip.call().cancel();
    patience.latencies.ended(trip.route().node(), trip.call(), false);
  }

  private <P extends Parcel> Reply.Blocks await(Trip<P> trip, BooleanSupplier isOver) {
    boolean waiting = true;
    while (waiting && !scheduler.await(trip.call().future(), LOOK_EVERY)) {
      waiting =
          (!isOver.getAsBoolean() || isMovingUp(trip))
              && !isRerouted(trip.route())
              && !patience.isOut(trip.call(), trip.route(), trip.parcels().get(0).shard());
    }
    return trip.call().result();
  }

  /**
   * Lookups queue on a full link. Only answers to earlier ones count for a lookup, so that one
   * which is lost still ends among others that are answered.
   */
  private boolean isMovingUp(Trip<?> trip) {
    return patience.latencies.movedUpWithin(
        trip.route().node(), trip.call(), shardMap.context.options().timeout());
  }

  /**
   * A load follows every strike. A lookup keeps its place, or each one that a busy node refused
   * would make all the others start again.
   */
  private boolean isRerouted(Route route) {
    return !choice.anyHolder && choice.strikes().of(route.node()) > route.strikes();
  }

  private PermacodeException strike(Route route, PermacodeException failure) {
    if (!LOCAL.contains(failure.kind())) {
      throw failure;
    }
    choice.merge(Strikes.NONE.with(route.node(), route.strikes() + 1));
    shardMap.refreshSoon();
    return failure;
  }

  private PermacodeException giveUp(int shard, Map<Integer, String> trouble, Kind kind) {
    String reasons =
        Arrays.stream(shardMap.layout().holdersOf(shard))
            .filter(trouble::containsKey)
            .mapToObj(
                node ->
                    "At " + shardMap.topology().member(node).address() + ": " + trouble.get(node))
            .collect(Collectors.joining(" "));
    return new PermacodeException(
        kind,
        "No replica of shard "
            + shard
            + " of '"
            + shardMap.spec.name()
            + "' has answered. "
            + reasons
            + (kind == Kind.UNAVAILABLE ? " Bring a node back, or allow more time." : ""));
  }
}

package dev.permacode.client.routing;

import dev.permacode.client.routing.Router.Parcel;
import dev.permacode.client.routing.Router.Receiver;
import dev.permacode.client.routing.Router.Route;
import dev.permacode.client.routing.Router.Shipment;
import dev.permacode.client.routing.Router.Shipments;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Routing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** One call of {@link Router#deliver}. What fails is sent again without waiting for the rest. */
final class Delivery<P extends Parcel> {
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  private static final int FEW_KEYS = 1024;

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

  private record Retry<P>(List<P> parcels, int failures, Deadline due) {}

  private final Router router;
  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final ServerChoice choice;
  private final Shipments<P> shipments;
  private final Deadline deadline;
  private final Queue<Trip> open = new ArrayDeque<>();
  private final List<Retry<P>> retries = new ArrayList<>();
  private final Map<Integer, String> trouble = new TreeMap<>();
  private CompletableFuture<?> nextStrike;
  private Duration soonestSecondTry = SecondTries.SOONEST;

  /** One request to one node. */
  private final class Trip {
    final List<P> parcels;
    final long keys;
    final Route route;
    final int failures;
    final Receiver<P> receiver;
    final Call<Reply.Blocks> call;
    final Liveness.Watch watch;
    boolean mayTryTwice;
    List<Trip> secondTry = List.of();

    Trip(List<P> parcels, Route route, int failures) {
      Shipment<P> shipment = shipments.of(parcels);
      this.parcels = parcels;
      this.keys = parcels.stream().mapToLong(Parcel::count).sum();
      this.route = route;
      this.failures = failures;
      this.receiver = shipment.receiver();
      this.call = shardMap.call(route.node(), shipment.request());
      this.watch = router.liveness.watch(route, call);
      this.mayTryTwice = shipment.request() instanceof NodeRequest.Pinned;
      if (mayTryTwice) {
        var unused = call.future().thenRun(this::noteAnswer);
      } else if (router.watchesLinks && keys <= FEW_KEYS) {
        var unused = call.future().thenRun(this::timeLink);
      }
    }

    private void timeLink() {
      shardMap.context.links().noteAnswer(shardMap.topology(), route.node(), call.age());
    }

    private void noteAnswer() {
      router.secondTries.noteAnswer(route.node(), keys, call.age());
    }

    CompletableFuture<?> news() {
      return secondTry.isEmpty()
          ? call.future()
          : CompletableFuture.anyOf(call.future(), newsOfAll(secondTry));
    }

    boolean isOvertaken() {
      return !secondTry.isEmpty()
          && secondTry.stream().allMatch(second -> second.call.isDone())
          && !call.isDone();
    }

    void cancel() {
      call.cancel();
      secondTry.forEach(Trip::cancel);
    }
  }

  Delivery(Router router, ShardMap shardMap, Shipments<P> shipments) {
    this.router = router;
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.choice = router.choice;
    this.nextStrike = choice.newStrikes.next();
    this.shipments = shipments;
    this.deadline = shardMap.context.newDeadline();
  }

  void run(List<P> parcels) {
    if (choice.anyHolder && CoveringNodes.pays(shardMap, parcels)) {
      // In a large cluster some node is always late, and asking twice made the others late too.
      soonestSecondTry = router.liveness.pauseAllowed;
    }
    try {
      send(parcels, 0);
      while (!open.isEmpty() || !retries.isEmpty()) {
        awaitNews().forEach(this::look);
        for (Retry<P> retry : retries.stream().filter(it -> it.due().passed()).toList()) {
          retries.remove(retry);
          send(retry.parcels(), retry.failures());
        }
      }
    } finally {
      open.forEach(Trip::cancel);
    }
  }

  private void send(List<P> parcels, int failures) {
    if (!parcels.isEmpty()) {
      open.addAll(tripsFor(parcels, choice.routing(), failures));
    }
  }

  private List<Trip> tripsFor(List<P> parcels, Routing routing, int failures) {
    List<Trip> trips = new ArrayList<>();
    choice
        .byServer(parcels, routing)
        .forEach((node, own) -> trips.add(new Trip(own, Route.to(node, routing), failures)));
    return trips;
  }

  /** Returns the trips to look at. Waking for the oldest alone keeps a read of many nodes cheap. */
  private List<Trip> awaitNews() {
    Trip oldest = open.peek();
    if (oldest == null) {
      scheduler.sleep(LOOK_EVERY);
      return List.of();
    }
    Duration pause =
        oldest.mayTryTwice
            ? Collections.min(List.of(LOOK_EVERY, untilSecondTry(oldest)))
            : LOOK_EVERY;
    if (oldest.mayTryTwice && oldest.keys <= FEW_KEYS) {
      // Waking costs more than taking in such an answer, so it is done once for all.
      scheduler.await(newsOfAll(open), pause);
      return List.copyOf(open);
    }
    CompletableFuture<?> news = oldest.news();
    CompletableFuture<?> strike = nextStrike;
    // A load follows a strike at once, and a lookup keeps its place.
    scheduler.await(choice.anyHolder ? news : CompletableFuture.anyOf(news, strike), pause);
    nextStrike = choice.newStrikes.next();
    return news.isDone() && !strike.isDone() ? List.of(oldest) : List.copyOf(open);
  }

  private Duration untilSecondTry(Trip trip) {
    Duration age = trip.call.age();
    Duration late =
        Collections.max(List.of(soonestSecondTry, router.secondTries.lookAgainAt(trip.keys)));
    return age.compareTo(late) < 0
        ? late.minus(age)
        : Collections.max(List.of(soonestSecondTry, age.dividedBy(2)));
  }

  private CompletableFuture<?> newsOfAll(Collection<Trip> trips) {
    return CompletableFuture.allOf(
        trips.stream().map(Trip::news).toArray(CompletableFuture<?>[]::new));
  }

  private void look(Trip trip) {
    if (trip.isOvertaken()) {
      endSecondTry(trip);
    } else if (trip.call.isDone() || isGivenUp(trip)) {
      end(trip);
    } else if (trip.mayTryTwice) {
      tryTwiceIfLate(trip);
    }
  }

  private boolean isGivenUp(Trip trip) {
    int node = trip.route.node();
    int[] holders = shardMap.layout().holdersOf(trip.parcels.get(0).shard());
    Duration timeout = shardMap.context.options().timeout();
    if (trip.failures < holders.length && trip.watch.advancedWithin(timeout.dividedBy(2))) {
      noteProgress();
    }
    return choice.isRerouted(trip.route)
        || trip.watch.isHopeless(Arrays.stream(holders).filter(other -> other != node).toArray())
        || (isOver() && !trip.watch.movedUpWithin(timeout));
  }

  private void noteProgress() {
    deadline.restart();
    router.runsDeadline.ifPresent(Deadline::restart);
  }

  private boolean isOver() {
    return deadline.passed() && router.runsDeadline.map(Deadline::passed).orElse(true);
  }

  private void end(Trip trip) {
    open.remove(trip);
    trip.secondTry.forEach(Trip::cancel);
    boolean isCutShort = !trip.call.isDone() && isOver();
    Reply.Blocks answer;
    try {
      answer = trip.call.result();
    } catch (PermacodeException failure) {
      // The deadline may fall early in a last try, and must not hide what the node said before it.
      trouble.merge(
          trip.route.node(),
          failure.getMessage(),
          (said, last) -> isCutShort && !said.endsWith(last) ? said + " " + last : last);
      retry(trip, failure);
      return;
    }
    receive(trip, answer);
  }

  private void receive(Trip trip, Reply.Blocks answer) {
    noteProgress();
    send(trip.receiver.receive(answer.blocks(), trip.route), 0);
  }

  private void retry(Trip trip, PermacodeException failure) {
    if (!LOCAL.contains(failure.kind())) {
      throw failure;
    }
    choice.strike(trip.route);
    if (router.watchesLinks && failure.kind() == Kind.UNAVAILABLE) {
      shardMap.context.links().suspect(shardMap.topology(), trip.route.node());
    }
    shardMap.refreshSoon();
    int failures = trip.failures + 1;
    boolean triedAll = failures >= shardMap.spec.replicas();
    boolean lasting = LASTING.contains(failure.kind());
    if (!triedAll && isOver() && trip.watch.wasHeld() && router.mayExtend.getAndSet(false)) {
      // The time has all gone on one holder, and the others have yet to be asked.
      noteProgress();
    }
    if (isOver() || (triedAll && lasting)) {
      throw giveUp(trip.parcels.get(0).shard(), lasting ? failure.kind() : Kind.UNAVAILABLE);
    } else if (triedAll) {
      Duration pause = LOOK_EVERY.multipliedBy(Math.min(failures - 1, 6));
      retries.add(new Retry<>(trip.parcels, failures, new Deadline(scheduler, pause)));
    } else {
      send(trip.parcels, failures);
    }
  }

  private void tryTwiceIfLate(Trip trip) {
    Duration age = trip.call.age();
    if (age.compareTo(soonestSecondTry) < 0
        || age.compareTo(router.secondTries.delayFor(trip.keys)) < 0) {
      return;
    }
    Routing elsewhere = choice.routing().striking(trip.route.node());
    if (trip.parcels.stream().anyMatch(it -> elsewhere.isAvoided(elsewhere.serverOf(it.shard())))) {
      trip.mayTryTwice = false;
    } else if (router.secondTries.spend(trip.keys)) {
      trip.mayTryTwice = false;
      trip.secondTry = tripsFor(trip.parcels, elsewhere, 0);
    }
  }

  private void endSecondTry(Trip trip) {
    List<Reply.Blocks> answers;
    try {
      answers = trip.secondTry.stream().map(second -> second.call.result()).toList();
    } catch (PermacodeException theFirstMayYetAnswer) {
      trip.secondTry.forEach(Trip::cancel);
      trip.secondTry = List.of();
      return;
    }
    open.remove(trip);
    trip.call.cancel();
    int node = trip.route.node();
    Duration losing = router.secondTries.noteLoss(node, trip.call.age());
    if (losing.compareTo(router.liveness.pauseAllowed) >= 0 && !choice.routing().standsIn(node)) {
      choice.strike(trip.route);
    }
    for (int i = 0; i < answers.size(); i++) {
      receive(trip.secondTry.get(i), answers.get(i));
    }
  }

  private PermacodeException giveUp(int shard, Kind kind) {
    String reasons =
        Arrays.stream(shardMap.layout().holdersOf(shard))
            .filter(trouble::containsKey)
            .mapToObj(
                node ->
                    "At " + shardMap.topology().member(node).address() + ": " + trouble.get(node))
            .collect(Collectors.joining(" "));
    return new PermacodeException(
        kind,
        "No replica of shard %d of '%s' has answered. %s%s"
            .formatted(
                shard,
                shardMap.spec.name(),
                reasons,
                kind == Kind.UNAVAILABLE ? " Bring a node back, or allow more time." : ""));
  }
}

package dev.permacode.client.routing;

import dev.permacode.client.routing.Router.Parcel;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.SickLinks;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Keeps count of nodes' strikes, and chooses by them which holder serves each shard. */
public final class ServerChoice {
  /** Whether the work is lookups, which need not go to the holder that a load would choose. */
  final boolean anyHolder;

  final Signal newStrikes;

  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final Deadline grudge;
  private Strikes strikes = Strikes.NONE;
  private @Nullable CoveringNodes cover;
  private volatile @Nullable ServerChoice shared;

  /** Strikes are forgotten when none has been given for {@code grudge}. */
  ServerChoice(ShardMap shardMap, Duration grudge, boolean anyHolder) {
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.grudge = new Deadline(scheduler, grudge);
    this.newStrikes = new Signal(scheduler);
    this.anyHolder = anyHolder;
  }

  public synchronized Strikes strikes() {
    if (strikes.nodes().length > 0 && grudge.passed()) {
      strikes = Strikes.NONE;
    }
    return strikes;
  }

  public Routing routing() {
    Strikes now = strikes();
    return new Routing(shardMap.layout(), now);
  }

  public void merge(Strikes others) {
    if (add(others)) {
      newStrikes.raise();
    }
  }

  /** Gives a first strike to each node whose link has lately been found in that state. */
  public void avoid(SickLinks.State state) {
    SickLinks links = shardMap.context.links();
    if (links.hasSuspects()) {
      Topology topology = shardMap.topology();
      int[] sick =
          Arrays.stream(shardMap.layout().nodes())
              .filter(node -> links.to(topology, node) == state)
              .sorted()
              .toArray();
      merge(new Strikes(sick, Arrays.stream(sick).map(node -> 1).toArray()));
    }
  }

  /** Returns whether any was news. */
  private synchronized boolean add(Strikes others) {
    Strikes before = strikes;
    strikes = strikes.merge(others);
    grudge.restart();
    return Arrays.stream(others.nodes()).anyMatch(node -> others.of(node) > before.of(node));
  }

  /** Does nothing if the node has had a strike since the request was sent. */
  void strike(Router.Route route) {
    merge(Strikes.NONE.with(route.node(), route.strikes() + 1));
    ServerChoice others = shared;
    if (others != null) {
      others.strike(route);
    }
  }

  /** Starts from the others' strikes, and tells them of each new one. */
  public void shareWith(ServerChoice others) {
    merge(others.strikes());
    shared = others;
  }

  /**
   * A load follows every strike. A lookup keeps its place, or each one that a busy node refused
   * would make all the others start again.
   */
  boolean isRerouted(Router.Route route) {
    return !anyHolder && strikes().of(route.node()) > route.strikes();
  }

  public <P extends Parcel> Map<Integer, List<P>> byServer(List<P> parcels, Routing routing) {
    IntUnaryOperator serverOf = servers(parcels, routing);
    Map<Integer, List<P>> byNode = new TreeMap<>();
    for (P parcel : parcels) {
      byNode
          .computeIfAbsent(serverOf.applyAsInt(parcel.shard()), n -> new ArrayList<>())
          .add(parcel);
    }
    return byNode;
  }

  private IntUnaryOperator servers(List<? extends Parcel> parcels, Routing routing) {
    Layout layout = routing.layout();
    if (!anyHolder || !CoveringNodes.pays(shardMap, parcels)) {
      return routing::serverOf;
    }
    CoveringNodes few = coverOf(layout);
    return shard -> few.serverOf(shard, routing);
  }

  private synchronized CoveringNodes coverOf(Layout layout) {
    if (cover == null || !cover.layout().equals(layout)) {
      cover = CoveringNodes.of(layout, scheduler.randomLong());
    }
    return cover;
  }
}

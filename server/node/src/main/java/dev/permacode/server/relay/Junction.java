package dev.permacode.server.relay;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.NodeRequest.Bundle;
import dev.permacode.core.protocol.NodeRequest.Stop;
import dev.permacode.core.protocol.Reply;
import dev.permacode.server.replica.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A relay's work in the writers' grid: it merges their requests for each node of its column. */
public final class Junction {
  private static final byte[] NO_REPLY = new byte[0];
  private static final Duration LEAST_FOR_STRAGGLERS = Duration.ofMillis(250);
  private static final Duration LINGER = Duration.ofMillis(25);

  private final Scheduler scheduler;
  private final Membership membership;

  /** By the writers' revision of the topology. */
  private final KeyedBatches<Long, Bundle, IdentityHashMap<Stop, byte[]>> batches;

  public Junction(Scheduler scheduler, Membership membership) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.batches = new KeyedBatches<>(scheduler, LINGER, this::send);
  }

  public Reply.Blocks relay(long revision, Bundle bundle) {
    membership.catchUpWith(revision);
    if (!bundle.stops().stream().allMatch(stop -> membership.isMember(stop.node()))) {
      throw PermacodeException.invalid("A bundle names a node that this cluster doesn't have.");
    }
    IdentityHashMap<Stop, byte[]> replies = scheduler.join(batches.add(revision, bundle));
    return new Reply.Blocks(
        bundle.stops().stream().map(stop -> replies.getOrDefault(stop, NO_REPLY)).toList());
  }

  private IdentityHashMap<Stop, byte[]> send(List<Bundle> bundles) {
    Map<Integer, List<Stop>> byNode = new TreeMap<>();
    for (Bundle bundle : bundles) {
      bundle.stops().forEach(s -> byNode.computeIfAbsent(s.node(), _ -> new ArrayList<>()).add(s));
    }
    Map<Integer, Call<Reply.Blocks>> calls = new TreeMap<>();
    byNode.forEach(
        (node, stops) -> {
          NodeRequest.Merged merged =
              new NodeRequest.Merged(stops.stream().map(Stop::request).toList());
          calls.put(node, membership.call(node, merged));
        });
    awaitAllButTheSilent(calls);
    IdentityHashMap<Stop, byte[]> replies = new IdentityHashMap<>();
    calls.forEach((node, call) -> shareOut(call, byNode.getOrDefault(node, List.of()), replies));
    return replies;
  }

  /**
   * A frozen node must not hold up its column. One that is only slow is waited for, since its
   * writers would each connect to it and send it all again.
   */
  private void awaitAllButTheSilent(Map<Integer, Call<Reply.Blocks>> calls) {
    long startNanos = scheduler.nanoTime();
    Deadline deadline = new Deadline(scheduler, Bundle.PATIENCE.dividedBy(2));
    Signal answered = new Signal(scheduler);
    calls.values().forEach(call -> answered.raiseAfter(call.future()));
    CompletableFuture<?> all =
        CompletableFuture.allOf(
            calls.values().stream().map(Call::future).toArray(CompletableFuture<?>[]::new));
    answered.await(
        () -> calls.values().stream().filter(Call::isDone).count() >= 3L * calls.size() / 4,
        deadline.left());
    for (boolean alive = true; alive && !all.isDone() && !deadline.passed(); ) {
      Duration pause = Collections.max(List.of(LEAST_FOR_STRAGGLERS, scheduler.since(startNanos)));
      if (scheduler.await(all, pause.dividedBy(4))) {
        return;
      }
      List<Call<Reply.Vitals>> probes =
          calls.entrySet().stream()
              .filter(call -> !call.getValue().isDone())
              .map(call -> membership.call(call.getKey(), new NodeRequest.Probe()))
              .toList();
      scheduler.await(all, pause.multipliedBy(3).dividedBy(4));
      probes.forEach(Call::cancel);
      alive = probes.stream().noneMatch(probe -> probe.future().isCompletedExceptionally());
    }
  }

  private static void shareOut(
      Call<Reply.Blocks> call, List<Stop> stops, IdentityHashMap<Stop, byte[]> to) {
    try {
      List<byte[]> replies = call.result().blocks();
      for (int i = 0; i < stops.size(); i++) {
        to.put(stops.get(i), replies.get(i));
      }
    } catch (PermacodeException writersWillSendDirectly) {
      // These stops get no reply.
    }
  }
}

package dev.permacode.server.relay;

import dev.permacode.core.PermacodeException;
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
import java.util.Collection;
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
  private final Batches<Long, Bundle, IdentityHashMap<Stop, byte[]>> batches;

  public Junction(Scheduler scheduler, Membership membership) {
    this.scheduler = scheduler;
    this.membership = membership;
    this.batches = new Batches<>(scheduler, LINGER, this::send);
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
    awaitAllButStragglers(calls.values());
    IdentityHashMap<Stop, byte[]> replies = new IdentityHashMap<>();
    calls.forEach((node, call) -> shareOut(call, byNode.getOrDefault(node, List.of()), replies));
    return replies;
  }

  /** The last quarter get as long again, so that a frozen node doesn't hold up its column. */
  private void awaitAllButStragglers(Collection<Call<Reply.Blocks>> calls) {
    long startNanos = scheduler.nanoTime();
    Signal answered = new Signal(scheduler);
    calls.forEach(call -> answered.raiseAfter(call.future()));
    answered.await(
        () -> calls.stream().filter(Call::isDone).count() >= 3L * calls.size() / 4,
        Bundle.PATIENCE.dividedBy(2));
    scheduler.await(
        CompletableFuture.allOf(
            calls.stream().map(Call::future).toArray(CompletableFuture<?>[]::new)),
        Collections.max(List.of(LEAST_FOR_STRAGGLERS, scheduler.since(startNanos))));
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

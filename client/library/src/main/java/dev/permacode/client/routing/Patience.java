package dev.permacode.client.routing;

import dev.permacode.client.routing.Probes.Checkup;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Decides when to stop waiting for a node. A late answer alone proves nothing, since it measures
 * the node's queue. So the node and those that would take its work are probed, and it is given up
 * only if it is silent while they answer, works far more slowly than they do, or has lost the
 * request.
 */
final class Patience {
  /** For lookups, which are cheap to ask again. */
  static final Duration SHORT = Duration.ofMillis(300);

  private static final Duration USUAL_IF_UNKNOWN = Duration.ofMillis(500);
  private static final Duration PRESUME_LOST = Duration.ofSeconds(15);
  private static final int LATE_FACTOR = 4;
  private static final int SLOW_FACTOR = 3;
  private static final int IDLE_FACTOR = 3;
  private static final int MAX_DOUBLINGS = 4;

  final Latencies latencies = new Latencies();
  private final ShardMap shardMap;
  private final Probes probes;
  private final Duration least;

  Patience(ShardMap shardMap, Duration least) {
    this.shardMap = shardMap;
    this.probes = new Probes(shardMap);
    this.least = least;
  }

  /** Whether to give up a call that concerns the shard. Ask often: this sends the probes. */
  boolean isOut(Call<?> call, Router.Route route, int shard) {
    // A node is in use despite its strikes only when the others have as many, so it gets longer.
    long leniency = 1L << Math.min(route.strikes(), MAX_DOUBLINGS);
    long limit = least.toNanos() * leniency;
    long age = call.age().toNanos();
    long still = latencies.stoodStill(route.node(), call).toNanos();
    if (shardMap.spec.replicas() == 1) {
      return still >= PRESUME_LOST.toNanos();
    } else if (age < limit / 4) {
      return false;
    }
    Duration pause = Duration.ofNanos(limit / 8);
    Checkup suspect = probes.of(route.node(), pause);
    List<Checkup> others =
        Arrays.stream(shardMap.layout().holdersOf(shard))
            .filter(holder -> holder != route.node())
            .mapToObj(holder -> probes.of(holder, pause))
            .filter(other -> other.vitals() != null)
            .toList();
    // Going by the others' answers, and not by the clock, a pause of this process blames no one.
    if (suspect.probe() != null
        && age >= limit
        && others.stream()
            .anyMatch(other -> other.answeredAskNanos() - suspect.askedNanos() >= limit * 5 / 8)) {
      return true;
    }
    long usual = latencies.usualWithout(route.node()).orElse(USUAL_IF_UNKNOWN).toNanos();
    boolean late = age >= LATE_FACTOR * usual * leniency;
    boolean ancient = still >= PRESUME_LOST.toNanos() * leniency;
    Reply.Vitals vitals = suspect.vitals();
    if (vitals != null
        && late
        && latencies.waitedFor(route.node()).toNanos() >= limit
        && isSlow(vitals, others)) {
      return true;
    }
    // If the node has nothing to do, the request or its reply is lost, or on a slow link.
    boolean working = vitals != null && vitals.working();
    return working ? late && ancient : ancient || (late && still >= IDLE_FACTOR * limit);
  }

  private static boolean isSlow(Reply.Vitals suspect, List<Checkup> others) {
    long slowest =
        others.stream()
            .mapToLong(other -> Objects.requireNonNull(other.vitals()).nanosPerKib())
            .max()
            .orElse(0);
    return slowest > 0 && suspect.nanosPerKib() >= SLOW_FACTOR * slowest;
  }
}

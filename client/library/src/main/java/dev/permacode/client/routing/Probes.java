package dev.permacode.client.routing;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks nodes how they are. All threads that wait for a node share one probe of it. */
final class Probes {
  /** After this a probe is taken to be lost, and is sent again. */
  private static final Duration LIFETIME = Duration.ofSeconds(15);

  /**
   * What is known of a node.
   *
   * @param vitals its last answer, unless a probe has failed since
   * @param answeredAskNanos when the probe that brought them was sent
   * @param probe the one that is under way
   * @param askedNanos when the newest probe was sent
   */
  record Checkup(
      Reply.@Nullable Vitals vitals,
      long answeredAskNanos,
      @Nullable Call<Reply.Vitals> probe,
      long askedNanos) {}

  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final Map<Integer, Checkup> byNode = new HashMap<>();

  Probes(ShardMap shardMap) {
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
  }

  /** Never waits. Asks again if the last probe has ended and is older than {@code pause}. */
  synchronized Checkup of(int node, Duration pause) {
    Checkup known = byNode.get(node);
    Checkup now = known == null ? ask(node, null, 0) : collect(known);
    if (now.probe() == null && scheduler.since(now.askedNanos()).compareTo(pause) >= 0) {
      now = ask(node, now.vitals(), now.answeredAskNanos());
    }
    byNode.put(node, now);
    return now;
  }

  private Checkup ask(int node, Reply.@Nullable Vitals vitals, long answeredAskNanos) {
    Call<Reply.Vitals> probe = shardMap.call(node, new NodeRequest.Probe());
    return new Checkup(vitals, answeredAskNanos, probe, scheduler.nanoTime());
  }

  private static Checkup collect(Checkup known) {
    Call<Reply.Vitals> probe = known.probe();
    if (probe == null || (!probe.isDone() && probe.age().compareTo(LIFETIME) < 0)) {
      return known;
    }
    try {
      return new Checkup(probe.result(), known.askedNanos(), null, known.askedNanos());
    } catch (PermacodeException unreachable) {
      return new Checkup(null, 0, null, known.askedNanos());
    }
  }
}

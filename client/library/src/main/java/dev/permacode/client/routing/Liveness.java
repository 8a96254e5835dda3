package dev.permacode.client.routing;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Routing;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a call that is late from one that will never be answered. Lateness measures only a node's
 * queue, so the node is asked how it is. All threads that wait for it share one probe.
 */
final class Liveness {
  /** What has not crossed even a full link by then is lost. */
  private static final long TRANSIT_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long HUNG_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MAX_DOUBLINGS = 4;

  /** While the nodes that do answer probes are slow to, silence says little. */
  private static final int USUAL_PROBES_OF_SILENCE = 6;

  private static final int PAUSES_AMID_HANDSHAKES = 4;

  /** Of a load's many writers, one in so many is quick to probe each node. */
  private static final int WRITERS_PER_WATCHER = 16;

  /** The others wait so much longer, or they would all probe the node with the least time. */
  private static final long WAIT_FOR_WATCHERS_NANOS = Duration.ofMillis(750).toNanos();

  final Duration pauseAllowed;
  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final long startNanos;
  private final OptionalInt placeInCrowd;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private int openCalls;
  private int awaitedPeers;
  private long slowestAnswerNanos;
  private long usualProbeNanos;
  private long handshakesUntil;
  private volatile boolean isAlone;

  Liveness(ShardMap shardMap, Duration pauseAllowed, OptionalInt placeInCrowd) {
    this.placeInCrowd = placeInCrowd;
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.pauseAllowed = pauseAllowed;
    this.startNanos = scheduler.nanoTime();
  }

  /** Every time here counts from the start, so 0 stands for long ago. */
  private long now() {
    return scheduler.nanoTime() - startNanos;
  }

  private Peer peer(int node) {
    return peers.computeIfAbsent(node, Peer::new);
  }

  /** Watches a call that has just been made, until it ends or is cancelled. */
  synchronized Watch watch(Router.Route route, Call<?> call) {
    Watch watch = new Watch(route);
    awaitedPeers += watch.peer.open.isEmpty() ? 1 : 0;
    watch.peer.open.add(watch);
    openCalls++;
    var unused = call.future().whenComplete((reply, failure) -> end(watch, failure == null));
    return watch;
  }

  private synchronized void end(Watch watch, boolean answered) {
    Peer peer = watch.peer;
    if (answered) {
      peer.heardAt = now();
      slowestAnswerNanos = Math.max(slowestAnswerNanos, peer.heardAt - watch.sentAt);
      peer.movedUpAt = peer.open.iterator().next().equals(watch) ? peer.heardAt : peer.movedUpAt;
    }
    peer.open.remove(watch);
    awaitedPeers -= peer.open.isEmpty() ? 1 : 0;
    openCalls--;
  }

  /** Many writers are connecting at once, which keeps a node's network thread busy for seconds. */
  synchronized void expectHandshakes() {
    handshakesUntil = now() + HUNG_NANOS;
  }

  /** The load has committed, so no writer will hear of another's strike. */
  void expectLightWork() {
    isAlone = true;
  }

  private synchronized void noteProbe(long nanos) {
    usualProbeNanos += (Math.min(nanos, pauseAllowed.toNanos() / 2) - usualProbeNanos) / 8;
  }

  private synchronized long silenceAllowedNanos() {
    Duration pause =
        Routing.areNearlyAll(peers.size() - awaitedPeers, peers.size())
            ? Routing.pauseAllowedToTheLast(pauseAllowed, Duration.ofNanos(slowestAnswerNanos))
            : pauseAllowed;
    if (now() < handshakesUntil) {
      pause = pauseAllowed.multipliedBy(PAUSES_AMID_HANDSHAKES);
    }
    return Math.max(pause.toNanos(), USUAL_PROBES_OF_SILENCE * usualProbeNanos);
  }

  private final class Peer {
    final int node;
    final Set<Watch> open = new LinkedHashSet<>();
    long heardAt;

    /** When the oldest of the open calls was last answered. */
    long movedUpAt;

    @Nullable Call<Reply.Vitals> probe;
    long probedAt;
    Reply.Vitals vitals = new Reply.Vitals(0, 0);
    long vitalsAskedAt;

    Peer(int node) {
      this.node = node;
    }

    /** Never waits. */
    void probeEvery(long nanos) {
      Call<Reply.Vitals> last = probe;
      if (last != null && (last.isDone() || now() - probedAt >= TRANSIT_NANOS)) {
        probe = null;
        try {
          vitals = last.result();
          vitalsAskedAt = probedAt;
        } catch (PermacodeException unreachable) {
          // Its last word grows old.
        }
      }
      if (probe == null && (probedAt == 0 || now() - probedAt >= nanos)) {
        Call<Reply.Vitals> sent = shardMap.call(node, new NodeRequest.Probe());
        var unused = sent.future().thenRun(() -> noteProbe(sent.age().toNanos()));
        probe = sent;
        probedAt = now();
      }
    }

    boolean isWatchedByOthers() {
      return !isAlone
          && placeInCrowd.isPresent()
          && (placeInCrowd.getAsInt() + node) % WRITERS_PER_WATCHER != 0;
    }

    boolean answersAfter(long time, long pauseNanos) {
      probeEvery(pauseNanos);
      return vitalsAskedAt >= time;
    }
  }

  final class Watch {
    private final Peer peer;
    private final long sentAt = now();

    /** A node is in use despite its strikes only when the others have as many. */
    private final long leniency;

    /** When the node last seemed to have the request. */
    private long heldAt = sentAt;

    private Watch(Router.Route route) {
      this.peer = peer(route.node());
      this.leniency = 1L << Math.min(route.strikes(), MAX_DOUBLINGS);
    }

    /**
     * Whether the node is silent while one of the others answers, has lost the request, or hangs.
     * Ask often: this sends the probes.
     */
    boolean isHopeless(int[] others) {
      long limit = silenceAllowedNanos() * leniency;
      if (now() - sentAt < limit / 4 + (peer.isWatchedByOthers() ? WAIT_FOR_WATCHERS_NANOS : 0)) {
        return false;
      }
      synchronized (Liveness.this) {
        peer.probeEvery(limit / 2);
        long waited = peer.vitalsAskedAt - sentAt;
        if (peer.vitals.oldestNanos() > Math.max(0, waited - TRANSIT_NANOS)) {
          heldAt = Math.max(heldAt, peer.vitalsAskedAt);
        }
        boolean isLinkFree =
            openCalls == peer.open.size() && others.length > 0 && now() >= handshakesUntil;
        long lostAfter = (isLinkFree ? 3 * pauseAllowed.toNanos() : TRANSIT_NANOS) * leniency;
        return isSilent(others, limit)
            || now() - Math.max(heldAt, peer.movedUpAt) >= lostAfter
            || Math.min(waited, peer.vitals.stillNanos()) >= HUNG_NANOS * leniency;
      }
    }

    /**
     * Going by the others' answers, and not by the clock, a pause of this process blames no one.
     */
    private boolean isSilent(int[] others, long limit) {
      long due = Math.max(peer.probedAt, peer.heardAt) + limit * 3 / 4;
      return peer.probe != null
          && now() >= due
          && Arrays.stream(others).anyMatch(other -> peer(other).answersAfter(due, limit / 8));
    }

    /** Only earlier calls count, so one that is lost still ends among others that are answered. */
    boolean movedUpWithin(Duration time) {
      synchronized (Liveness.this) {
        return peer.movedUpAt > sentAt && now() - peer.movedUpAt < time.toNanos();
      }
    }

    boolean wasHeld() {
      return heldAt > sentAt;
    }

    /** Whether the node has the request, and its work has not stood still for so long. */
    boolean advancedWithin(Duration time) {
      synchronized (Liveness.this) {
        return wasHeld() && now() - heldAt + peer.vitals.stillNanos() < time.toNanos();
      }
    }
  }
}

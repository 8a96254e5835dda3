package dev.permacode.core.protocol;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Transport;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Remembers which nodes this process can't reach, or reaches late, so that each load need not find
 * that out again. A call that is late only raises a suspicion, since the node may be busy. Probes
 * then decide, and go on until the link has mended or nobody asks. See journal/zones.md.
 */
public final class SickLinks {
  /** How the link to one node is. */
  public enum State {
    SOUND,
    /** The node is much further away than most, or packets are lost on the way. */
    LATE,
    SILENT
  }

  /** No link within a region takes this long. */
  private static final Duration LEAST_DELAY = Duration.ofMillis(20);

  private static final Duration BETWEEN_PROBES = Duration.ofMillis(100);
  private static final Duration LONGEST_PROBE = Duration.ofSeconds(2);
  private static final Duration FORGET_AFTER = Duration.ofSeconds(10);

  /** One late probe may have met a pause. */
  private static final int LATE_PROBES = 2;

  /** A link that loses a fifth of its packets answers so many in a row once in 200 times. */
  private static final int PROMPT_PROBES = 12;

  private static final int MOST_SUSPECTS = 128;
  private static final int RECENT_CALLS = 31;

  private final Scheduler scheduler;
  private final Transport transport;
  private final Map<Address, Suspect> suspects = new LinkedHashMap<>();
  private final long[] recentNanos = new long[RECENT_CALLS];
  private long calls;

  private final class Suspect {
    final Deadline interest = new Deadline(scheduler, FORGET_AFTER);

    /** When the first probe that is still unanswered was sent, or is due. */
    long awaitedSinceNanos = scheduler.nanoTime();

    int late;
    int promptInARow;
  }

  public SickLinks(Scheduler scheduler, Transport transport) {
    this.scheduler = scheduler;
    this.transport = transport;
  }

  /** Notes how long a node took over a request with little work in it. */
  public synchronized void noteAnswer(Topology topology, int node, Duration taken) {
    recentNanos[(int) (calls++ % RECENT_CALLS)] = taken.toNanos();
    if (isLate(taken)) {
      suspect(topology, node);
    }
  }

  private boolean isLate(Duration taken) {
    if (taken.compareTo(LEAST_DELAY) < 0 || calls == 0) {
      return false;
    }
    long[] recent = Arrays.copyOf(recentNanos, (int) Math.min(calls, RECENT_CALLS));
    Arrays.sort(recent);
    return taken.minus(LEAST_DELAY).toNanos() > 2 * recent[(recent.length - 1) / 2];
  }

  /** Starts to probe the node, unless that is under way. */
  public synchronized void suspect(Topology topology, int node) {
    if (node >= topology.members().size() || suspects.size() >= MOST_SUSPECTS) {
      return;
    }
    Address address = topology.member(node).address();
    Suspect suspect = new Suspect();
    if (suspects.putIfAbsent(address, suspect) == null) {
      scheduler.execute(() -> probe(topology.cluster(), address, suspect));
    }
  }

  public synchronized boolean hasSuspects() {
    return !suspects.isEmpty();
  }

  public synchronized State to(Topology topology, int node) {
    Suspect suspect =
        node < topology.members().size() ? suspects.get(topology.member(node).address()) : null;
    if (suspect == null) {
      return State.SOUND;
    }
    suspect.interest.restart();
    Duration pauseAllowed = Routing.pauseAllowed(topology.members().size());
    if (scheduler.since(suspect.awaitedSinceNanos).compareTo(pauseAllowed) > 0) {
      return State.SILENT;
    }
    return suspect.late >= LATE_PROBES ? State.LATE : State.SOUND;
  }

  private void probe(long cluster, Address address, Suspect suspect) {
    try {
      while (isStillDoubted(suspect)) {
        Call<Reply.Vitals> call =
            Call.toCatalog(scheduler, transport, address, cluster, new NodeRequest.Probe());
        scheduler.await(call.future(), LONGEST_PROBE);
        try {
          call.reply();
          noteProbe(suspect, call.age());
        } catch (PermacodeException unanswered) {
          // Its silence grows.
        }
        scheduler.sleep(BETWEEN_PROBES);
      }
    } finally {
      forget(address);
    }
  }

  private synchronized boolean isStillDoubted(Suspect suspect) {
    return suspect.promptInARow < PROMPT_PROBES && !suspect.interest.passed();
  }

  private synchronized void noteProbe(Suspect suspect, Duration taken) {
    boolean isLate = isLate(taken);
    suspect.late += isLate ? 1 : 0;
    suspect.promptInARow = isLate ? 0 : suspect.promptInARow + 1;
    suspect.awaitedSinceNanos = scheduler.nanoTime() + BETWEEN_PROBES.toNanos();
  }

  private synchronized void forget(Address address) {
    suspects.remove(address);
  }
}

package dev.permacode.server.leader;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Layout;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.atomic.DoubleAdder;

/**
 * Lets a dictionary's loads stage a few at a time, in order. Hundreds at once would fill the nodes'
 * queues, and then all time out (R12). Their slabs stay on the heap until they commit, so all
 * dictionaries share the room for those. When that is taken, each has one lease at a time. While
 * the others alone fill it, each has one load that can get on.
 */
final class Entrance {
  private static final int AT_ONCE = 6;

  /** After this a load, which may be large or stalled, keeps no other waiting. */
  private static final Duration LEASE = Duration.ofSeconds(3);

  private static final long BYTES_PER_SLAB = 1536;
  private static final long LEAST_ROOM_BYTES = 2 << 20;

  private record Stay(Deadline lease, double share, long stepsBefore) {}

  /** A load that is ready to stage. */
  interface Entrant {
    /** It is now first in line. */
    void wake();

    /** What holds it up, if anything does. */
    String obstacle();

    boolean lacksAWriter();

    /** Rises while it gets further. */
    long steps();
  }

  private final Scheduler scheduler;
  private final SequencedSet<Entrant> line = new LinkedHashSet<>();
  private final Map<Entrant, Stay> inside = new LinkedHashMap<>();
  private final DoubleAdder sharesTaken;
  private long stepsOfThoseGone;

  Entrance(Scheduler scheduler, DoubleAdder sharesTaken) {
    this.scheduler = scheduler;
    this.sharesTaken = sharesTaken;
  }

  /** How much of the room one load takes. That is a sixteenth of the smallest heap. */
  static double shareOfALoad(Layout layout, Pulses pulses) {
    int[] nodes = layout.nodes();
    long heapBytes = pulses.leastHeapBytes(nodes);
    return (double) BYTES_PER_SLAB
        * layout.holders().length
        / nodes.length
        / Math.max(LEAST_ROOM_BYTES, heapBytes / 16);
  }

  /** Joins the line unless it has, and returns whether the load may stage. */
  boolean enter(Entrant load, double share) {
    synchronized (this) {
      if (inside.containsKey(load)) {
        return true;
      }
      line.add(load);
      if (!line.getFirst().equals(load) || !hasRoomFor(share)) {
        return false;
      }
      inside.put(line.removeFirst(), new Stay(new Deadline(scheduler, LEASE), share, load.steps()));
      sharesTaken.add(share);
    }
    first().ifPresent(Entrant::wake);
    return true;
  }

  private boolean hasRoomFor(double share) {
    long leases = inside.values().stream().filter(stay -> !stay.lease.passed()).count();
    double taken = sharesTaken.sum();
    if (taken + share <= 1) {
      return leases < AT_ONCE;
    }
    boolean othersFillIt = taken - inside.values().stream().mapToDouble(Stay::share).sum() > 1;
    return leases == 0
        && (!othersFillIt || inside.keySet().stream().allMatch(Entrant::lacksAWriter));
  }

  void leave(Entrant load) {
    synchronized (this) {
      line.remove(load);
      Stay stay = inside.remove(load);
      if (stay != null) {
        sharesTaken.add(-stay.share);
        stepsOfThoseGone += load.steps() - stay.stepsBefore;
      }
    }
    first().ifPresent(Entrant::wake);
  }

  private synchronized Optional<Entrant> first() {
    return line.stream().findFirst();
  }

  /** Rises while the loads that the line waits for get further. */
  synchronized long steps() {
    return stepsOfThoseGone
        + inside.entrySet().stream()
            .mapToLong(it -> it.getKey().steps() - it.getValue().stepsBefore)
            .sum();
  }

  /** What holds up the loads that the line waits for. */
  synchronized String obstacle() {
    return inside.keySet().stream()
        .map(Entrant::obstacle)
        .filter(why -> !why.isEmpty())
        .findFirst()
        .orElse("");
  }
}

package dev.permacode.server.leader;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * Lets a dictionary's loads stage a few at a time, in order. Hundreds at once would fill the nodes'
 * queues, and then all time out (R12).
 */
final class Entrance {
  private static final int AT_ONCE = 6;

  /** After this a load, which may be large or stalled, keeps no other waiting. */
  private static final Duration LEASE = Duration.ofSeconds(3);

  /** A load that is ready to stage. */
  interface Entrant {
    /** It is now first in line. */
    void wake();

    /** What holds it up, if anything does. */
    String obstacle();
  }

  private final Scheduler scheduler;
  private final SequencedSet<Entrant> line = new LinkedHashSet<>();
  private final Map<Entrant, Deadline> inside = new LinkedHashMap<>();

  Entrance(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Joins the line unless it has, and returns whether the load may stage. */
  boolean enter(Entrant load) {
    synchronized (this) {
      if (inside.containsKey(load)) {
        return true;
      }
      line.add(load);
      if (!line.getFirst().equals(load)
          || inside.values().stream().filter(lease -> !lease.passed()).count() >= AT_ONCE) {
        return false;
      }
      inside.put(line.removeFirst(), new Deadline(scheduler, LEASE));
    }
    first().ifPresent(Entrant::wake);
    return true;
  }

  void leave(Entrant load) {
    synchronized (this) {
      line.remove(load);
      inside.remove(load);
    }
    first().ifPresent(Entrant::wake);
  }

  private synchronized Optional<Entrant> first() {
    return line.stream().findFirst();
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

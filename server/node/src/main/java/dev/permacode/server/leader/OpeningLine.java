package dev.permacode.server.leader;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.records.Command;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The loads that wait to open, in the order in which they first asked. */
final class OpeningLine {
  private static final int LONGEST = 4096;

  /** A writer that has not asked for this long has gone. */
  private static final Duration KEPT_FOR = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private final Map<Command.Begin, Deadline> places = new LinkedHashMap<>();

  OpeningLine(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Takes a place or keeps it, and returns the loads ahead. Nothing, if the line is full. */
  synchronized Optional<List<Command.Begin>> join(Command.Begin load) {
    places.values().removeIf(Deadline::passed);
    if (places.size() >= LONGEST && !places.containsKey(load)) {
      return Optional.empty();
    }
    places.put(load, new Deadline(scheduler, KEPT_FOR));
    return Optional.of(places.keySet().stream().takeWhile(other -> !other.equals(load)).toList());
  }

  synchronized void leave(Command.Begin load) {
    places.remove(load);
  }
}

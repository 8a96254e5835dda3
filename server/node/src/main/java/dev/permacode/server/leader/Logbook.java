package dev.permacode.server.leader;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.ClusterStatus.EndedLoad;
import dev.permacode.core.protocol.ClusterStatus.LoadHistory;
import dev.permacode.core.protocol.ClusterStatus.LoadStatus;
import dev.permacode.core.protocol.ClusterStatus.Phases;
import dev.permacode.core.protocol.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Remembers, for people, the loads that have ended under this leader. */
final class Logbook {
  private static final int KEPT = 20;

  private record Entry(LoadStatus load, Optional<Version> version, long endNanos) {}

  private final Scheduler scheduler;
  private final List<Entry> newestFirst = new ArrayList<>();
  private long committed;
  private long aborted;
  private Phases total = Phases.NONE;

  Logbook(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** A load that was aborted has no version. */
  synchronized void add(LoadStatus load, Optional<Version> version, long endNanos) {
    if (version.isPresent()) {
      committed++;
      total = total.plus(load.phases());
    } else {
      aborted++;
    }
    newestFirst.add(new Entry(load, version, endNanos));
    newestFirst.sort(Comparator.comparingLong(entry -> endNanos - entry.endNanos()));
    if (newestFirst.size() > KEPT) {
      newestFirst.removeLast();
    }
  }

  synchronized LoadHistory history() {
    return new LoadHistory(
        committed, aborted, total, newestFirst.stream().map(this::describe).toList());
  }

  private EndedLoad describe(Entry entry) {
    return new EndedLoad(
        entry.load().dictionary(),
        entry.load().loadId(),
        entry.load().parts(),
        entry.version().map(Version::version).orElse(0L),
        entry.version().map(Version::added).orElse(0L),
        scheduler.since(entry.endNanos()).toSeconds(),
        entry.load().phases());
  }
}

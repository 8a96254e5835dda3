package dev.permacode.server.replica;

import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Commits don't wait for a slow node, so beside steady loads it never has the head. It still counts
 * as whole if it keeps pace. All that it then lacks was committed without it, a moment ago, and so
 * is on a majority of the others: just as after any commit.
 */
final class Lag {
  private static final Duration ALLOWED = Duration.ofSeconds(10);

  /** After such a pause in the loads, or in the node's own headway, only the head will do. */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(5);

  private record Mark(long version, long atNanos) {}

  private final Scheduler scheduler;

  /** The heads since the node last had one, from the newest that it must have by now. */
  private final List<Mark> heads = new ArrayList<>();

  private long lastHead;
  private Mark reached;

  Lag(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.reached = new Mark(0, scheduler.nanoTime());
  }

  /** {@code own} is the version of the replica that is furthest behind. */
  synchronized void note(long head, long own) {
    if (own >= head || own < reached.version() || haveLoadsPaused()) {
      heads.clear();
    }
    if (own != reached.version()) {
      reached = new Mark(own, scheduler.nanoTime());
    }
    if (head > lastHead) {
      heads.add(new Mark(head, scheduler.nanoTime()));
    }
    lastHead = head;
    while (heads.size() > 1 && isOlder(heads.get(1), ALLOWED)) {
      heads.removeFirst();
    }
  }

  synchronized boolean keepsPace() {
    return !haveLoadsPaused()
        && !isOlder(reached, LONGEST_PAUSE)
        && isOlder(heads.getFirst(), ALLOWED)
        && reached.version() >= heads.getFirst().version();
  }

  private boolean haveLoadsPaused() {
    return heads.isEmpty() || isOlder(heads.getLast(), LONGEST_PAUSE);
  }

  private boolean isOlder(Mark mark, Duration age) {
    return scheduler.since(mark.atNanos()).compareTo(age) > 0;
  }
}

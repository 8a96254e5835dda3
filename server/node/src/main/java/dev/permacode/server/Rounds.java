package dev.permacode.server;

import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * Chooses the dictionaries that one background duty visits, so that its cost follows the changes.
 * One that has changed is visited less and less often, since some work falls due by time alone. All
 * get a turn besides, so a change that nobody noted is only seen late. A few are always visited.
 */
public final class Rounds<T> {
  private static final long TURN_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MOST_TURNS = 150;
  private static final int FEWEST_IN_A_TURN = 4;

  private final Scheduler scheduler;
  private final Function<T, Activity> activityOf;
  private final int mostTurnsAtOnce;
  private long lastNanos;
  private long turn;

  /** A duty that has slept makes up for no more than {@code mostTurnsAtOnce} turns. */
  public Rounds(Scheduler scheduler, Function<T, Activity> activityOf, int mostTurnsAtOnce) {
    this.scheduler = scheduler;
    this.activityOf = activityOf;
    this.mostTurnsAtOnce = mostTurnsAtOnce;
    this.lastNanos = scheduler.nanoTime();
  }

  public synchronized List<T> next(Collection<T> all) {
    List<T> items = List.copyOf(all);
    long now = scheduler.nanoTime();
    int begun = Math.clamp(now / TURN_NANOS - lastNanos / TURN_NANOS, 0, mostTurnsAtOnce);
    int turns = Math.clamp(Math.ceilDiv(items.size(), FEWEST_IN_A_TURN), 1, MOST_TURNS);
    turn += begun;
    List<T> due = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      if (Math.floorMod(turn - i, turns) < Math.max(1, begun)
          || activityOf.apply(items.get(i)).wantsAVisit(lastNanos, now)) {
        due.add(items.get(i));
      }
    }
    lastNanos = now;
    return due;
  }
}

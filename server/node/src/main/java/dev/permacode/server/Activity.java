package dev.permacode.server;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Whether anything has lately happened to a dictionary. Background work follows those to which it
 * has, and visits the quiet ones in turn, so one that was missed is only late.
 */
public final class Activity {
  private static final Duration QUIET_AFTER = Duration.ofSeconds(30);
  private static final Duration TURN = Duration.ofSeconds(2);
  private static final int TURNS_IN_A_ROUND = 150;
  private static final int FEWEST_IN_A_TURN = 4;

  private final Deadline quiet;

  public Activity(Scheduler scheduler) {
    this.quiet = new Deadline(scheduler, QUIET_AFTER);
  }

  public void note() {
    quiet.restart();
  }

  public boolean isQuiet() {
    return quiet.passed();
  }

  /** Those that are not quiet, and those whose turn it is. */
  public static <T> List<T> due(Scheduler scheduler, Collection<T> all, Function<T, Activity> of) {
    return dueWithin(Duration.ZERO, scheduler, all, of);
  }

  /** The same, for a caller that has slept for so long, and has missed the turns in that time. */
  public static <T> List<T> dueWithin(
      Duration slept, Scheduler scheduler, Collection<T> all, Function<T, Activity> of) {
    long missed = slept.dividedBy(TURN);
    List<T> items = List.copyOf(all);
    int turns = Math.clamp(Math.ceilDiv(items.size(), FEWEST_IN_A_TURN), 1, TURNS_IN_A_ROUND);
    int turn = Math.floorMod(scheduler.nanoTime() / TURN.toNanos(), turns);
    return IntStream.range(0, items.size())
        .filter(i -> Math.floorMod(turn - i, turns) <= missed || !of.apply(items.get(i)).isQuiet())
        .mapToObj(items::get)
        .toList();
  }
}

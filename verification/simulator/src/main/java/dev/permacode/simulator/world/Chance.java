package dev.permacode.simulator.world;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Every choice in a run comes from here. */
public final class Chance {
  private final SplittableRandom random;

  public Chance(long seed) {
    random = new SplittableRandom(seed);
  }

  public long anyLong() {
    return random.nextLong();
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  /** Both ends are included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  public boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  public boolean percent(int percent) {
    return percent > 0 && random.nextInt(100) < percent;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  public int pickOf(int... choices) {
    return choices[below(choices.length)];
  }

  /** As likely to be from 1 to 10 as from 10 to 100: races and timeouts live at every scale. */
  public long anyScale(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  public Duration millis(long least, long most) {
    return Duration.ofNanos(anyScale(least * 1_000_000, most * 1_000_000));
  }

  /** A moment of the span, counted from its start. */
  public Duration within(Duration span) {
    return span.multipliedBy(below(1_000)).dividedBy(1_000);
  }

  public Duration micros(long least, long most) {
    return Duration.ofNanos(anyScale(least * 1_000, most * 1_000));
  }
}

package dev.permacode.client.routing;

import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a late read is also sent to other holders. Answers earn the right to that, so a
 * cluster that is busy everywhere gets little more to do.
 */
final class SecondTries {
  static final Duration SOONEST = Duration.ofMillis(4);

  private static final Duration DELAY_IF_UNKNOWN = Duration.ofSeconds(2);
  private static final int LATE_FACTOR = 3;
  private static final int KEYS_TO_EARN_ONE = 8;
  private static final int MOST_KEYS_SAVED = 1 << 17;

  /** A message costs about as much as this many keys. */
  private static final int KEYS_PER_MESSAGE = 100;

  private static final double NEWEST_WEIGHT = 1.0 / 16;

  private final Scheduler scheduler;
  private final Map<Integer, Long> losingSinceNanos = new HashMap<>();
  private long keysSaved;
  private long answers;
  private double usualNanos;
  private double usualKeys;

  SecondTries(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The age at which a read of so many keys is late. */
  synchronized Duration delayFor(long keys) {
    if (answers == 0) {
      return DELAY_IF_UNKNOWN;
    }
    double nanos = LATE_FACTOR * usualNanos * Math.max(1, (double) cost(keys) / usualKeys);
    return Duration.ofNanos(Math.max(SOONEST.toNanos(), (long) nanos));
  }

  /** The age at which to see whether it is late. The first answer may make it so at once. */
  synchronized Duration lookAgainAt(long keys) {
    return answers == 0 ? SOONEST : delayFor(keys);
  }

  synchronized void noteAnswer(int node, long keys, Duration age) {
    if (age.compareTo(delayFor(keys)) < 0) {
      losingSinceNanos.remove(node);
    }
    double weight = Math.max(NEWEST_WEIGHT, 1.0 / (double) ++answers);
    usualNanos += weight * ((double) age.toNanos() - usualNanos);
    usualKeys += weight * ((double) cost(keys) - usualKeys);
    keysSaved = Math.min(MOST_KEYS_SAVED, keysSaved + cost(keys) / KEYS_TO_EARN_ONE);
  }

  /** The last try may overdraw, so that one of any size is possible. */
  synchronized boolean spend(long keys) {
    boolean allowed = keysSaved >= 0;
    keysSaved -= allowed ? cost(keys) : 0;
    return allowed;
  }

  /** Others have answered first. Returns for how long the node has answered nothing on time. */
  synchronized Duration noteLoss(int node, Duration age) {
    return scheduler.since(
        losingSinceNanos.computeIfAbsent(node, unused -> scheduler.nanoTime() - age.toNanos()));
  }

  private static long cost(long keys) {
    return keys + KEYS_PER_MESSAGE;
  }
}

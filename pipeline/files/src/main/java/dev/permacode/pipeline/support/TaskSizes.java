package dev.permacode.pipeline.support;

import java.time.Duration;
import java.time.Instant;

/** Tells whether a resident process's largest task was a rare one, such as a backfill. */
final class TaskSizes {
  /** No common schedule's interval, so that the next task is unlikely to come just then. */
  private static final Duration IDLE_AFTER = Duration.ofSeconds(210);

  /** It always holds two runs of an hourly job. */
  private static final Duration REMEMBERED = Duration.ofHours(3);

  private long largest;
  private Instant lastTask = Instant.MIN;

  /** The last two tasks that had at least half of the largest one's size. */
  private Instant lastLarge = Instant.MIN;

  private Instant largeBeforeThat = Instant.MIN;
  private Instant restart = Instant.MIN;

  /** It stands for a large task, or a job of any size would restart the process after each run. */
  void noteRestart(Instant now) {
    restart = now;
  }

  void noteTask(long size, Instant now) {
    lastTask = now;
    if (2 * size >= largest) {
      largeBeforeThat = size > 2 * largest ? restart : lastLarge;
      lastLarge = now;
      largest = Math.max(largest, size);
    }
  }

  boolean isIdleAfterARareTask(Instant now) {
    return now.isAfter(lastTask.plus(IDLE_AFTER)) && now.isAfter(largeBeforeThat.plus(REMEMBERED));
  }
}

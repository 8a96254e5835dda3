package dev.permacode.cli.support;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Tells when the process does little but collect garbage. A heap that is just full never fails. */
final class Thrashing {
  private static final long NANOS_BETWEEN_LOOKS = Duration.ofSeconds(2).toNanos();
  private static final long HOPELESS_MILLIS = Duration.ofSeconds(40).toMillis();
  private static final int HOPELESS_PERCENT = 90;

  /** A process that is paused in a collection has only one bad look. */
  private static final int HOPELESS_LOOKS = 10;

  private long lookedAt;
  private long collectedThen;
  private long wellAt;
  private int badLooks;

  /** Runs the action once, on a thread of its own. Neither may allocate by then. */
  static void onStart(Runnable action) {
    Runnable watch =
        () -> {
          // A short command never loads the classes.
          LockSupport.parkNanos(NANOS_BETWEEN_LOOKS);
          GarbageCollectorMXBean[] collectors =
              ManagementFactory.getGarbageCollectorMXBeans().toArray(GarbageCollectorMXBean[]::new);
          Thrashing thrashing = new Thrashing();
          long start = System.nanoTime();
          while (!thrashing.isHopeless(
              TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start), millisIn(collectors))) {
            LockSupport.parkNanos(NANOS_BETWEEN_LOOKS);
          }
          action.run();
        };
    Thread.ofPlatform().daemon().name("thrashing").start(watch);
  }

  private static long millisIn(GarbageCollectorMXBean[] collectors) {
    long millis = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      millis += collector.getCollectionTime();
    }
    return millis;
  }

  /** Takes a look: the time, and how much of it has gone to collections, in milliseconds. */
  boolean isHopeless(long now, long collected) {
    if (100 * (collected - collectedThen) < HOPELESS_PERCENT * (now - lookedAt)) {
      wellAt = now;
      badLooks = 0;
    } else {
      badLooks++;
    }
    lookedAt = now;
    collectedThen = collected;
    return badLooks >= HOPELESS_LOOKS && now - wellAt >= HOPELESS_MILLIS;
  }
}

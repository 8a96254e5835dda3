package dev.permacode.server.replica;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Progress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Makes large repairs and moves give way to loads. They stand still for as long as they have saved
 * up, so a short load doesn't meet them, and endless ones leave them a quarter of the time. They
 * never do while a commit may be waiting for them.
 */
final class Throttle {
  /** The rest that each unit of other time earns. */
  private static final int REST = 3;

  /** Fewer cost a load too little to make way for it. */
  private static final long MANY_STRINGS = 1 << 20;

  private static final long MOST_SAVED_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long SHORTEST_REST_NANOS = Duration.ofMillis(150).toNanos();
  private static final Duration LOOK_AGAIN = Duration.ofMillis(25);

  /** Covers the time until a pulse tells of a load, and its writing of codes after the commit. */
  private static final Duration AFTER_A_REQUEST = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private final BooleanSupplier lacksAMajority;
  private final AtomicInteger waiters = new AtomicInteger();
  private volatile List<Progress> dictionaries = List.of();
  private volatile Deadline busy;
  private long savedNanos = MOST_SAVED_NANOS;
  private long decidedNanos;
  private boolean resting;

  Throttle(Scheduler scheduler, BooleanSupplier lacksAMajority) {
    this.scheduler = scheduler;
    this.lacksAMajority = lacksAMajority;
    this.busy = new Deadline(scheduler, Duration.ZERO);
    this.decidedNanos = scheduler.nanoTime() - LOOK_AGAIN.toNanos();
  }

  void note(List<Progress> progress) {
    dictionaries = progress;
  }

  void noteRequestOfALoad() {
    busy = new Deadline(scheduler, AFTER_A_REQUEST);
  }

  /** Nothing rests during this wait for a repair. */
  void hurry(Runnable wait) {
    waiters.incrementAndGet();
    try {
      wait.run();
    } finally {
      waiters.decrementAndGet();
    }
  }

  /** Comes before the work on a block of strings that starts at the code. */
  void giveWay(DictionarySpec spec, long code, long missingStrings) {
    while (missingStrings >= MANY_STRINGS && isOld(spec, code) && isResting()) {
      scheduler.sleep(LOOK_AGAIN);
    }
  }

  private synchronized boolean isResting() {
    long passed = scheduler.nanoTime() - decidedNanos;
    if (passed >= LOOK_AGAIN.toNanos()) {
      decidedNanos += passed;
      savedNanos =
          Math.clamp(savedNanos + (resting ? -passed : REST * passed), 0, MOST_SAVED_NANOS);
      resting =
          savedNanos > (resting ? 0 : SHORTEST_REST_NANOS)
              && isALoadUnderWay()
              && waiters.get() == 0
              && !lacksAMajority.getAsBoolean();
    }
    return resting;
  }

  private boolean isALoadUnderWay() {
    return !busy.passed() || dictionaries.stream().anyMatch(each -> each.openAttempts().length > 0);
  }

  /** The newest tenth is never held back, or a copy could trail busy loads for ever. */
  private boolean isOld(DictionarySpec spec, long code) {
    return dictionaries.stream()
        .filter(each -> each.dictionary() == spec.id())
        .anyMatch(each -> each.head().size() - code > (code - spec.firstCode()) / 9);
  }
}

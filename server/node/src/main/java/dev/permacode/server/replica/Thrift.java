package dev.permacode.server.replica;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/**
 * Spaces out a look through every slab, which each commit calls for, so that it takes a small share
 * of one core. With few slabs it runs after every commit, and with very many once a second.
 */
final class Thrift {
  private static final int REST_PER_WORK = 100;
  private static final Duration LONGEST_REST = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private volatile Deadline rest;

  Thrift(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.rest = new Deadline(scheduler, Duration.ZERO);
  }

  boolean isDue() {
    return rest.passed();
  }

  void run(Runnable look) {
    var _ =
        call(
            () -> {
              look.run();
              return true;
            });
  }

  <T> T call(Supplier<T> look) {
    long start = scheduler.nanoTime();
    T found = look.get();
    Duration earned = scheduler.since(start).multipliedBy(REST_PER_WORK);
    rest = new Deadline(scheduler, Collections.min(List.of(earned, LONGEST_REST)));
    return found;
  }
}

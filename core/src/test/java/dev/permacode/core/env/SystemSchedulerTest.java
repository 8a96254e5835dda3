package dev.permacode.core.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SystemSchedulerTest {
  @Test
  void aTaskRunsOnceAfterALimitOnThreadsHasPassed() {
    AtomicInteger refusals = new AtomicInteger(3);
    Scheduler scheduler =
        new SystemScheduler(
            1,
            task -> {
              if (refusals.getAndDecrement() > 0) {
                throw new OutOfMemoryError("unable to create native thread");
              }
              return new Thread(task);
            });
    AtomicInteger runs = new AtomicInteger();
    assertThat(scheduler.join(scheduler.fork(runs::incrementAndGet))).isOne();
    assertThat(refusals).hasValue(-1);
  }
}

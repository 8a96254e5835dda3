package dev.permacode.core.env;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SystemSchedulerTest {
  @Test
  void aTaskRunsOnceAfterALimitOnThreadsHasPassed() {
    AtomicInteger refusals = new AtomicInteger(3);
    Scheduler scheduler =
        new SystemScheduler(
            1,
            SystemScheduler.poolOf(
                task -> {
                  if (refusals.getAndDecrement() > 0) {
                    throw new OutOfMemoryError("unable to create native thread");
                  }
                  return new Thread(task);
                }));
    AtomicInteger runs = new AtomicInteger();
    assertThat(scheduler.join(scheduler.fork(runs::incrementAndGet))).isOne();
    assertThat(refusals).hasValue(-1);
  }

  @Test
  @Timeout(60)
  void anInterruptEndsEveryParallelTaskBeforeTheCallReturns() {
    Scheduler scheduler = new SystemScheduler(4);
    Thread caller = Thread.currentThread();
    AtomicInteger running = new AtomicInteger();
    CompletableFuture<Boolean> never = new CompletableFuture<>();
    Runnable task =
        () -> {
          if (running.incrementAndGet() == 4) {
            caller.interrupt();
          }
          try {
            scheduler.join(never);
          } finally {
            if (!Thread.currentThread().equals(caller)) {
              scheduler.despiteInterrupt(() -> scheduler.await(never, Duration.ofMillis(100)));
            }
            running.decrementAndGet();
          }
        };

    assertThatThrownBy(() -> scheduler.parallel(100, i -> task.run()))
        .isInstanceOf(PermacodeException.class)
        .hasMessageContaining("interrupted");
    assertThat(Thread.interrupted()).isTrue();
    assertThat(running).hasValue(0);
  }
}

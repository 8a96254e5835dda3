package dev.permacode.testkit;

import dev.permacode.core.Digests;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Runs every task at once on the caller's thread. Time passes only when someone waits. */
public class InlineScheduler implements Scheduler {
  private final Random random;
  protected long nanos;

  public InlineScheduler() {
    this(0);
  }

  public InlineScheduler(long seed) {
    this.random = new Random(Digests.mix(seed));
  }

  @Override
  public Instant now() {
    return Instant.EPOCH.plusNanos(nanoTime());
  }

  @Override
  public long nanoTime() {
    return nanos;
  }

  @Override
  public long randomLong() {
    return random.nextLong();
  }

  @Override
  public int parallelism() {
    return 1;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    nanos += future.isDone() ? 0 : timeout.toNanos();
    return future.isDone();
  }
}

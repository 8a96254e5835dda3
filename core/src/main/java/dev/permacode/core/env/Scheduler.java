package dev.permacode.core.env;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Time, chance and threads. Protocol code is written as plain blocking code that waits only through
 * this interface, and never while it holds a monitor, so that a simulator can run it under one
 * seed.
 */
public interface Scheduler {
  Duration FOREVER = Duration.ofDays(36_500);

  /** A clock for timeouts. Nothing that must be right depends on it. */
  long nanoTime();

  /** The time of day, for what must be timed across restarts. It may jump, either way. */
  Instant now();

  /** Unpredictable bits, for identities and seeds. */
  long randomLong();

  /** How many tasks are worth running at once. */
  int parallelism();

  /** Starts a task, which may block. */
  void execute(Runnable task);

  /** The same for a brief one that a person waits for. */
  default void executeUrgent(Runnable task) {
    execute(task);
  }

  /** The same for one that may give way to those. Not for repairs, which must outpace loads. */
  default void executeBulk(Runnable task) {
    execute(task);
  }

  /** Stands for the caller's thread, for a scheduler that has several. */
  default Object thread() {
    return this;
  }

  /** Waits until the future is done, in any way, or the time is up. Returns whether it is done. */
  boolean await(CompletableFuture<?> future, Duration timeout);

  /** Runs a short clean-up, whose waits an earlier interrupt of this thread does not end. */
  default <T> T despiteInterrupt(Supplier<T> cleanUp) {
    return cleanUp.get();
  }

  default void sleep(Duration duration) {
    await(new CompletableFuture<Boolean>(), duration);
  }

  default Duration since(long startNanos) {
    return Duration.ofNanos(nanoTime() - startNanos);
  }

  default Duration randomUpTo(Duration most) {
    return Duration.ofNanos(Math.floorMod(randomLong(), most.toNanos() + 1));
  }

  default <T> CompletableFuture<T> fork(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this::execute);
  }

  /** Waits for the future's value, or throws what its task threw. */
  default <T> T join(CompletableFuture<T> future) {
    while (!future.isDone()) {
      await(future, FOREVER);
    }
    try {
      return future.join();
    } catch (CompletionException wrapper) {
      if (wrapper.getCause() instanceof Error error) {
        throw error;
      }
      throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
    }
  }

  /** Runs the task for 0 to {@code count - 1} on all cores. */
  default void parallel(int count, IntConsumer task) {
    parallel(count, parallelism(), task);
  }

  /** Runs tasks in rising order, some at once. After a failure it starts no more, and throws it. */
  default void parallel(int count, int atOnce, IntConsumer task) {
    AtomicInteger next = new AtomicInteger();
    Supplier<Boolean> worker =
        () -> {
          try {
            for (int index; (index = next.getAndIncrement()) < count; ) {
              task.accept(index);
            }
            return true;
          } finally {
            next.set(count);
          }
        };
    var unused = runOn(Math.min(count, atOnce), worker);
  }

  /** Starting a thread takes a third of a millisecond, so many are started in several groups. */
  private boolean runOn(int threads, Supplier<Boolean> worker) {
    List<CompletableFuture<Boolean>> workers = new ArrayList<>();
    for (int left = threads; left > 1; ) {
      int group = left > 4 ? left / 2 : 1;
      workers.add(fork(group == 1 ? worker : () -> runOn(group, worker)));
      left -= group;
    }
    workers.add(CompletableFuture.supplyAsync(worker, Runnable::run));
    workers.forEach(running -> await(running, FOREVER));
    workers.forEach(this::join);
    return true;
  }
}

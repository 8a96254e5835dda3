package dev.permacode.core.env;

import dev.permacode.core.PermacodeException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * The real clock and real threads. They are platform threads because the kernel preempts them: a
 * small request is not stuck behind a long join, or behind a page fault.
 */
public final class SystemScheduler implements Scheduler {
  private final SecureRandom random = new SecureRandom();
  private final Executor threads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          5,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          task -> {
            Thread thread = new Thread(task, "permacode-worker");
            thread.setDaemon(true);
            return thread;
          });

  private final int parallelism;

  public SystemScheduler() {
    this(Runtime.getRuntime().availableProcessors());
  }

  public SystemScheduler(int parallelism) {
    this.parallelism = Math.max(1, parallelism);
  }

  @Override
  public Instant now() {
    return Instant.now();
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long randomLong() {
    return random.nextLong();
  }

  @Override
  public int parallelism() {
    return parallelism;
  }

  @Override
  public void execute(Runnable task) {
    threads.execute(task);
  }

  @Override
  public <T> T despiteInterrupt(Supplier<T> cleanUp) {
    boolean interrupted = Thread.interrupted();
    try {
      return cleanUp.get();
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    try {
      future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | CancellationException failed) {
      return true;
    } catch (TimeoutException late) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PermacodeException.unavailable("The thread was interrupted.");
    }
  }
}

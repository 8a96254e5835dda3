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
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * The real clock and real threads. They are platform threads because the kernel preempts them: a
 * small request is not stuck behind a long join, or behind a page fault.
 */
public class SystemScheduler implements Scheduler {
  private static final int TRIES_FOR_A_THREAD = 100;
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  /** A worker keeps its threads from one hour to the next. */
  private static final long IDLE_SECONDS = Long.getLong("permacode.idleThreadSeconds", 5);

  protected static final Executor SHARED_THREADS = poolOf(SystemScheduler::daemon);

  private final SecureRandom random = new SecureRandom();
  private final Executor threads;
  private final int parallelism;

  public SystemScheduler() {
    this(Runtime.getRuntime().availableProcessors());
  }

  public SystemScheduler(int parallelism) {
    this(parallelism, SHARED_THREADS);
  }

  /** {@code threads} must start each task at once. */
  public SystemScheduler(Executor threads) {
    this(Runtime.getRuntime().availableProcessors(), threads);
  }

  SystemScheduler(int parallelism, Executor threads) {
    this.parallelism = Math.max(1, parallelism);
    this.threads = threads;
  }

  protected static Executor poolOf(ThreadFactory factory) {
    return new ThreadPoolExecutor(
        0, Integer.MAX_VALUE, IDLE_SECONDS, TimeUnit.SECONDS, new SynchronousQueue<>(), factory);
  }

  protected static Thread daemon(Runnable task) {
    Thread thread = new Thread(task, "permacode-worker");
    thread.setDaemon(true);
    return thread;
  }

  @Override
  public Instant now() {
    return Instant.now();
  }

  @Override
  public Object thread() {
    return Thread.currentThread();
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
    start(threads, task);
  }

  protected static void start(Executor threads, Runnable task) {
    if (Thread.currentThread() instanceof LowThread low) {
      low.starter.execute(() -> startHere(threads, task));
    } else {
      startHere(threads, task);
    }
  }

  /**
   * Callers count on the task being run, so this waits out a limit on threads, such as a
   * container's. One that lasts is reported as if it had ended this thread.
   */
  protected static void startHere(Executor threads, Runnable task) {
    for (int tries = 1; ; tries++) {
      try {
        threads.execute(task);
        return;
      } catch (OutOfMemoryError noThread) {
        if (tries == TRIES_FOR_A_THREAD) {
          Thread caller = Thread.currentThread();
          caller.getUncaughtExceptionHandler().uncaughtException(caller, noThread);
          throw noThread;
        }
        LockSupport.parkNanos(BETWEEN_TRIES.toNanos());
      }
    }
  }

  /** After an interrupt, a task that ran on would write into what its caller uses again. */
  @Override
  public void parallel(int count, int atOnce, IntConsumer task) {
    try (BusyThreads busy = new BusyThreads()) {
      Scheduler.super.parallel(count, atOnce, index -> busy.run(() -> task.accept(index)));
    }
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

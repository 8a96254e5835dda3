package dev.permacode.server.priority;

import dev.permacode.core.env.LowThread;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A node's threads. Bulk work gives way only while urgent work comes in, since giving way to merges
 * and compilers would just slow the hour. See journal/read-path.md.
 */
public final class ReadsFirst extends SystemScheduler {
  private static final Duration AFTER_URGENT_WORK = Duration.ofSeconds(10);

  /** A ninth of the usual share of a contested core. */
  private static final int NICER_BY = 10;

  private final Duration afterUrgentWork;
  private final Executor urgentThreads = poolOf(SystemScheduler::daemon);
  private final Executor lowThreads;
  private volatile long giveWayUntilNanos = nanoTime();

  ReadsFirst(Duration afterUrgentWork) {
    this(afterUrgentWork, SHARED_THREADS);
  }

  private ReadsFirst(Duration afterUrgentWork, Executor usualThreads) {
    super(usualThreads);
    this.afterUrgentWork = afterUrgentWork;
    ThreadPoolExecutor starter =
        new ThreadPoolExecutor(
            1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), SystemScheduler::daemon);
    this.lowThreads =
        poolOf(
            task -> {
              if (Thread.currentThread() instanceof LowThread) {
                return new LowThread(task, starter);
              }
              starter.prestartCoreThread();
              return new LowThread(
                  () -> {
                    ThisThread.beNicerBy(NICER_BY);
                    task.run();
                  },
                  starter);
            });
  }

  /** One that treats all work alike, if loads would otherwise give way to other programs too. */
  public static Scheduler whereItIsSafe() {
    return whereItIsSafe(SHARED_THREADS);
  }

  /** The same, with other threads for all work that neither is urgent nor gives way. */
  public static Scheduler whereItIsSafe(Executor usualThreads) {
    return ProcessorShare.isOwn(Path.of("/"))
        ? new ReadsFirst(AFTER_URGENT_WORK, usualThreads)
        : new SystemScheduler(usualThreads);
  }

  @Override
  public void executeUrgent(Runnable task) {
    giveWayUntilNanos = nanoTime() + afterUrgentWork.toNanos();
    // The caller is a thread of the network, which the answer and the next request wait for too.
    ThisThread.takeShortTurns(true);
    start(
        urgentThreads,
        () -> {
          ThisThread.takeShortTurns(true);
          task.run();
        });
  }

  @Override
  public void executeBulk(Runnable task) {
    if (nanoTime() - giveWayUntilNanos < 0) {
      startHere(lowThreads, task);
    } else {
      ThisThread.takeShortTurns(false);
      execute(task);
    }
  }
}

package dev.permacode.core.env;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs tasks in order of arrival on a bounded number of threads. */
public final class WorkQueue implements Executor {
  private final Executor starter;
  private final Queue<Runnable> queued = new ArrayDeque<>();
  private int idle;

  public WorkQueue(Scheduler scheduler, int threads) {
    this(scheduler::execute, threads);
  }

  public WorkQueue(Executor starter, int threads) {
    this.starter = starter;
    this.idle = threads;
  }

  /** Queues a task without blocking. It is skipped if its future is cancelled before its turn. */
  public <T> CompletableFuture<T> submit(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this);
  }

  /** The task must not throw. */
  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      queued.add(task);
      if (idle == 0) {
        return;
      }
      idle--;
    }
    starter.execute(
        () -> {
          for (Runnable next; (next = takeOrRetire()) != null; ) {
            next.run();
          }
        });
  }

  private synchronized @Nullable Runnable takeOrRetire() {
    if (queued.isEmpty()) {
      idle++;
    }
    return queued.poll();
  }
}

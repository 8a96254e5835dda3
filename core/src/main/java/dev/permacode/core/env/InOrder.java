package dev.permacode.core.env;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sequence of tasks ahead of their reader, and gives their results in order. Each task that
 * runs ahead holds a permit until the reader has finished with its result, so the permits bound
 * both threads and memory. Several readers may share them: one that can get none runs its next task
 * itself, and so never waits for another.
 */
public final class InOrder<T> implements AutoCloseable {
  /** Asked on the reader's thread, and only when the task can start at once. */
  @FunctionalInterface
  public interface Tasks<T> {
    /** Null when there are no more. */
    @Nullable Supplier<T> next();
  }

  private final Scheduler scheduler;
  private final Semaphore permits;
  private final Tasks<T> tasks;
  private final Queue<CompletableFuture<T>> ahead = new ArrayDeque<>();
  private int permitsHeld;
  private boolean ended;

  public InOrder(Scheduler scheduler, Semaphore permits, Tasks<T> tasks) {
    this.scheduler = scheduler;
    this.permits = permits;
    this.tasks = tasks;
  }

  /** The task for each of the items. */
  public static <I, T> Tasks<T> each(Iterable<I> items, Function<I, T> task) {
    Iterator<I> rest = items.iterator();
    return () -> {
      if (!rest.hasNext()) {
        return null;
      }
      I item = rest.next();
      return () -> task.apply(item);
    };
  }

  /** The next task's result, or null at the end. It throws what the task threw. */
  public @Nullable T next() {
    releaseIdlePermits();
    while (!ended && permits.tryAcquire()) {
      permitsHeld++;
      Supplier<T> task = nextTask();
      if (task != null) {
        ahead.add(scheduler.fork(task));
      }
    }
    releaseIdlePermits();
    if (ahead.isEmpty()) {
      Supplier<T> task = nextTask();
      return task == null ? null : task.get();
    }
    T result = scheduler.join(ahead.element());
    CompletableFuture<T> unused = ahead.remove();
    return result;
  }

  public void forEach(Consumer<T> action) {
    for (T result; (result = next()) != null; ) {
      action.accept(result);
    }
  }

  private @Nullable Supplier<T> nextTask() {
    Supplier<T> task = ended ? null : tasks.next();
    ended = task == null;
    return task;
  }

  private void releaseIdlePermits() {
    permits.release(permitsHeld - ahead.size());
    permitsHeld = ahead.size();
  }

  /** Drops the results that were not read, once nothing is working on them. */
  @Override
  public void close() {
    try {
      for (CompletableFuture<T> task : ahead) {
        scheduler.despiteInterrupt(() -> scheduler.await(task, Scheduler.FOREVER));
      }
    } finally {
      ahead.clear();
      releaseIdlePermits();
    }
  }
}

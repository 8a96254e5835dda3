package dev.permacode.pipeline.support;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** Runs work on all cores. The first failure stops the rest, and is thrown as it was. */
public final class Parallel {
  /** How long stopped work gets to let go of its files. */
  private static final int WIND_DOWN_SECONDS = 2;

  private static final Scheduler THREADS = new SystemScheduler();

  /** Work on one item. */
  @FunctionalInterface
  public interface Action<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  /** Work on one item, with a result. */
  @FunctionalInterface
  public interface Mapping<T, R> {
    R apply(T item) throws IOException, InterruptedException;
  }

  /** The result of work that is under way. */
  @FunctionalInterface
  public interface Pending<R> {
    R get() throws IOException, InterruptedException;

    /** For a callback, which can throw neither. */
    default R getUnchecked() {
      try {
        return get();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw PermacodeException.unavailable("Interrupted.");
      }
    }
  }

  private Parallel() {}

  /** Starts work that needs no cleaning up if its result is never asked for. */
  public static <R> Pending<R> start(Pending<R> work) {
    FutureTask<R> task = new FutureTask<>(work::get);
    THREADS.execute(task);
    return () -> resultOf(task);
  }

  /** Starts the items in their order. */
  public static <T> void forEach(List<T> items, Action<T> action)
      throws IOException, InterruptedException {
    map(
        items,
        item -> {
          action.run(item);
          return item;
        });
  }

  public static <T, R> List<R> map(List<T> items, Mapping<T, R> mapping)
      throws IOException, InterruptedException {
    return map(items, 1, mapping);
  }

  /** With at least so many threads, for work that mostly waits. */
  public static <T, R> List<R> map(List<T> items, int leastThreads, Mapping<T, R> mapping)
      throws IOException, InterruptedException {
    List<T> all = new ArrayList<>(items);
    AtomicReferenceArray<R> results = new AtomicReferenceArray<>(all.size());
    AtomicInteger next = new AtomicInteger();
    int most = Math.max(Math.max(2, leastThreads), Runtime.getRuntime().availableProcessors());
    int count = Math.min(most, all.size());
    AtomicInteger started = new AtomicInteger();
    Queue<Future<?>> shares = new ConcurrentLinkedQueue<>();
    BlockingQueue<Future<?>> finished = new LinkedBlockingQueue<>();
    Semaphore notAtWork = new Semaphore(count);
    // Each starts two more, since one thread would take 10 ms to start them all.
    class Share implements Callable<Boolean> {
      void startAnother() {
        if (started.getAndIncrement() < count) {
          FutureTask<Boolean> share = new FutureTask<>(this);
          shares.add(share);
          THREADS.execute(
              () -> {
                share.run();
                finished.add(share);
              });
        }
      }

      @Override
      public Boolean call() throws IOException, InterruptedException {
        notAtWork.acquire();
        try {
          startAnother();
          startAnother();
          for (int i; (i = next.getAndIncrement()) < all.size(); ) {
            results.set(i, mapping.apply(all.get(i)));
          }
          return true;
        } finally {
          next.set(all.size());
          notAtWork.release();
        }
      }
    }
    try {
      new Share().startAnother();
      for (int i = 0; i < count; i++) {
        var _ = resultOf(finished.take());
      }
      return IntStream.range(0, all.size()).mapToObj(results::get).toList();
    } finally {
      next.set(all.size());
      shares.forEach(share -> share.cancel(true));
      var _ =
          notAtWork.tryAcquire(count)
              || notAtWork.tryAcquire(count, WIND_DOWN_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Waits for it, and throws its failure as it was. */
  public static <R> R resultOf(Future<R> work) throws IOException, InterruptedException {
    try {
      return work.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case InterruptedException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }
}

package dev.permacode.formats;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Makes the pieces of one output on spare cores, and hands them over in order on the caller's
 * thread. All outputs share one allowance of pieces in flight, which bounds threads and memory.
 * When it is used up, the caller does the work itself, so nobody waits for another output.
 */
public final class InOrder<T> implements AutoCloseable {
  /** Makes one piece. */
  public interface Maker<T> {
    T make() throws IOException;
  }

  /** Takes the pieces in order. */
  public interface Taker<T> {
    void take(T piece) throws IOException;
  }

  private static final long HEAP_BYTES_A_PIECE = 128 << 20;
  private static final Semaphore IN_FLIGHT =
      new Semaphore(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_A_PIECE,
              1,
              Runtime.getRuntime().availableProcessors()));
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("output-", 0).daemon().factory());

  private final Queue<CompletableFuture<T>> pending = new ArrayDeque<>();
  private final Taker<T> taker;

  public InOrder(Taker<T> taker) {
    this.taker = taker;
  }

  public void add(Maker<T> maker) throws IOException {
    while (!IN_FLIGHT.tryAcquire()) {
      if (pending.isEmpty()) {
        taker.take(maker.make());
        return;
      }
      takeOldest();
    }
    CompletableFuture<T> piece = new CompletableFuture<>();
    THREADS.execute(
        () -> {
          try {
            piece.complete(maker.make());
          } catch (IOException | RuntimeException | Error e) {
            piece.completeExceptionally(e);
          }
        });
    pending.add(piece);
  }

  /** Hands over every piece that was added. */
  public void finish() throws IOException {
    while (!pending.isEmpty()) {
      takeOldest();
    }
  }

  private void takeOldest() throws IOException {
    try {
      taker.take(pending.remove().join());
    } catch (CompletionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default ->
            throw new PermacodeException(PermacodeException.Kind.INTERNAL, "Writing failed.", e);
      }
    } finally {
      IN_FLIGHT.release();
    }
  }

  /** Drops the pieces that were not handed over, once nothing is working on them. */
  @Override
  public void close() {
    while (!pending.isEmpty()) {
      // Their failures come after the one that is already on its way to the caller.
      pending.remove().handle((_, _) -> true).join();
      IN_FLIGHT.release();
    }
  }
}

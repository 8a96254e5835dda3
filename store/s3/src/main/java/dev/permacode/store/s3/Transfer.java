package dev.permacode.store.s3;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A request that runs on a thread of its own, so that its caller can work, or be interrupted. Those
 * that a caller could do without share an eighth of the heap.
 */
final class Transfer<R> implements AutoCloseable {
  private static final Semaphore SPARE_BYTES =
      new Semaphore((int) Math.min(Runtime.getRuntime().maxMemory() / 8, 1 << 30));

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("s3-", 0).daemon().factory());

  private final Future<R> result;
  private int heldBytes;

  private Transfer(int heldBytes, Callable<R> request) {
    this.heldBytes = heldBytes;
    result = THREADS.submit(request);
  }

  /** For a caller that waits for it next. */
  static <R> Transfer<R> start(Callable<R> request) {
    return new Transfer<>(0, request);
  }

  /** Null if there is no room for its bytes. They are held until it is closed. */
  static <R> @Nullable Transfer<R> startIfRoom(int bytes, Callable<R> request) {
    return SPARE_BYTES.tryAcquire(bytes) ? new Transfer<>(bytes, request) : null;
  }

  boolean isDone() {
    return result.isDone();
  }

  /** It closes the transfer. */
  R await() throws IOException {
    try (this) {
      return result.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted");
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }

  @Override
  public void close() {
    result.cancel(true);
    SPARE_BYTES.release(heldBytes);
    heldBytes = 0;
  }
}

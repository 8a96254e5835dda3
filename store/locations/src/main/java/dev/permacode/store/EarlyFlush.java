package dev.permacode.store;

import java.io.Flushable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Keeps the disk busy while more is being written, so that little is left for the end. */
final class EarlyFlush {
  private final Flushable target;
  private Future<?> flushing = CompletableFuture.completedFuture(this);

  EarlyFlush(Flushable target) {
    this.target = target;
  }

  /** Returns false if one is under way. */
  synchronized boolean start() throws IOException {
    if (!flushing.isDone()) {
      return false;
    }
    await();
    FutureTask<?> next =
        new FutureTask<>(
            () -> {
              target.flush();
              return this;
            });
    Thread.ofPlatform().name("flush").daemon().start(next);
    flushing = next;
    return true;
  }

  /** Linux tells of a failed write only once, so every flush's outcome counts. */
  synchronized void await() throws IOException {
    try {
      flushing.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("writing was interrupted");
    }
  }
}

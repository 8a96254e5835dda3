package dev.permacode.web;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * A thread for each request, from its first byte. At the limit, the one that has waited longest for
 * its caller makes way, so that requests which never end keep nobody out.
 */
final class RequestThreads implements Executor {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final int most;

  /** Those that wait for their callers, the longest wait first. */
  private final SequencedSet<Thread> waiting = new LinkedHashSet<>();

  private int working;

  RequestThreads(int most) {
    this.most = most;
  }

  @Override
  public void execute(Runnable request) {
    threads.execute(
        () -> {
          begin();
          try {
            request.run();
          } finally {
            end();
          }
        });
  }

  private synchronized void begin() {
    waiting.add(Thread.currentThread());
    if (waiting.size() + working > most) {
      waiting.removeFirst().interrupt(); // which closes its channel
    }
  }

  private synchronized void end() {
    waiting.remove(Thread.currentThread());
  }

  /** Keeps this thread from making way while it does the server's own work. */
  WebResponse answer(Route route, WebRequest request) throws IOException {
    synchronized (this) {
      if (!waiting.remove(Thread.currentThread())) {
        throw PermacodeException.unavailable("Too many requests are open.");
      }
      working++;
    }
    try {
      return route.handler().answer(request);
    } finally {
      synchronized (this) {
        working--;
        waiting.add(Thread.currentThread());
      }
    }
  }

  void finish(Duration time) throws InterruptedException {
    threads.shutdown();
    threads.awaitTermination(time.toNanos(), TimeUnit.NANOSECONDS);
  }

  void close() {
    threads.shutdownNow();
  }
}

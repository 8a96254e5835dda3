package dev.permacode.pipeline.support;

import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Work that runs beside its caller's. Closing it interrupts the work, and waits for its end. */
public final class Background implements AutoCloseable {
  /** What it runs. */
  @FunctionalInterface
  public interface Work {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService thread =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("background").daemon().factory());
  private final Future<?> outcome;

  public Background(Work work) {
    outcome =
        thread.submit(
            () -> {
              work.run();
              return work;
            });
  }

  /** Throws its failure as it was. */
  public void await() throws IOException, InterruptedException {
    var _ = Parallel.resultOf(outcome);
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }
}

package dev.permacode.pipeline.output;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.permacode.pipeline.support.Background;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Drafts that are begun before their load's commit, so that the store works while the values are
 * read and joined. Each stops where it first needs a code, and so none holds one too soon (R2).
 */
final class EarlyDrafts implements AutoCloseable {
  /** What a file that waits may take of the heap, with room to spare. */
  private static final int HEAP_BYTES_PER_WAITING_FILE = 128 << 10;

  /** Runs a step for each file. */
  @FunctionalInterface
  interface Threads {
    void forEach(List<Integer> files, LogWriter.Step<Integer> step) throws IOException;
  }

  /** Writes every file's draft. */
  @FunctionalInterface
  interface Writing {
    List<Draft.Written> run(Supplier<List<String>> marks, Output.Contents contents, Threads threads)
        throws IOException;
  }

  private final CompletableFuture<List<String>> marks = new CompletableFuture<>();
  private final Background writing;
  private List<Draft.Written> written = List.of();

  EarlyDrafts(Parallel.Mapping<Supplier<List<String>>, List<Draft.Written>> write) {
    writing = new Background(() -> written = write.apply(marks::join));
  }

  /**
   * For small files, whose time goes on being created one by one. Each then waits, empty and open,
   * on a virtual thread.
   */
  static EarlyDrafts createdOnly(Writing writing, Output.Contents contents, int filledAtOnce) {
    Semaphore turns = new Semaphore(filledAtOnce);
    Output.Contents later =
        (file, to) -> {
          var _ = to.marks().get();
          turns.acquireUninterruptibly();
          try {
            return contents.write(file, to);
          } finally {
            turns.release();
          }
        };
    int threads = Math.max(filledAtOnce, mostWaiting());
    return new EarlyDrafts(
        marks -> writing.run(marks, later, (files, step) -> runOn(threads, files, step)));
  }

  private static int mostWaiting() {
    long descriptors =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : 0;
    return (int)
        Math.min(descriptors / 4, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WAITING_FILE);
  }

  private static void runOn(int count, List<Integer> files, LogWriter.Step<Integer> step)
      throws IOException {
    try (ExecutorService threads =
        Executors.newFixedThreadPool(count, Thread.ofVirtual().factory())) {
      try {
        List<Future<?>> outcomes = new ArrayList<>();
        for (int file : files) {
          outcomes.add(
              threads.submit(
                  () -> {
                    step.run(file);
                    return file;
                  }));
        }
        for (Future<?> outcome : outcomes) {
          var _ = Parallel.resultOf(outcome);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("writing was interrupted");
      } finally {
        threads.shutdownNow();
      }
    }
  }

  List<Draft.Written> finish(List<String> committed) throws IOException, InterruptedException {
    marks.complete(committed);
    writing.await();
    return written;
  }

  /** Those that are unfinished remove themselves. */
  @Override
  public void close() {
    marks.cancel(false);
    writing.close();
  }
}

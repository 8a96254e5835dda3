package dev.permacode.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Runs numbered tasks on several threads. Returns or fails only when all of them have ended. */
public final class Parallel {
  private Parallel() {}

  /** One of the tasks. */
  public interface Task {
    void run(int index) throws IOException;
  }

  public static void onAllCores(int tasks, Task task) {
    run(tasks, Runtime.getRuntime().availableProcessors(), task);
  }

  public static void allAtOnce(int tasks, Task task) {
    run(tasks, tasks, task);
  }

  public static void run(int tasks, int threads, Task task) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      CompletableFuture.allOf(
              IntStream.range(0, tasks)
                  .mapToObj(index -> CompletableFuture.runAsync(() -> call(task, index), pool))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static void call(Task task, int index) {
    try {
      task.run(index);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

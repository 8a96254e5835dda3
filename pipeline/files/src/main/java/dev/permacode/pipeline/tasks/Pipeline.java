package dev.permacode.pipeline.tasks;

import dev.permacode.client.ClientOptions;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.support.MemoryPool;
import dev.permacode.pipeline.support.StepListener;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The way into this module: it runs tasks, any number of them at once and from any threads. They
 * share its cores, and take turns at its memory. Nothing else outlives a task.
 */
public final class Pipeline {
  /** What classes, connections and readers take of the heap, however small it is. */
  private static final long FIXED_BYTES = 16 << 20;

  private final MemoryPool memory;
  private final long bytesPerTask;
  private final SpareCores cores;
  private final Path spillFolder;

  /** For a process that runs one task at a time. */
  public Pipeline(long memoryBytes, Path spillFolder) {
    this(memoryBytes, memoryBytes, spillFolder);
  }

  public Pipeline(long memoryBytes, long bytesPerTask, Path spillFolder) {
    this.memory = new MemoryPool(memoryBytes);
    this.bytesPerTask = Math.min(bytesPerTask, memoryBytes);
    this.cores = new SpareCores(new SystemScheduler(), memoryBytes);
    this.spillFolder = spillFolder;
  }

  /** What keeps a client's loads within a task's memory. Connect the tasks' clients with it. */
  public ClientOptions limit(ClientOptions options) {
    long usable = bytesPerTask - Math.min(FIXED_BYTES, bytesPerTask / 2);
    return options.withMemoryBytes(usable / 2).withSpillFolder(spillFolder);
  }

  public <R> R run(Task<R> task, StepListener progress) throws IOException, InterruptedException {
    return run(task, progress, LocalCoder::new);
  }

  public <R> R run(Task<R> task, StepListener progress, Coder.Maker coders)
      throws IOException, InterruptedException {
    try (MemoryPool.Lease _ = memory.lease(bytesPerTask)) {
      return task.run(means(progress, coders));
    }
  }

  /** One task's, for a caller that keeps count of its tasks itself. */
  public Task.Means means(StepListener progress, Coder.Maker coders) {
    return new Task.Means(bytesPerTask, cores, spillFolder, progress, coders);
  }
}

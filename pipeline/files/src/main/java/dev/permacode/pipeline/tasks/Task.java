package dev.permacode.pipeline.tasks;

import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.support.Progress;
import java.io.IOException;
import java.nio.file.Path;

/** Something to do with files, which a {@link Pipeline} runs. */
public interface Task<R> {
  /** What one run may use. */
  record Means(long memoryBytes, SpareCores cores, Path spillFolder, Progress progress) {}

  R run(Means means) throws IOException, InterruptedException;
}

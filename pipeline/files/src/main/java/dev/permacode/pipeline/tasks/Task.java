package dev.permacode.pipeline.tasks;

import dev.permacode.core.env.Budget;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.support.StepListener;
import java.io.IOException;
import java.nio.file.Path;

/** Something to do with files, which a {@link Pipeline} runs. */
public interface Task<R> {
  /** What one run may use. */
  record Means(
      long memoryBytes,
      SpareCores cores,
      Path spillFolder,
      StepListener progress,
      Coder.Maker coders) {
    private static final int SHARE_FOR_INVALID_ROWS = 64;

    /** For one of so many tasks that run side by side in this one's place. It shows no progress. */
    public Means sharedBy(int tasks) {
      return new Means(memoryBytes / tasks, cores, spillFolder, StepListener.NONE, coders);
    }

    /** Where they wait to be listed. */
    public Spool spoolForInvalidRows() {
      return spoolOf(memoryBytes / SHARE_FOR_INVALID_ROWS);
    }

    /** Where codes and bitmaps wait, with a quarter of the memory. */
    public Spool newSpool() {
      return spoolOf(memoryBytes / 4);
    }

    Spool spoolOf(long bytesInMemory) {
      return new Spool(
          new SystemScheduler(), new LocalDisk(spillFolder), new Budget(bytesInMemory));
    }

    Coder coderOf(Coder.Work work) throws IOException, InterruptedException {
      return coders.make(work, this);
    }
  }

  R run(Means means) throws IOException, InterruptedException;
}

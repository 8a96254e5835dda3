package dev.permacode.pipeline.tasks;

import dev.permacode.core.env.Budget;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.output.Outlet;
import dev.permacode.pipeline.support.Progress;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Something to do with files, which a {@link Pipeline} runs. */
public interface Task<R> {
  /** What one run may use. */
  record Means(long memoryBytes, SpareCores cores, Path spillFolder, Progress progress) {
    private static final int SHARE_FOR_INVALID_ROWS = 64;

    /** Where codes and bitmaps wait, with a quarter of the memory. */
    Spool newSpool() {
      return spoolOf(memoryBytes / 4);
    }

    /** Where invalid rows wait to be listed, unless the outlet has no room for the list. */
    @Nullable Spool spoolFor(@Nullable Outlet outlet) {
      return outlet == null || outlet.isStream()
          ? null
          : spoolOf(memoryBytes / SHARE_FOR_INVALID_ROWS);
    }

    private Spool spoolOf(long bytesInMemory) {
      return new Spool(
          new SystemScheduler(), new LocalDisk(spillFolder), new Budget(bytesInMemory));
    }
  }

  R run(Means means) throws IOException, InterruptedException;
}

package dev.permacode.pipeline.output;

import dev.permacode.client.Mark;
import dev.permacode.formats.Destination;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The files of one run. They are named when it is opened, and written in one call. */
public interface Output extends Closeable {
  /** Fills the files, several at once. */
  @FunctionalInterface
  interface Contents {
    /** Returns how many rows it wrote. */
    long write(int file, Destination to) throws IOException;
  }

  /**
   * Writes every file, starting them in the order of the plan.
   *
   * @param mark of the job's own codes, or null if nothing is known of them
   */
  void write(@Nullable Mark mark, Contents contents) throws IOException, InterruptedException;

  /** Whether its files take the place of an earlier run's, which held the same rows. */
  default boolean isReplay() {
    return false;
  }
}

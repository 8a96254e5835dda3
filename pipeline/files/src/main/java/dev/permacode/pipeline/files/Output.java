package dev.permacode.pipeline.files;

import dev.permacode.formats.Destination;
import java.io.Closeable;
import java.io.IOException;

/** Where a command's files go. They are named when it is opened, and written in one call. */
public interface Output extends Closeable {
  /** Fills the files, several at once. */
  @FunctionalInterface
  interface Contents {
    void write(int file, Destination to) throws IOException;
  }

  /** Writes every file, starting them in the order in which they were named. */
  void write(long version, Contents contents) throws IOException, InterruptedException;
}

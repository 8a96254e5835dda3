package dev.permacode.pipeline.files;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;

/** Where a command's files go. They are named when it is opened, and written in one call. */
public interface Output extends Closeable {
  /** Fills the files, several at once. */
  @FunctionalInterface
  interface Contents {
    void write(int file, OutputStream out) throws IOException;
  }

  /** Writes every file, starting them in the order in which they were named. */
  void write(long version, Contents contents) throws IOException, InterruptedException;
}

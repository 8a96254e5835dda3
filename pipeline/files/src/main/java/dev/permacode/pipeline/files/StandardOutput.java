package dev.permacode.pipeline.files;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Destination;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.StandardOutputException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.List;

/** Sends one file to standard output. */
public final class StandardOutput implements Output {
  private final int files;

  public StandardOutput(int files) {
    if (files > 1) {
      throw PermacodeException.invalid(
          "Standard output takes one file, and there are " + files + ". Give --out a folder.");
    }
    this.files = files;
  }

  @Override
  public void write(long version, Contents contents) throws InterruptedException {
    try {
      // Not System.out, which hides errors. On another thread, as a full pipe ignores interrupts.
      Parallel.forEach(
          files == 0 ? List.<Integer>of() : List.of(0),
          file -> contents.write(file, new Destination(new FileOutputStream(FileDescriptor.out))));
    } catch (IOException e) {
      throw new StandardOutputException(e);
    }
  }

  @Override
  public void close() {}
}

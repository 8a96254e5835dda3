package dev.permacode.pipeline.support;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A temporary file that loses its name before it is written, so not even a killed process leaves it
 * behind.
 *
 * @param path opens the file again, for as long as {@code out} is open
 */
public record NamelessFile(OutputStream out, Path path) implements Closeable {
  private static final Path OPEN_FILES = Path.of("/proc/self/fd");

  public static NamelessFile createIn(Path folder) throws IOException {
    Path name = Files.createTempFile(folder, "permacode-", ".tmp");
    try {
      return new NamelessFile(Files.newOutputStream(name), descriptorOf(name.toRealPath()));
    } finally {
      Files.delete(name);
    }
  }

  /** Java doesn't tell a stream's descriptor. */
  private static Path descriptorOf(Path file) throws IOException {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(OPEN_FILES)) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readSymbolicLink(descriptor).equals(file)) {
            return descriptor;
          }
        } catch (NoSuchFileException closedByAnotherThread) {
          // So it is not this file's.
        }
      }
    }
    throw new IOException("the open file is not listed in " + OPEN_FILES);
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}

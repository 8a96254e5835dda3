package dev.permacode.pipeline.support;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A temporary file that loses its name before it is written, so not even a killed process leaves it
 * behind.
 *
 * @param path opens the file again, for as long as {@code out} is open
 */
public record NamelessFile(OutputStream out, Path path) implements Closeable {
  private static final Path OPEN_FILES = Path.of("/proc/self/fd");
  private static final int NEAR = 32;
  private static final AtomicInteger LAST_DESCRIPTOR = new AtomicInteger();

  public static NamelessFile createIn(Path folder) throws IOException {
    Path name = Files.createTempFile(folder, "permacode-", ".tmp");
    try {
      return new NamelessFile(Files.newOutputStream(name), descriptorOf(name.toRealPath()));
    } finally {
      Files.delete(name);
    }
  }

  /**
   * Java doesn't tell a stream's descriptor. It is usually near the last one, and a search of all
   * would make thousands of these files take quadratic time.
   */
  private static Path descriptorOf(Path file) throws IOException {
    int last = LAST_DESCRIPTOR.get();
    for (int number = Math.max(0, last - NEAR); number <= last + NEAR; number++) {
      Path descriptor = OPEN_FILES.resolve(Integer.toString(number));
      if (leadsTo(descriptor, file)) {
        LAST_DESCRIPTOR.set(number);
        return descriptor;
      }
    }
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(OPEN_FILES)) {
      for (Path descriptor : descriptors) {
        if (leadsTo(descriptor, file)) {
          LAST_DESCRIPTOR.set(Integer.parseInt(OPEN_FILES.relativize(descriptor).toString()));
          return descriptor;
        }
      }
    }
    throw new IOException("the open file is not listed in " + OPEN_FILES);
  }

  private static boolean leadsTo(Path descriptor, Path file) throws IOException {
    try {
      return Files.readSymbolicLink(descriptor).equals(file);
    } catch (NoSuchFileException notOpen) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}

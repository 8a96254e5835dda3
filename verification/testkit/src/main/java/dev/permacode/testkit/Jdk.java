package dev.permacode.testkit;

import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The JDKs that are installed beside the one that runs the tests, or by the system. */
public final class Jdk {
  public static final Path CURRENT = Path.of(System.getProperty("java.home"));

  private Jdk() {}

  /** Skips the test if that release is not installed. */
  public static Path home(int release) throws IOException {
    for (Path folder : new Path[] {CURRENT.resolve(".."), Path.of("/usr/lib/jvm")}) {
      if (Files.isDirectory(folder)) {
        try (DirectoryStream<Path> homes = Files.newDirectoryStream(folder)) {
          for (Path home : homes) {
            if (Files.exists(home.resolve("bin/javac"))
                && Files.readString(home.resolve("release"))
                    .contains("JAVA_VERSION=\"" + release)) {
              return home.toRealPath();
            }
          }
        }
      }
    }
    return abort("JDK " + release + " is not installed.");
  }
}

package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Runs the commands that the benchmark starts, and knows which are still running. */
public final class Child {
  private static final Set<Process> RUNNING = ConcurrentHashMap.newKeySet();

  private Child() {}

  /** Returns the command's standard output, and fails unless its exit status is 0. */
  public static String run(List<String> command) throws IOException {
    // Files, not pipes: the nodes that a command leaves behind would hold a pipe open.
    Path out = Files.createTempFile("bench", ".out");
    Path err = Files.createTempFile("bench", ".err");
    try {
      Process process =
          new ProcessBuilder(command)
              .redirectOutput(out.toFile())
              .redirectError(err.toFile())
              .start();
      RUNNING.add(process);
      int status = process.onExit().join().exitValue();
      RUNNING.remove(process);
      if (status != 0) {
        throw new BenchException(
            "`%s` ended with status %d:%n%s%s"
                .formatted(
                    String.join(" ", command),
                    status,
                    Files.readString(out),
                    Files.readString(err)));
      }
      return Files.readString(out);
    } finally {
      Files.delete(out);
      Files.delete(err);
    }
  }

  /** The running commands and their own children. */
  public static Stream<ProcessHandle> running() {
    return RUNNING.stream()
        .flatMap(process -> Stream.concat(process.descendants(), Stream.of(process.toHandle())));
  }
}

package dev.permacode.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.simulator.log.OneTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs the simulator in a JVM of its own. */
final class Fork {
  static final String CLASS_PATH = System.getProperty("java.class.path");

  private Fork() {}

  /** For a few seeds, which end before the optimising compiler would pay. */
  static String simulate(String classPath, int cores, String... arguments) throws IOException {
    // A heap that runs short clears soft references, which makes a seed another run.
    return run(
        classPath,
        cores,
        List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx3g"),
        arguments);
  }

  /** For hundreds of seeds. */
  static String simulateAtLength(String classPath, String... arguments) throws IOException {
    int cores = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);
    return run(
        classPath, cores, List.of("-XX:+UseParallelGC", "-Xmx" + 512 * cores + "m"), arguments);
  }

  private static String run(String classPath, int cores, List<String> flags, String... arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@jvm.flags",
                "-XX:ActiveProcessorCount=" + cores,
                "-cp",
                classPath));
    command.addAll(flags);
    command.add((arguments[0].matches("log|test") ? OneTest.class : Simulator.class).getName());
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      return new String(process.getInputStream().readAllBytes(), UTF_8);
    } finally {
      process.destroy();
    }
  }
}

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

  static String simulate(String classPath, int cores, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "-XX:ActiveProcessorCount=" + cores,
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xmx1g",
                "-cp",
                classPath,
                (arguments[0].matches("log|test") ? OneTest.class : Simulator.class).getName()));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      return new String(process.getInputStream().readAllBytes(), UTF_8);
    } finally {
      process.destroy();
    }
  }
}

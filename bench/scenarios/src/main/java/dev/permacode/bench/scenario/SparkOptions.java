package dev.permacode.bench.scenario;

import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.SparkApplication;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Which Spark a benchmark starts, and how. */
final class SparkOptions {
  @Option(names = "--spark", description = "Default: 4.3.0.")
  private String version = "4.3.0";

  @Option(names = "--scala", description = "Default: 2.13.")
  private String scala = "2.13";

  @Option(names = "--spark-memory", paramLabel = "<size>", description = "Its heap. Default: 48g.")
  private String memory = "48g";

  @Option(names = "--submit-arg", paramLabel = "<word>", description = "For spark-submit.")
  private List<String> submitArguments = new ArrayList<>();

  SparkApplication start(Lab lab, List<String> settings) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("--driver-memory", memory));
    arguments.addAll(
        List.of(
            "--driver-java-options",
            "-XX:+UseParallelGC -XX:+UseTransparentHugePages -Xms" + memory));
    settings.forEach(setting -> arguments.addAll(List.of("--conf", setting)));
    arguments.addAll(submitArguments);
    return new SparkApplication(lab, version, scala, arguments);
  }
}

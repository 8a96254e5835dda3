package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.SparkApplication.CHECKOUT;
import static java.util.Objects.requireNonNullElse;

import dev.permacode.bench.lab.Child;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Lake;
import dev.permacode.bench.lab.SparkApplication;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which Spark a benchmark starts, and how. */
final class SparkOptions {
  private static final String ICEBERG_VERSION = "1.11.0";

  @Option(names = "--spark", description = "Default: 4.3.0, or 4.1.2 with Iceberg.")
  private @Nullable String version;

  @Option(
      names = "--spark-java",
      paramLabel = "<folder>",
      description = "Its JDK. Before 4.2, Spark needs 17 or 21. Default: this one.")
  private Path javaHome = Path.of(System.getProperty("java.home"));

  @Option(names = "--scala", description = "Default: 2.13.")
  private String scala = "2.13";

  @Option(names = "--spark-memory", paramLabel = "<size>", description = "Its heap. Default: 48g.")
  private String memory = "48g";

  @Option(names = "--submit-arg", paramLabel = "<word>", description = "For spark-submit.")
  private List<String> submitArguments = new ArrayList<>();

  SparkApplication start(Lab lab, List<String> settings) throws IOException {
    return start(lab, requireNonNullElse(version, "4.3.0"), settings);
  }

  /** With Iceberg's runtime, which is fetched from Maven Central, and the lake's catalog. */
  SparkApplication startWith(Lake lake, Lab lab) throws IOException {
    String spark = requireNonNullElse(version, "4.1.2");
    String runtime =
        "iceberg-spark-runtime-%s_%s".formatted(spark.replaceFirst("\\.\\d+$", ""), scala);
    Path target = CHECKOUT.resolve("bench/scenarios/target");
    Child.run(
        List.of(
            CHECKOUT.resolve("mvnw").toString(),
            "-B",
            "-q",
            "-N",
            "--file=" + CHECKOUT,
            "dependency:3.8.1:copy",
            "-Dartifact=org.apache.iceberg:" + runtime + ":" + ICEBERG_VERSION,
            "-DoutputDirectory=" + target));
    List<String> settings = new ArrayList<>(lake.sparkSettings());
    settings.add(
        "spark.driver.extraClassPath=%s/%s-%s.jar:%1$s/lib/org.xerial.sqlite-jdbc.jar"
            .formatted(target, runtime, ICEBERG_VERSION));
    return start(lab, spark, settings);
  }

  private SparkApplication start(Lab lab, String spark, List<String> settings) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("--driver-memory", memory));
    arguments.addAll(
        List.of(
            "--driver-java-options",
            "-XX:+UseParallelGC -XX:+UseTransparentHugePages -Xms" + memory));
    settings.forEach(setting -> arguments.addAll(List.of("--conf", setting)));
    arguments.addAll(submitArguments);
    return new SparkApplication(lab, spark, scala, javaHome, arguments);
  }
}

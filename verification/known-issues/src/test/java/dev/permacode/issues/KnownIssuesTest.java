package dev.permacode.issues;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Jdk;
import dev.permacode.testkit.KnownIssue;
import dev.permacode.testkit.Minio;
import dev.permacode.testkit.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the scripts in cases/. See docs/testing.md. */
final class KnownIssuesTest {
  private static final Path CASES = Cli.CHECKOUT.resolve("verification/known-issues/cases");
  private static final Path FIXED = CASES.resolve("fixed");
  private static final Path LIMITS = CASES.resolve("limits");
  private static final int RIGHT = 0;
  private static final int FAULT = 1;

  /** Most set up a race on real clocks, which a crowded machine can miss. */
  private static final int TRIES_TO_SHOW_A_FAULT = 3;

  static List<String> names() throws IOException {
    return namesIn(CASES);
  }

  static List<String> fixedNames() throws IOException {
    return namesIn(FIXED);
  }

  static List<String> limitNames() throws IOException {
    return namesIn(LIMITS);
  }

  private static List<String> namesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".sh"))
          .map(name -> name.replace(".sh", ""))
          .filter(name -> name.matches(System.getProperty("cases", ".*")))
          .sorted()
          .toList();
    }
  }

  @Test
  void eachIsListedAndHasItsPage() throws IOException {
    String list = Files.readString(Cli.CHECKOUT.resolve("docs/known-issues.md"));
    for (String name : names()) {
      String page = "journal/bugs/" + name + ".md";
      assertThat(Cli.CHECKOUT.resolve(page)).exists();
      assertThat(list.contains(page)).as("the known issues link to %s", page).isTrue();
    }
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("names")
  void isStillThere(String name) throws Exception {
    Cli.Result result = tryToShow(CASES.resolve(name + ".sh"));
    System.out.println(name + ": " + result.out());
    assertThat(result.status()).as("its steps could be taken: %s", result).isIn(RIGHT, FAULT);
    KnownIssue.expectFailure(
        name,
        () ->
            assertThat(result.status())
                .withFailMessage("Its script shows the fault.")
                .isEqualTo(RIGHT));
  }

  @ParameterizedTest
  @MethodSource("fixedNames")
  void staysFixed(String name) throws Exception {
    Cli.Result result = run(FIXED.resolve(name + ".sh"));
    if (showsOnlyACrowdedHeap(result)) {
      KnownIssue.expectFailure("loads-in-many-dictionaries-swamp-a-node", result::succeeded);
    }
    result.succeeded();
  }

  /** An open part of a fixed bug, which shows in some runs on a busy machine. */
  private static boolean showsOnlyACrowdedHeap(Cli.Result result) {
    return result.out().contains(" 512 committed\n")
        && result.out().endsWith("FAULT: the node's heap is full\n");
  }

  @ParameterizedTest
  @MethodSource("limitNames")
  void isAsTheManualSays(String name) throws Exception {
    Cli.Result result = run(LIMITS.resolve(name + ".sh"));
    assertThat(result.status()).as("%s", result).isEqualTo(FAULT);
  }

  private static Cli.Result tryToShow(Path script) throws Exception {
    for (int tries = 1; ; tries++) {
      Cli.Result result = run(script);
      if (result.status() == FAULT || tries == TRIES_TO_SHOW_A_FAULT) {
        return result;
      }
      System.out.println("A try did not show the fault: " + result);
    }
  }

  private static String icebergJar() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .filter(entry -> entry.contains("iceberg-spark-runtime"))
        .findAny()
        .orElseThrow();
  }

  private static Cli.Result run(Path script) throws Exception {
    assumeTrue(
        System.getProperty("user.name").equals("root")
            && System.getenv("PERMACODE_PYTHON") != null
            && Files.exists(Path.of(Minio.program())),
        "The cases need root, and what .ci/run installs.");
    try (Ports ports = Ports.claimMany()) {
      return Cli.in(Cli.CHECKOUT)
          .launchedBy("timeout", "--kill-after=20", 400, "bash")
          .with("PORT", ports.next())
          .with("PYTHON", System.getenv("PERMACODE_PYTHON"))
          .with("MINIO", Minio.program())
          .with("AWS_EC2_METADATA_DISABLED", true)
          .with("CLIENT_JAR", Cli.CHECKOUT.resolve(System.getProperty("client.jar")))
          .with("SPARK_JAR", Cli.CHECKOUT.resolve(System.getProperty("spark.jar")))
          .with("ICEBERG_JAR", icebergJar())
          .with("JAVA_17", Jdk.home(17))
          .run(script);
    }
  }
}

package dev.permacode.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/**
 * Tests that run inside a Spark driver, each on a new dictionary. {@link SparkTest} submits them.
 */
public abstract class Checks {
  static final String SPECULATE_AFTER = "spark.speculation.quantile";

  final SparkSession spark = SparkSession.active().newSession();
  final Permacode client = connect();

  /** The same dictionary through the plain client, which says what is right. */
  final Dictionary plain = client.create("users-" + UUID.randomUUID());

  /** Runs the classes of checks that it is given the names of. */
  public static void main(String[] arguments) {
    SparkSession spark =
        SparkSession.builder()
            .config("spark.sql.shuffle.partitions", 5)
            // So that every executor has a share of each stage.
            .config("spark.shuffle.reduceLocality.enabled", false)
            // However slow the machine, no task has a twin unless a test lowers the quantile.
            .config("spark.speculation", true)
            .config(SPECULATE_AFTER, 1)
            .getOrCreate();
    spark.sparkContext().setLogLevel("WARN");
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(Stream.of(arguments).map(DiscoverySelectors::selectClass).toList())
                .build(),
            listener);
    spark.stop();
    TestExecutionSummary summary = listener.getSummary();
    summary.getFailures().forEach(failure -> failure.getException().printStackTrace(System.out));
    System.out.printf(
        "%d passed, %d skipped%n",
        summary.getTestsSucceededCount(), summary.getTestsAbortedCount());
    System.exit(summary.getTestsSucceededCount() > 0 && summary.getFailures().isEmpty() ? 0 : 1);
  }

  private static Permacode connect() {
    Credential credential =
        Optional.ofNullable(System.getenv("PERMACODE_CREDENTIAL"))
            .map(file -> Credential.read(Path.of(file).resolveSibling("admin.pem")))
            .orElse(null);
    return Permacode.connect(
        Address.parseList(System.getenv("PERMACODE_CLUSTER")),
        ClientOptions.defaults().withCredential(credential));
  }

  @AfterEach
  void disconnect() {
    client.close();
  }

  /** An earlier test may have killed one. The driver is on the list too. */
  void awaitBothExecutors() throws InterruptedException {
    SparkContext context = spark.sparkContext();
    waitUntil(() -> context.isLocal() || context.statusTracker().getExecutorInfos().length > 2);
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }

  /** A session that has opened no dictionary, and shares no rules with one that has. */
  static SparkSession newlyBegun() {
    return newlyBegun(SparkSession.builder());
  }

  static SparkSession newlyBegun(SparkSession.Builder builder) {
    SparkSession first = SparkSession.active();
    SparkSession.clearActiveSession();
    SparkSession.clearDefaultSession();
    try {
      return builder.getOrCreate();
    } finally {
      SparkSession.setDefaultSession(first);
      SparkSession.setActiveSession(first);
    }
  }

  SparkDictionary users() {
    return SparkDictionary.open(spark, plain.name());
  }

  /** Every row's {@code id_code} is the code of its {@code id}. */
  List<Row> assertCodes(Dataset<Row> frame, long rowCount) {
    List<Row> rows = frame.collectAsList();
    Codes codes =
        plain.latest().encode(Strings.of(rows.stream().map(r -> r.<String>getAs("id")).toList()));
    assertThat(rows).hasSize(Math.toIntExact(rowCount));
    for (int i = 0; i < rows.size(); i++) {
      assertThat(rows.get(i).<Long>getAs("id_code")).isEqualTo(codes.has(i) ? codes.get(i) : null);
    }
    return rows;
  }

  /** Runs the command, and gives what it printed. */
  String command(int status, Object... words) throws Exception {
    List<String> line = new ArrayList<>(List.of(spark.conf().get("spark.checks.launcher")));
    Stream.of(words).map(Object::toString).forEach(line::add);
    ProcessBuilder builder = new ProcessBuilder(line).redirectErrorStream(true);
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    Process process = builder.start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isEqualTo(status);
    return said;
  }
}

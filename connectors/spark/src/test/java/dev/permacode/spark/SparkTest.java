package dev.permacode.spark;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Jdk;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Submits the finished jar to real Sparks, as a user would, beside a real cluster. */
@Execution(ExecutionMode.CONCURRENT)
class SparkTest {
  private static final Path TEST_CLASSES = Path.of("target/test-classes").toAbsolutePath();

  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final String KEY_HEADER = "-----BEGIN PRIVATE KEY-----";

  @TempDir Path folder;

  /** A Spark, and the checks of one driver. No driver has more than two minutes of them or so. */
  record Driver(String spark, String scala, List<Class<?>> checks) {
    @Override
    public String toString() {
      return "Spark %s, Scala %s: %s"
          .formatted(
              spark, scala, checks.stream().map(Class::getSimpleName).collect(joining(", ")));
    }
  }

  private static Stream<Driver> onBothSparks(Class<?>... checks) {
    return Stream.of(
        new Driver("3.5.10", "2.12", List.of(checks)),
        new Driver("4.3.0", "2.13", List.of(checks)));
  }

  static Stream<Driver> onACluster() {
    return Stream.concat(
        onBothSparks(FaultChecks.class),
        onBothSparks(SettingChecks.class, OrderChecks.class, ValueChecks.class));
  }

  static Stream<Driver> inTheDriver() {
    return Stream.of(
            onBothSparks(PlanChecks.class),
            onBothSparks(VerifiedChecks.class, StreamChecks.class),
            onBothSparks(VouchChecks.class, FooterChecks.class),
            Stream.of(
                new Driver(
                    "4.3.0",
                    "2.13",
                    List.of(SpellingChecks.class, PoolChecks.class, NameChecks.class))))
        .flatMap(drivers -> drivers);
  }

  static Stream<Driver> withScala213AndKryo() {
    return Stream.of(
        new Driver("3.5.10", "2.13", List.of(FaultChecks.class)),
        new Driver("3.5.10", "2.13", List.of(VerifiedChecks.class)),
        new Driver("3.5.10", "2.13", List.of(ValueChecks.class, SpellingChecks.class)));
  }

  @ParameterizedTest
  @MethodSource
  void inTheDriver(Driver driver) throws Exception {
    checkInTheDriver(driver, List.of());
  }

  @ParameterizedTest
  @MethodSource
  void withScala213AndKryo(Driver driver) throws Exception {
    checkInTheDriver(
        driver, List.of("--conf", "spark.serializer=org.apache.spark.serializer.KryoSerializer"));
  }

  static Stream<Driver> withSqlFunctions() {
    return Stream.concat(
        onBothSparks(SqlChecks.class, JoinedFileChecks.class),
        Stream.concat(
            onBothSparks(CountChecks.class, MergeChecks.class, CacheChecks.class),
            onBothSparks(AssignChecks.class)));
  }

  @ParameterizedTest
  @MethodSource
  void withSqlFunctions(Driver driver) throws Exception {
    checkInTheDriver(
        driver, List.of("--conf", "spark.sql.extensions=" + SqlFunctions.class.getName()));
  }

  /** Each release of Delta is for one of Spark. */
  @ParameterizedTest
  @CsvSource({"3.5.10, 2.12, 3.3.2, 2.12, 3.5_2.12", "4.1.2, 2.13, 4.1.0, 4.1_2.13, 4.1_2.13"})
  void withDeltaAndIceberg(
      String spark, String scala, String delta, String deltaFor, String icebergFor)
      throws Exception {
    Path jars = folder.resolve("tables.classpath");
    Cli.in(Cli.CHECKOUT)
        .launchedBy(Cli.CHECKOUT.resolve("mvnw"), "-B", "-q", "-f", "connectors/spark/tables")
        .run(
            List.of("-Ddelta=" + delta, "-DdeltaFor=" + deltaFor, "-DicebergFor=" + icebergFor),
            "-Dmdep.outputFile=" + jars,
            "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath")
        .succeeded();
    checkInTheDriver(
        new Driver(spark, scala, List.of(TableChecks.class)),
        List.of(
            "--driver-class-path",
            Files.readString(jars),
            "--conf",
            "spark.databricks.delta.snapshotPartitions=1",
            "--conf",
            "spark.sql.catalog.spark_catalog=org.apache.spark.sql.delta.catalog.DeltaCatalog",
            "--conf",
            "spark.sql.extensions=io.delta.sql.DeltaSparkSessionExtension,org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions"));
  }

  @Test
  void theJavaExampleRuns() throws Exception {
    Page page = Page.read("docs/spark.md");
    Path source = Files.writeString(folder.resolve("Example.java"), page.javaProgram(""));
    Path classes = folder.resolve("classes");
    tool("javac")
        .run("--release", 17, "-proc:none", "-cp", CLASS_PATH, "-d", classes, source)
        .succeeded();
    try (TestCluster cluster = TestCluster.of(1);
        Spark spark = new Spark("4.3.0", "2.13", withDictionary(cluster))) {
      page.check("java", spark.submit("--jars", Spark.JAR, "--class", "Example", jarOf(classes)));
    }
  }

  @Test
  @EnabledIfEnvironmentVariable(
      named = "PERMACODE_PYTHON",
      matches = ".+",
      disabledReason = "Run bin/install-python")
  void pySparkAndItsScalaShell() throws Exception {
    Path python = Path.of(System.getenv("PERMACODE_PYTHON"));
    try (TestCluster cluster = TestCluster.of(1)) {
      Cli cli =
          withDictionary(cluster)
              .with("PERMACODE_CLUSTER", "")
              .with("JAVA_HOME", Jdk.home(17))
              .with("PYSPARK_PYTHON", python)
              .with("JAVA_TOOL_OPTIONS", Spark.FOR_SHORT_RUNS)
              .with("SPARK_LOCAL_IP", "127.0.0.1");
      List<List<String>> options =
          List.of(
              List.of("--master", "local[2]", "--jars", Spark.JAR),
              List.of("--conf", "spark.ui.enabled=false"),
              List.of("--conf", "spark.permacode.cluster=" + cluster.address()));
      Cli submit =
          cli.launchedBy(python.resolveSibling("spark-submit"), options, "--py-files", Spark.JAR);
      Page page = Page.read("docs/spark.md");
      Path job = Files.write(folder.resolve("job.py"), page.examples("python"));
      page.check("python", submit.run(job));
      // The one job that runs with the optimising compiler, as users' do.
      submit
          .with("JAVA_TOOL_OPTIONS", "")
          .run(Cli.CHECKOUT.resolve("connectors/spark/src/test/python/spark_checks.py"))
          .succeeded();
      Cli.Running shell = cli.launchedBy(python.resolveSibling("spark-shell"), options).start();
      page.check("scala", shell.feed(String.join("", page.examples("scala"))).await());
    }
  }

  private Cli withDictionary(TestCluster cluster) throws Exception {
    Cli cli = cluster.cli(folder);
    cli.run("create", "user_id", "--replicas", 1).succeeded();
    return cli;
  }

  private void checkInTheDriver(Driver driver, List<String> options) throws Exception {
    try (TestCluster cluster = TestCluster.of(3);
        Spark spark = new Spark(driver.spark, driver.scala, cluster.cli(folder))) {
      submitChecks(spark, cluster, options, driver.checks);
    }
  }

  /** With TLS. The event log holds all that Spark's UI shows. */
  @ParameterizedTest
  @MethodSource
  void onACluster(Driver driver) throws Exception {
    try (TestCluster cluster = TestCluster.of(3, "--tls")) {
      Path credential = cluster.folder().resolve("credentials/load.pem");
      Cli cli = cluster.cli(folder).with("PERMACODE_CREDENTIAL", credential);
      Cli.Result result;
      try (Spark spark = new Spark(driver.spark, driver.scala, cli)) {
        spark.startCluster();
        result =
            submitChecks(
                spark,
                cluster,
                List.of(
                    "--conf", "spark.permacode.sendKeyUnencrypted=true",
                    "--conf", "spark.eventLog.enabled=true",
                    "--conf", "spark.eventLog.compress=false",
                    "--conf", "spark.eventLog.dir=" + folder),
                driver.checks);
      }
      String secret = lineOfKey(credential);
      assertThat(result.out() + result.err()).doesNotContain(secret);
      assertThat(filesWith("SparkListenerSQLExecutionStart")).as("event log").isNotEmpty();
      assertThat(filesWith("CoarseGrainedExecutorBackend")).as("executors' logs").isNotEmpty();
      assertThat(filesWith(secret)).isEmpty();
    }
  }

  private static String lineOfKey(Path credential) throws Exception {
    List<String> lines = Files.readAllLines(credential);
    assertThat(lines).contains(KEY_HEADER);
    return lines.get(lines.indexOf(KEY_HEADER) + 1);
  }

  private List<String> filesWith(String text) throws Exception {
    return Cli.in(folder).launchedBy("grep", "-rlF", "--").run(text, ".").out().lines().toList();
  }

  private Cli.Result submitChecks(
      Spark spark, TestCluster cluster, List<String> options, List<Class<?>> checks)
      throws Exception {
    Cli.Result result =
        spark.submit(
            options,
            List.of("--conf", "spark.checks.victim=" + cluster.pid(1)),
            List.of("--conf", "spark.checks.launcher=" + Cli.LAUNCHER),
            List.of("--driver-java-options", "\"-Dcheckout=" + Cli.CHECKOUT + "\""),
            List.of("--jars", Spark.JAR + "," + testLibraries(), "--class", Checks.class.getName()),
            jarOf(TEST_CLASSES),
            checks.stream().map(Class::getName).toList());
    assertThat(result.status()).as("%s%n%s", result.out(), result.err()).isZero();
    System.out.print(result.out());
    return result;
  }

  private static String testLibraries() {
    return Stream.of(CLASS_PATH.split(File.pathSeparator))
        .filter(
            jar ->
                jar.matches(
                    ".*/(junit|assertj|opentest4j|apiguardian|byte-buddy|permacode-testkit)[^/]*jar"))
        .collect(joining(","));
  }

  private Path jarOf(Path classes) throws Exception {
    Path jar = folder.resolve("application.jar");
    tool("jar").run("--create", "--file", jar, "-C", classes, ".").succeeded();
    return jar;
  }

  private Cli tool(String name) {
    return Cli.in(folder).launchedBy(Jdk.CURRENT.resolve("bin").resolve(name));
  }
}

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

/** Submits the finished jar to real Sparks, as a user would, beside a real cluster. */
@Execution(ExecutionMode.CONCURRENT)
class SparkTest {
  private static final Path TEST_CLASSES = Path.of("target/test-classes").toAbsolutePath();

  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final String KEY_HEADER = "-----BEGIN PRIVATE KEY-----";

  @TempDir Path folder;

  @Test
  void spark35WithScala212() throws Exception {
    checkOnCluster("3.5.10", "2.12");
  }

  @Test
  void spark4() throws Exception {
    checkOnCluster("4.3.0", "2.13");
  }

  @Test
  void framesOfSpark35() throws Exception {
    checkInTheDriver(
        "3.5.10",
        "2.12",
        List.of(),
        UnopenedChecks.class,
        PlanChecks.class,
        MarkChecks.class,
        RestartChecks.class);
  }

  @Test
  void framesOfSpark4() throws Exception {
    checkInTheDriver(
        "4.3.0",
        "2.13",
        List.of(),
        UnopenedChecks.class,
        PlanChecks.class,
        MarkChecks.class,
        SpellingChecks.class,
        PoolChecks.class);
  }

  @Test
  void spark35WithScala213AndKryo() throws Exception {
    List<String> kryo =
        List.of("--conf", "spark.serializer=org.apache.spark.serializer.KryoSerializer");
    checkInTheDriver(
        "3.5.10", "2.13", kryo, ValueChecks.class, SpellingChecks.class, FaultChecks.class);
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
      submit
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

  private void checkInTheDriver(
      String version, String scala, List<String> options, Class<?>... checks) throws Exception {
    try (TestCluster cluster = TestCluster.of(3);
        Spark spark = new Spark(version, scala, cluster.cli(folder))) {
      submitChecks(spark, cluster, options, checks);
    }
  }

  /** With TLS. The event log holds all that Spark's UI shows. */
  private void checkOnCluster(String version, String scala) throws Exception {
    try (TestCluster cluster = TestCluster.of(3, "--tls")) {
      Path credential = cluster.folder().resolve("credentials/load.pem");
      Cli cli = cluster.cli(folder).with("PERMACODE_CREDENTIAL", credential);
      Cli.Result driver;
      try (Spark spark = new Spark(version, scala, cli)) {
        spark.startCluster();
        driver =
            submitChecks(
                spark,
                cluster,
                List.of(
                    "--conf", "spark.permacode.sendKeyUnencrypted=true",
                    "--conf", "spark.eventLog.enabled=true",
                    "--conf", "spark.eventLog.compress=false",
                    "--conf", "spark.eventLog.dir=" + folder),
                SettingChecks.class,
                OrderChecks.class,
                ValueChecks.class,
                FaultChecks.class);
      }
      String secret = lineOfKey(credential);
      assertThat(driver.out() + driver.err()).doesNotContain(secret);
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
      Spark spark, TestCluster cluster, List<String> options, Class<?>... checks) throws Exception {
    Cli.Result result =
        spark.submit(
            options,
            List.of("--conf", "spark.checks.victim=" + cluster.pid(1)),
            List.of("--conf", "spark.checks.launcher=" + Cli.LAUNCHER),
            List.of("--jars", Spark.JAR + "," + testLibraries(), "--class", Checks.class.getName()),
            jarOf(TEST_CLASSES),
            Stream.of(checks).map(Class::getName).toList());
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

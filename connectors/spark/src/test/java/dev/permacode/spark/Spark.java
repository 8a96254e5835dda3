package dev.permacode.spark;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Jdk;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** One version of Spark on Java 17: inside the driver, or a standalone cluster of processes. */
final class Spark implements AutoCloseable {
  static final String JAR = System.getProperty("spark.jar");

  /** Spark starts a speculative task only on another host, so each worker has its own address. */
  private static final List<String> WORKERS = List.of("127.0.0.1", "127.0.0.2");

  /** With so few rows, the optimising compiler would take a third of the time, for nothing. */
  static final String FOR_SHORT_RUNS =
      "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m -XX:MetaspaceSize=512m";

  private final Cli sparkClass;
  private final List<Cli.Running> daemons = new ArrayList<>();
  private String master = "local[3,4]";

  Spark(String version, String scala, Cli cli) throws IOException {
    sparkClass =
        cli.with("JAVA_HOME", Jdk.home(17))
            .with("JAVA_TOOL_OPTIONS", FOR_SHORT_RUNS)
            .with("SPARK_LOCAL_IP", WORKERS.get(0))
            .with("SPARK_LOCAL_DIRS", cli.folder())
            .launchedBy(Cli.CHECKOUT.resolve("bin/spark-class"), version, scala);
  }

  /** The daemons know nothing of Permacode, so executors get everything from the driver. */
  void startCluster() throws Exception {
    int port = TestCluster.ports();
    master = "spark://" + WORKERS.get(0) + ":" + port;
    Cli daemon =
        sparkClass
            .with("PERMACODE_CLUSTER", "")
            .with("PERMACODE_CREDENTIAL", "")
            .with("SPARK_DAEMON_JAVA_OPTS", "-Dspark.master.rest.enabled=false");
    daemons.add(
        daemon.start(
            "org.apache.spark.deploy.master.Master",
            List.of("--host", WORKERS.get(0), "--port", port, "--webui-port", 0)));
    Cli.waitUntil(() -> Files.readString(daemons.get(0).err()).contains("ALIVE"));
    for (String host : WORKERS) {
      daemons.add(
          daemon
              .with("SPARK_LOCAL_IP", host)
              .start(
                  "org.apache.spark.deploy.worker.Worker",
                  List.of("--host", host, "--webui-port", 0, "--cores", 2, "--memory", "1g"),
                  List.of("--work-dir", sparkClass.folder().resolve("work-" + host), master)));
    }
  }

  Cli.Result submit(Object... arguments) throws Exception {
    return sparkClass.run(
        "org.apache.spark.deploy.SparkSubmit",
        List.of("--master", master, "--conf", "spark.ui.enabled=false"),
        List.of(arguments));
  }

  @Override
  public void close() {
    for (Cli.Running daemon : daemons) {
      List<ProcessHandle> executors = daemon.process().descendants().toList();
      daemon.close();
      executors.forEach(ProcessHandle::destroyForcibly);
    }
  }
}

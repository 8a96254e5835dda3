package dev.permacode.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Jdk;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** {@code flink run} on Java 17, with the finished jar in each place that the manual allows. */
@ExtendWith(SharedCluster.class)
final class SubmittedJarTest {
  private static final String JAR = System.getProperty("connector.jar");

  @TempDir Path folder;

  /** What Flink's own script starts. Its class path has nothing of ours but {@code inLib}. */
  private Cli flinkRun(String... inLib) throws IOException {
    Stream<String> flink =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> entry.endsWith(".jar"))
            .filter(
                jar ->
                    !new File(jar)
                        .getName()
                        .matches("permacode-.*|.*(netty|protobuf)-[a-z].*|jackson-.*"));
    Files.write(
        folder.resolve("config.yaml"),
        LoopbackFlink.settings().toMap().entrySet().stream()
            .map(setting -> setting.getKey() + ": " + setting.getValue())
            .toList());
    return Cli.in(folder)
        .with("FLINK_CONF_DIR", folder)
        .launchedBy(
            Jdk.home(17).resolve("bin/java"),
            // Two of the options in Flink's own config.yaml.
            List.of(
                "--add-opens=java.base/java.util=ALL-UNNAMED",
                "--add-opens=java.base/java.lang=ALL-UNNAMED"),
            List.of("-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + folder, "-cp"),
            String.join(File.pathSeparator, Stream.concat(Stream.of(inLib), flink).toList()),
            List.of("org.apache.flink.client.cli.CliFrontend", "run", "--target", "local"));
  }

  @Test
  void asTheJobsOwnJar(TestCluster cluster) throws Exception {
    cluster.cli(folder).run("create", "submitted", "--as", "bytes").succeeded();
    Path in = Files.createDirectory(folder.resolve("in"));
    Files.writeString(in.resolve("ids"), "ann\n");
    Cli output = Cli.in(folder).inShell("cat out/*/part-*");

    try (Cli.Running job =
        flinkRun()
            .start(
                List.of("--class", EncodeIds.class.getName(), JAR),
                List.of(cluster.address(), "submitted", in, folder.resolve("out")))) {
      Cli.waitUntil(() -> !job.process().isAlive() || !output.run().out().isEmpty());

      assertThat(output.run().out()).as(Files.readString(job.err())).isEqualTo("1,ann\n");
    }
  }

  @Test
  void inLibForAQuery(TestCluster cluster) throws Exception {
    String query =
        "SELECT id, code FROM (VALUES ('ann')) t(id) LEFT JOIN LATERAL TABLE(permacode_assign('queried', '%s', id)) AS users(code) ON TRUE";
    try (Permacode client = Permacode.connect(cluster.address())) {
      query = query.formatted(client.create("queried").identity());
    }
    Path classes = Path.of("target/test-classes").toAbsolutePath();
    Cli.in(folder)
        .launchedBy(Jdk.CURRENT.resolve("bin/jar"), "--create", "--file", "job.jar")
        .run("-C", classes, "dev/permacode/flink/SqlJob.class")
        .succeeded();

    Cli.Result job =
        flinkRun(JAR).run("--class", SqlJob.class.getName(), "job.jar", cluster.address(), query);

    assertThat(job.succeeded().out()).contains("+I[ann, 1]");
  }
}

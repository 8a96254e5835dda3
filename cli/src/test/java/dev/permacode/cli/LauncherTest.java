package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The launcher, and command lines that are refused before any cluster is asked. */
final class LauncherTest {
  @TempDir Path folder;

  @Test
  void itWorksThroughALinkWithAnUnusableJavaHome() throws Exception {
    Path link = Files.createSymbolicLink(folder.resolve("with space"), Cli.LAUNCHER);
    Cli cli =
        Cli.in(folder)
            .launchedBy(link)
            .with("JAVA_HOME", folder)
            .with("PATH", System.getProperty("java.home") + "/bin:" + System.getenv("PATH"));
    assertThat(cli.run("--version").succeeded().out()).matches("permacode [0-9.]+(-dev)?\n");
    assertThat(cli.run("--help").succeeded().out())
        .contains("load", "drain")
        .doesNotContain("training");
    assertThat(cli.run("create", "--help").succeeded().out())
        .contains("--shards")
        .doesNotContain("--test-");
  }

  @Test
  void theCacheOfClassesIsUsed() throws Exception {
    // With this flag the JVM refuses to start without a valid cache.
    Cli strict = Cli.in(folder).with("PERMACODE_JAVA_OPTS", "-XX:AOTMode=on -Xlog:class+load");
    for (List<String> command :
        List.of(
            List.of("status"),
            List.of("load"),
            List.of("node"),
            List.of("node", "--memory", "96m"))) {
      assertThat(strict.run(command, "--help").succeeded().out())
          .contains("dev.permacode.cli.Main source: shared objects file");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "node --memory=96m, 56",
    "node --memory=256m, 144",
    "node --memory=1g, 448",
    "node --memory 2GiB, 704",
    "node --memory 40g, 10432",
    "node --memory 128G, 32960",
    "load --memory 64m, 48",
    "load --memory 248m, 160",
    "bitmap --memory 256m, 160",
    "gateway --memory 320m, 224",
    "load --memory 512m, 384"
  })
  void memorySizesTheHeap(String line, long mebibytes) throws Exception {
    Result result =
        Cli.in(folder)
            .with("PERMACODE_JAVA_OPTS", "-XX:+PrintCommandLineFlags")
            .run(List.of(line.split(" ", -1)), "--help");
    assertThat(result.succeeded().err()).contains("-XX:MaxHeapSize=" + (mebibytes << 20) + " ");
  }

  @Test
  void aLongWaitForTheClusterIsExplained() throws Exception {
    String stopped = "127.0.0.1:" + TestCluster.ports();
    Cli.in(folder)
        .run("versions", "d", "--cluster", stopped, "--timeout", 8)
        .failed(1, "Waiting up to 8 s for the cluster at " + stopped, "can't be reached");
  }

  @ParameterizedTest(name = "permacode {0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lod                                      | load
          --json status                            | after the command
          cluster                                  | subcommand
          cluster start                            | --dir
          cluster start --dir d --nodes 0          | --nodes
          cluster start --dir d --node-memory 96   | unit
          status                                   | PERMACODE_CLUSTER
          status --cluster nowhere                 | HOST:PORT
          status --timeout 0                       | --timeout
          load d                                   | PATH
          load d a.txt --part 0/2                  | --id
          load d a.txt --id x --part 2/2           | I/N
          load d a.txt --split                     | --part
          load d a.txt --codes-only                | --out
          load d a.txt --memory 1m                 | 64m
          load d - --column id                     | --format
          load d - --format xml                    | --format
          encode d a.txt                           | --out
          encode d a.txt --out o --missing zero    | --missing
          export d --out o --format txt            | --format
          create d --shards 0                      | --shards
          """)
  void wrongUsageIsStatus2(String line, String phrase) throws Exception {
    Result result = Cli.in(folder).run(List.of(line.split(" ", -1))).failed(2, phrase);
    assertThat(result.out()).isEmpty();
    assertThat(folder).isEmptyDirectory();
  }
}

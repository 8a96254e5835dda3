package dev.permacode.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.Programs;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP port of real nodes. */
class MonitorTest {
  @TempDir Path folder;
  private final int port = TestCluster.ports();

  /** The body, and then the status. */
  private String get(int node, String path) throws Exception {
    String url = "http://127.0.0.1:" + (port + node) + path;
    return Cli.in(folder).launchedBy("curl", "-s", "-w", "%{http_code}").run(url).out();
  }

  private void await(int node, String path, String words) throws Exception {
    Cli.waitUntil(() -> get(node, path).contains(words));
  }

  private List<String> statusesAskedOf(int node) throws Exception {
    return get(node, "/metrics")
        .lines()
        .filter(line -> line.contains("_count{kind=\"status\"}"))
        .toList();
  }

  private List<List<String>> statusesAsked() throws Exception {
    return List.of(statusesAskedOf(0), statusesAskedOf(1), statusesAskedOf(2));
  }

  private boolean statusesAreCounted() throws Exception {
    List<List<String>> before = statusesAsked();
    Thread.sleep(500);
    return before.equals(statusesAsked());
  }

  @Test
  void readinessWaitsForTheGateAndPollingSparesTheLeader() throws Exception {
    // A new worker asks for the status too, to learn whether it should rehearse.
    try (TestCluster cluster = TestCluster.of(3, "--http-port", port, "--no-worker")) {
      cluster.cli(folder).run("create", "d").succeeded();
      for (int node = 0; node < 3; node++) {
        await(node, "/restartable", "\n200");
      }
      // The leader may count the last request above only after it has answered.
      Cli.waitUntil(this::statusesAreCounted);
      List<List<String>> before = statusesAsked();
      assertThat(before.toString()).contains("status");
      for (int node = 0; node < 3; node++) {
        assertThat(get(node, "/health")).endsWith("200");
        assertThat(get(node, "/ready")).endsWith("200");
      }
      assertThat(statusesAsked()).isEqualTo(before);

      cluster.signal("STOP", 2);
      await(0, "/restartable", "is down.\n503");
      cluster.signal("STOP", 0);
      long killed = cluster.pid(1);
      cluster.signal("KILL", 1);
      Cli.waitUntil(() -> !TestCluster.isRunning(killed));
      cluster.start("--no-wait").succeeded();
      await(1, "/ready", "It needs 2 of its 3 voters");
      assertThat(get(1, "/ready")).endsWith("503");
      assertThat(get(1, "/health")).endsWith("200");
      assertThat(get(1, "/metrics")).contains("permacode_ready 0.0");

      cluster.signal("CONT", 0);
      await(1, "/ready", "\n200");
      cluster.signal("CONT", 2);
      await(1, "/restartable", "\n200");
    }
  }

  @Test
  void readsHaveACheckThatNeedsALeaderOrTheWitness() throws Exception {
    Path witness = Files.createDirectory(folder.resolve("witness"));
    try (TestCluster cluster = TestCluster.of(3, "--http-port", port, "--witness", witness)) {
      cluster.cli(folder).run("create", "d").succeeded();
      cluster.cli(folder).start("load", "d", "-").feed("ann\n").await().succeeded();
      await(0, "/restartable", "\n200");
      cluster.signal("KILL", 1, 2);
      await(0, "/ready", "\n503");
      assertThat(get(0, "/readable")).endsWith("\n200");

      Files.move(witness, folder.resolve("away"));
      await(0, "/readable", "nor the witness.\n503");
    }
  }

  @Test
  void withTlsItNeedsACredentialAndPromtoolAcceptsWhatItServes() throws Exception {
    try (TestCluster cluster = TestCluster.of(1, "--http-port", port, "--tls")) {
      Path reader = cluster.folder().resolve("credentials/read.pem");
      Cli curl =
          Cli.in(folder)
              .launchedBy(
                  "curl", "-fsS", "https://127.0.0.1:" + port + "/metrics", "--cacert", reader);
      assertThat(curl.run().status()).isNotZero();
      // As the kubelet calls: with no certificate, no trust, and a name of its own.
      Cli kubelet =
          Cli.in(folder).launchedBy("curl", "-sk", "-H", "Host: pod.test", "-w", "%{http_code}");
      String node = "https://127.0.0.1:" + port;
      assertThat(kubelet.run(node + "/health").succeeded().out()).isEqualTo("\n200");
      for (String path : List.of("/ready", "/readable")) {
        Cli.waitUntil(() -> kubelet.run(node + path).out().equals("\n200"));
      }
      for (String path : List.of("/", "/restartable", "/metrics")) {
        assertThat(kubelet.run(node + path).succeeded().out())
            .endsWith("403")
            .doesNotContain("127.0.0.1", "permacode_");
      }

      String text = curl.run("--cert", reader).succeeded().out();

      assertThat(text).contains("permacode_leader 1.0", "permacode_credential_expiry_timestamp");
      Cli promtool = Cli.in(folder).launchedBy(Programs.find("promtool"), "check");
      promtool.start("metrics").feed(text).await().succeeded();
      Page scraping = Page.read("docs/operations.md").replacing("/etc/prometheus/read.pem", reader);
      Path config =
          Files.writeString(folder.resolve("prometheus.yml"), scraping.examples("yaml").getFirst());
      promtool.run("config", config).succeeded();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"permacode.service", "permacode-worker.service"})
  void systemdFindsNoFaultInTheUnit(String name) throws Exception {
    String unit = Page.read("deploy/" + name).replacing("/opt/permacode", Cli.CHECKOUT).text();
    Path file = Files.writeString(folder.resolve(name), unit);
    Cli.Result result =
        Cli.in(folder).launchedBy(Programs.find("systemd-analyze")).run("verify", file);
    // A misspelt setting draws only a warning.
    assertThat(result.succeeded().err()).doesNotContain(name);
  }
}

package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.cli.support.Folders;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Starting, stopping and looking at clusters. */
final class ClusterTest extends Workbench {
  @Test
  void startStartsOnlyTheNodesThatAreDown() throws Exception {
    try (TestCluster cluster = TestCluster.of(3, "--repair-after", "90m")) {
      create(cluster, new Model());
      loadAndCheck(users(1_000, 0, 1_000));
      long survivor = cluster.pid(0);
      long killed = cluster.pid(1);
      assertThat(cluster.start("--json").json().get("started").asInt()).isZero();

      cluster.signal("KILL", 1);
      Cli.waitUntil(() -> !TestCluster.isRunning(killed));
      loadAndCheck(users(1_000, 500, 1_500));
      Cli.waitUntil(() -> cli.run("status").succeeded().out().contains("2 of 3 nodes are up"));
      Folders.delete(cluster.folder().resolve("node-1"));
      assertThat(cluster.start("--json").json().get("started").asInt()).isEqualTo(1);

      assertThat(cluster.pid(0)).isEqualTo(survivor);
      assertThat(cluster.folder().resolve("node-1")).isNotEmptyDirectory();
      assertThat(cluster.folder().resolve("node-1.log")).isNotEmptyFile();
      ProcessHandle.Info restarted = ProcessHandle.of(cluster.pid(1)).orElseThrow().info();
      assertThat(restarted.command().orElseThrow()).endsWith("/java");
      assertThat(restarted.arguments().orElseThrow())
          .containsSequence("--repair-after", "5400000ms");
      loadAndCheck(users(1_000, 1_000, 2_000));
      cluster.start("--nodes", 2).failed(1, "has 3 nodes");
    }
  }

  @Test
  void aDiskThatIsLostInAFullStopNeedsNoOperator() throws Exception {
    try (TestCluster cluster = TestCluster.of(3)) {
      create(cluster, new Model());
      loadAndCheck(users(1_000, 0, 1_000));
      cli.run("init").succeeded();
      cluster.stop().succeeded();
      Folders.delete(cluster.folder().resolve("node-0"));
      cluster.start().succeeded();
      loadAndCheck(users(1_000, 500, 1_500));
    }
  }

  /** Otherwise the copy would take the original's place at its next restart. */
  @Test
  void aRefusedCopyExitsWithAStatusThatSystemdDoesNotRetry() throws Exception {
    int status = 2;
    assertThat(Path.of("../deploy/permacode.service"))
        .content()
        .contains("RestartPreventExitStatus=" + status);
    try (TestCluster cluster = TestCluster.of(2)) {
      Path data = Files.createDirectories(folder.resolve("copy/data"));
      Cli.waitUntil(() -> Files.exists(cluster.folder().resolve("node-1/data/identity")));
      Files.copy(cluster.folder().resolve("node-1/data/identity"), data.resolve("identity"));
      String address = "127.0.0.1:" + TestCluster.ports();
      Cli.in(folder)
          .run(
              "node",
              "--data",
              "copy",
              "--listen",
              address,
              "--seeds",
              cluster.address(),
              "--memory",
              "256m")
          .failed(status, "is running with this folder's identity");
    }
  }

  @Test
  void stopEndsPausedNodesAndSparesAStrangerWithAnOldPid() throws Exception {
    try (TestCluster cluster = new TestCluster();
        Running stranger = Cli.in(folder).launchedBy("sleep").start(600)) {
      cluster.start("--no-wait", "--node-memory", "256m").succeeded();
      cluster.cli(folder).run("create", "founded", "--replicas", 1, "--timeout", 300).succeeded();
      cluster.start().succeeded();
      assertThat(cluster.address().split(",", -1))
          .hasSize(3)
          .allSatisfy(
              address ->
                  assertThat(Integer.parseInt(address.replace("127.0.0.1:", "")))
                      .isLessThan(32_768));
      List<Long> pids = List.of(cluster.pid(0), cluster.pid(1), cluster.pid(2));
      cluster.signal("STOP", 0);
      cluster.signal("KILL", 1);
      Files.writeString(cluster.folder().resolve("node-1.pid"), stranger.process().pid() + "\n");

      cluster.stop().succeeded();

      assertThat(pids).noneMatch(TestCluster::isRunning);
      assertThat(stranger.process().isAlive()).isTrue();
      cluster.cli(folder).run("status", "--timeout", 1).failed(1, "127.0.0.1");
      cluster
          .cli(folder)
          .run("load", "d", write("a.txt", "a\n"), "--timeout", 1)
          .failed(1, "127.0.0.1");
      cluster
          .cli(folder)
          .run("load", "d", "a.txt", "--id", "retry", "--timeout", 1)
          .failed(3, "--id retry");
    }
  }

  @Test
  void startReplacesNothingInAFolderOfOtherFiles() throws Exception {
    try (TestCluster cluster = new TestCluster()) {
      Path notes = Files.writeString(cluster.folder().resolve("notes.txt"), "mine");
      Path address = Files.writeString(cluster.folder().resolve("address"), "production:7400");
      cluster.start("--nodes", 1).failed(1, "address would be replaced", "another --dir");
      assertThat(address).hasContent("production:7400");

      Files.delete(address);
      cluster.start("--nodes", 1, "--node-memory", "256m").succeeded();
      cluster.stop().succeeded();
      Files.delete(cluster.folder().resolve("cluster.json"));
      cluster.start("--nodes", 1, "--node-memory", "256m").succeeded();
      cluster.stop().succeeded();
      assertThat(notes).hasContent("mine");
    }
  }

  @Test
  void aNodeThatCannotStartIsReportedWithItsCause() throws Exception {
    try (TestCluster cluster = new TestCluster();
        ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      cluster.start("--nodes", 1, "--base-port", taken.getLocalPort()).failed(1, "port is in use");
      Files.writeString(cluster.folder().resolve("node-0"), "a file where its folder should be");
      cluster.start("--nodes", 1).failed(1, "Node 0 stopped", "node-0.log");
    }
    Cli.in(folder).run("cluster", "stop", "--dir", "typo").failed(1, "no cluster");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TERM", "HUP"})
  void aNodeRunsInTheForegroundUntilItIsSignalled(String signal) throws Exception {
    String address = "127.0.0.1:" + TestCluster.ports();
    // The tests themselves may run under nohup.
    cli = Cli.in(folder).launchedBy("env", "--default-signal=HUP", Cli.LAUNCHER);
    try (Running node =
        cli.start(
            "node",
            "--data",
            "data",
            "--listen",
            address,
            "--seeds",
            address,
            "--rack",
            "r7",
            "--memory",
            "512m")) {
      cli.run("init", "--cluster", address, "--timeout", 300).succeeded();
      cli.run("create", "d", "--replicas", 1, "--cluster", address, "--timeout", 300).succeeded();
      JsonNode status = cli.run("status", "--cluster", address, "--json").json();
      assertThat(status.get("nodes").findValuesAsString("rack")).containsExactly("r7");
      String other = "127.0.0.1:" + TestCluster.ports();
      cli.run("node", "--data", "data", "--listen", other, "--seeds", other, "--memory", "512m")
          .failed(1, "Another node is using");
      assertThat(node.signal(signal).await().succeeded().err()).doesNotContain("permacode: ");
    }
  }

  @Test
  void aClusterGrowsAndANodeIsDrained() throws Exception {
    try (TestCluster cluster = TestCluster.of(3)) {
      create(cluster, new Model());
      loadAndCheck(users(10_000, 0, 10_000));
      cluster.start("--nodes", 4, "--node-memory", "96m").succeeded();
      int port = Integer.parseInt(cluster.address().split("[:,]", -1)[1]) + 3;
      String added = "127.0.0.1:" + port;
      Cli.waitUntil(() -> replicasOn(added) > 0);
      loadAndCheck(users(10_000, 5_000, 15_000));

      cli.run("drain", added).succeeded();
      Cli.waitUntil(() -> replicasOn(added) == 0);
      cluster.signal("KILL", 3);
      loadAndCheck(users(10_000, 0, 20_000));
      run("verify").succeeded();
      cli.run("drain", "127.0.0.1:" + (port + 1)).failed(1, "127.0.0.1:" + (port + 1));
    }
  }

  private int replicasOn(String address) throws Exception {
    return cli.run("status", "--json")
        .json()
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("address").asString().equals(address))
        .mapToInt(node -> node.get("replicas").asInt())
        .sum();
  }

  @Test
  void aFullDiskOnANodeCommitsNothing() throws Exception {
    Cli ownMounts = Cli.in(folder).launchedBy("unshare", "--map-root-user", "--mount");
    assumeTrue(ownMounts.run("true").status() == 0, "A small disk needs a mount namespace.");
    try (TestCluster cluster = new TestCluster()) {
      Path data = Files.createDirectories(cluster.folder().resolve("node-0/data"));
      ownMounts
          .run(
              List.of("sh", "-c", "mount -t tmpfs -o size=2m none \"$0\" && exec \"$@\"", data),
              List.of(Cli.LAUNCHER, "cluster", "start", "--dir", cluster.folder(), "--nodes", 1),
              List.of("--base-port", TestCluster.ports(), "--node-memory", "512m"))
          .succeeded();
      create(cluster, new Model(), "--replicas", 1);

      run("load", write("large.txt", users(400_000, 0, 400_000)), "--out", "out").failed(1, "disk");
      assertThat(committedLoads()).isEmpty();
      assertWroteNothing("out");
      loadAndCheck(users(100, 0, 100));
    }
  }

  @Test
  void theDemoPassesAndLeavesNothing() throws Exception {
    assertThat(demo().await().succeeded().out()).contains("Killing node 0", "The demo passed");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void anInterruptedDemoLeavesNothing() throws Exception {
    try (Running demo = demo()) {
      Cli.waitUntil(
          () ->
              Files.readString(demo.out()).contains("Starting")
                  && demo.process().children().count() == 3);
      List<Long> nodes = demo.process().children().map(ProcessHandle::pid).toList();
      demo.signal("TERM").await().failed(1, "Interrupted");
      assertThat(nodes).hasSize(3).noneMatch(TestCluster::isRunning);
    }
    assertThat(folder).isEmptyDirectory();
  }

  private Running demo() throws Exception {
    return Cli.in(folder).with("PERMACODE_JAVA_OPTS", "-Djava.io.tmpdir=" + folder).start("demo");
  }
}

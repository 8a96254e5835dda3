package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.NextRelease;
import dev.permacode.cli.harness.Traffic;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Frame;
import dev.permacode.records.NodeIdentity;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster goes to the next release one node at a time. All the while a client of this release
 * loads and reads, and every answer is checked.
 */
final class UpgradeTest extends Workbench {
  @Test
  void nodesAreUpgradedOneAtATimeUnderLoad(@TempDir Path build) throws Exception {
    try (TestCluster cluster = TestCluster.of(3);
        Permacode admin = Permacode.connect(cluster.address())) {
      create(cluster, new Model(), "--shards", 6);
      Cli next = cli.with("PERMACODE_LIB", NextRelease.build(cluster.pid(0), build));
      String[] nodes = cluster.address().split(",", -1);
      cli.run("create", "other", "--shards", 1).succeeded();
      List<String> newRequest = List.of("create", NextRelease.NEW_REQUEST);
      List<String> newRecord = List.of("load", "other", "-", "--id", NextRelease.NEW_RECORD);
      assertThat(levelAfterUpgrade()).isEqualTo(FormatLevel.newest());

      try (Traffic traffic = new Traffic(cluster.address(), dictionary, model)) {
        stop(cluster, 0);
        Cli.waitUntil(() -> admin.status().nodes().stream().anyMatch(node -> !node.up()));
        // As for any change, a try that went to the stopped seed leaves a doubt.
        Cli.Result refused = cli.run("upgrade");
        int status = refused.err().contains("may have taken effect") ? 3 : 1;
        refused.failed(status, "stays at format level", "don't answer", nodes[0]);
        start(cluster, next, admin, traffic);
        assertThat(
                cli.run("upgrade").failed(1, "doesn't know format level", nodes[1], nodes[2]).err())
            .doesNotContain(nodes[0]);
        assertThat(next.run(newRequest, "--timeout", 3600).failed(1).err())
            .containsAnyOf("later release", "permacode upgrade");

        // Until the level is raised there is a way back.
        stop(cluster, 0);
        start(cluster, cli, admin, traffic);
        for (int node = 0; node < nodes.length; node++) {
          stop(cluster, node);
          start(cluster, next, admin, traffic);
        }
        assertThat(cli.run("status").succeeded().out())
            .contains("3 of 3 nodes know", "permacode upgrade");
        next.run(newRequest).failed(1, "permacode upgrade");
        cli.start(newRecord).feed("a\n").await().failed(1, "permacode upgrade");

        assertThat(levelAfterUpgrade()).isEqualTo(NextRelease.LEVEL);
        next.run(newRequest).succeeded();
        cli.start(newRecord).feed("a\n").await().succeeded();

        Path identity = cluster.folder().resolve("node-1/data/identity");
        Cli.waitUntil(
            () ->
                Frame.decode(NodeIdentity.class, Files.readAllBytes(identity), "identity").level()
                    == NextRelease.LEVEL);
        stop(cluster, 1);
        cluster.start().failed(1, "identity has format version " + NextRelease.LEVEL);
        start(cluster, next, admin, traffic);
        assertThat(admin.status().formatLevel()).isEqualTo(NextRelease.LEVEL);
      }
      loadAndCheck(users(1_000, 1_000_000, 2_000_000));
      Cli.waitUntil(() -> run("verify").status() == 0);
    }
  }

  private int levelAfterUpgrade() throws Exception {
    return cli.run("upgrade", "--json").json().get("format_level").asInt();
  }

  private static void stop(TestCluster cluster, int node) throws Exception {
    long pid = cluster.pid(node);
    cluster.signal("TERM", node);
    Cli.waitUntil(() -> !TestCluster.isRunning(pid));
  }

  /** Starts the node that is down, and waits until the next may be stopped. */
  private static void start(TestCluster cluster, Cli release, Permacode admin, Traffic traffic)
      throws Exception {
    release.run("cluster", "start", "--dir", cluster.folder()).succeeded();
    Cli.waitUntil(
        () -> {
          ClusterStatus status = admin.status();
          return status.problems().isEmpty()
              && status.dictionaries().stream().allMatch(each -> each.shardsDegraded() == 0);
        });
    System.out.println(traffic.lap());
  }
}

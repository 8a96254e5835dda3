package dev.permacode.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another cluster's codes mean other strings, so a gateway never moves to one by itself. */
final class RemadeClusterTest {
  @TempDir Path folder;
  private final int port = TestCluster.ports();

  private Cli startWith(TestCluster cluster, String value) throws Exception {
    cluster.start("--nodes", 1, "--base-port", port, "--node-memory", "512m").succeeded();
    Cli cli = cluster.cli(folder);
    cli.run("create", "users", "--replicas", 1).succeeded();
    cli.start("load", "users", "-").feed(value).await().succeeded();
    return cli;
  }

  private static String call(TestGateway gateway, String call, String fields) throws Exception {
    return gateway
        .curl(call, ("{\"dictionary\": \"users\", " + fields + "}").getBytes(UTF_8))
        .out();
  }

  @Test
  void aGatewayFindsADictionaryThatIsMadeAgainAfterARestore() throws Exception {
    // A witness that lasted would stop the restored cluster, and refuse the new dictionary.
    try (TestCluster cluster = TestCluster.thatLosesItsWitness()) {
      Cli cli = cluster.cli(folder);
      cluster.stop().succeeded();
      cli.launchedBy("cp", "-a").run(cluster.folder(), "copy").succeeded();
      cluster.start().succeeded();
      cli.run("create", "users", "--replicas", 1).succeeded();
      try (TestGateway gateway = TestGateway.start(cli)) {
        assertThat(call(gateway, "load", "\"values\": [\"ann\"]")).endsWith("200");
        cluster.stop().succeeded();
        cli.launchedBy("rm", "-r").run(cluster.folder()).succeeded();
        cli.launchedBy("mv").run("copy", cluster.folder()).succeeded();
        cluster.start().succeeded();
        cli.run("create", "users", "--replicas", 1).succeeded();

        assertThat(call(gateway, "load", "\"values\": [\"bob\"]")).endsWith("200");
        assertThat(call(gateway, "decode", "\"codes\": [1]")).contains("[\"bob\"]");
      }
    }
  }

  @Test
  void aGatewayFollowsANameThatIsSwappedOrDropped() throws Exception {
    try (TestCluster cluster = new TestCluster()) {
      Cli cli = startWith(cluster, "ann");
      cli.run("create", "next", "--replicas", 1).succeeded();
      try (TestGateway gateway = TestGateway.start(cli)) {
        assertThat(call(gateway, "decode", "\"codes\": [1]")).contains("[\"ann\"]");
        cli.run("rename", "users", "old").succeeded();
        cli.run("rename", "next", "users").succeeded();
        assertThat(call(gateway, "load", "\"values\": [\"bob\"]")).endsWith("200");
        assertThat(call(gateway, "decode", "\"codes\": [1]")).contains("[\"bob\"]");

        cli.run("drop", "users", "--confirm", "users").succeeded();
        cli.run("rename", "old", "users").succeeded();
        assertThat(call(gateway, "decode", "\"codes\": [1]")).contains("[\"ann\"]");
      }
    }
  }

  @Test
  void aGatewayRefusesEveryCallUntilItIsRestarted() throws Exception {
    String code = "\"codes\": [1]";
    try (TestCluster old = new TestCluster();
        TestCluster remade = new TestCluster()) {
      Cli cli = startWith(old, "ann");
      try (TestGateway gateway = TestGateway.start(cli, "--timeout", 5)) {
        assertThat(call(gateway, "decode", code)).contains("[\"ann\"]");
        old.stop().succeeded();
        startWith(remade, "bob");

        assertThat(
                List.of(
                    call(gateway, "decode", code + ", \"version\": 1"),
                    call(gateway, "encode", "\"values\": [\"bob\"]"),
                    call(gateway, "load", "\"values\": [\"eve\"]"),
                    gateway.get("/ready").out()))
            .allSatisfy(answer -> assertThat(answer).contains("another cluster").endsWith("503"));
        assertThat(cli.run("versions", "users", "--json").json()).hasSize(1);
      }
      try (TestGateway restarted = TestGateway.start(cli)) {
        assertThat(call(restarted, "decode", code)).contains("[\"bob\"]");
      }
    }
  }
}

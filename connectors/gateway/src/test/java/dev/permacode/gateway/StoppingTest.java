package dev.permacode.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@NeedsPython
final class StoppingTest {
  @AutoClose private TestCluster cluster;
  private Cli cli;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = TestCluster.of(1);
    cli = cluster.cli(folder);
    cli.run("create", "d", "--replicas", 1).succeeded();
  }

  @Test
  void aStoppedGatewayFinishesItsCalls() throws Exception {
    TestGateway gateway = TestGateway.start(cli);
    try (Cli.Running process = gateway.process()) {
      stopInMidLoad(gateway, "the_gateway", process.process().pid());
      assertThat(process.await().err()).isEmpty();
    }
  }

  @Test
  void aStoppedGatewayFinishesItsJsonCalls() throws Exception {
    TestGateway gateway = TestGateway.start(cli);
    try (Cli.Running process = gateway.process();
        HeldCall load = HeldCall.begin(gateway, "load")) {
      gateway.awaitMetric("permacode_gateway_calls_running{port=\"http\"} 1.0");
      process.signal("TERM");
      Cli.waitUntil(() -> !gateway.get("/ready").out().endsWith("200"));
      assertThat(load.finish("{\"dictionary\": \"d\", \"values\": [\"ann\"]}"))
          .contains("\"codes\":[1]");
      assertThat(process.await().succeeded().err()).isEmpty();
    }
  }

  @Test
  void aLostClusterIsAnErrorThatSaysWhatToDo() throws Exception {
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 8)) {
      Cli.waitUntil(() -> gateway.get("/ready").out().endsWith("200"));
      assertThat(gateway.get("/readable").out()).endsWith("200");
      stopInMidLoad(gateway, "the_only_node", cluster.pid(0));
      byte[] request = "{\"dictionary\": \"d\", \"values\": []}".getBytes(UTF_8);
      assertThat(gateway.curl("encode", request).out()).endsWith("503");
      assertThat(gateway.get("/ready").out()).endsWith("503");
      assertThat(gateway.get("/readable").out()).endsWith("503");
      assertThat(gateway.get("/health").out()).endsWith("200");
    }
  }

  private static void stopInMidLoad(TestGateway gateway, String test, long pid) throws Exception {
    gateway
        .python()
        .with("VICTIM", pid)
        .run(TestGateway.script("flight_stopping_test.py"), "Stopping.test_" + test)
        .succeeded();
  }
}

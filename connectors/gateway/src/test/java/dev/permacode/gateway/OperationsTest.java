package dev.permacode.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
final class OperationsTest {
  private static final String REQUEST = "{\"dictionary\": \"busy\", \"values\": [null]}";
  private static Cli cli;

  @BeforeAll
  static void create(TestCluster cluster, @TempDir Path folder) throws Exception {
    cli = cluster.cli(folder);
    cli.run("create", "busy").succeeded();
  }

  private static String encode(TestGateway gateway) throws Exception {
    return gateway.curl("encode", REQUEST.getBytes(UTF_8)).out();
  }

  @Test
  void aBusyPortRefusesCallsButAnswersChecks() throws Exception {
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 5);
        HeldCall first = HeldCall.begin(gateway, "encode");
        HeldCall second = HeldCall.begin(gateway, "encode")) {
      gateway.awaitMetric("permacode_gateway_calls_running{port=\"http\"} 2.0");
      assertThat(encode(gateway)).contains("busy with other calls", "--calls").endsWith("503");
      assertThat(gateway.get("/health").out()).endsWith("200");

      assertThat(first.finish(REQUEST)).contains("[null]");
      assertThat(second.finish("{}")).contains("needs the field");
      assertThat(encode(gateway)).endsWith("200");
      assertThat(gateway.get("/metrics").out().lines())
          .contains(
              "permacode_gateway_calls_refused_total{port=\"http\"} 1.0",
              "permacode_gateway_calls_running{port=\"http\"} 0.0",
              "permacode_request_seconds_count{kind=\"json_encode\"} 3",
              "permacode_request_failures_total{kind=\"json_encode\"} 1.0");
    }
  }

  @Test
  @NeedsPython
  void aBusyFlightPortRefusesCalls() throws Exception {
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 5)) {
      gateway.python().run(TestGateway.script("flight_busy_test.py")).succeeded();
      gateway.awaitMetric("permacode_gateway_calls_refused_total{port=\"flight\"} 1.0");
      gateway.awaitMetric("permacode_request_seconds_count{kind=\"flight_encode\"} 3");
    }
  }

  @Test
  void anInsecureGatewayListensEverywhereAndAsksForNoCredential() throws Exception {
    try (TestGateway gateway = TestGateway.startOn("0.0.0.0", cli, "--insecure")) {
      assertThat(encode(gateway)).endsWith("200");
    }
  }
}

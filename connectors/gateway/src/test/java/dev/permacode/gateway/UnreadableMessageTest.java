package dev.permacode.gateway;

import static dev.permacode.gateway.RawFlight.batch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import io.grpc.Status;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Messages that no stock client would send, as bytes over plain gRPC. */
@ExtendWith(SharedCluster.class)
final class UnreadableMessageTest {
  private static final String LOAD = "{\"op\": \"load\", \"dictionary\": \"unreadable\"}";

  /** A header that is cut short, a body with no header, and a field that Flight doesn't have. */
  private static final List<String> BAD_BATCHES = List.of("120501", "c23e0101", "2a0101");

  private static final String PATH_THAT_IS_NOT_UTF_8 = "0a0508011a01ff";

  @Test
  void theyCommitNothingAndGiveTheirTurnBack(TestCluster cluster, @TempDir Path folder)
      throws Exception {
    Cli cli = cluster.cli(folder);
    cli.run("create", "unreadable").succeeded();
    try (TestGateway gateway = TestGateway.start(cli);
        RawFlight flight = RawFlight.connect(gateway)) {
      for (String bad : BAD_BATCHES) {
        assertRefused(flight.call(loadEndingIn(HexFormat.of().parseHex(bad))));
        assertRefused(flight.call(List.of(HexFormat.of().parseHex(PATH_THAT_IS_NOT_UTF_8))));
      }
      gateway.awaitMetric("permacode_gateway_calls_running{port=\"flight\"} 0.0");
      assertThat(cli.run("versions", "unreadable", "--json").json()).isEmpty();
      assertThat(flight.call(loadEndingIn(batch("bob"))).getCode()).isEqualTo(Status.Code.OK);
    }
  }

  private static void assertRefused(Status status) {
    assertThat(status.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(status.getDescription()).contains("not Flight data");
  }

  private static List<byte[]> loadEndingIn(byte[] lastBatch) {
    return List.of(RawFlight.command(LOAD), batch("ann"), lastBatch, RawFlight.commit());
  }
}

package dev.permacode.gateway;

import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@NeedsPython
@ExtendWith(SharedCluster.class)
final class FlightTest {
  @ParameterizedTest
  @ValueSource(strings = {"Values", "Rule", "Versions", "BrokenStreams", "ManyRows"})
  void pyarrow(String suite, TestCluster cluster, @TempDir Path folder) throws Exception {
    int idleSeconds = suite.equals("BrokenStreams") ? 8 : 600;
    try (TestGateway gateway =
        TestGateway.start(cluster.cli(folder), "--idle-limit", idleSeconds)) {
      gateway.python().run(TestGateway.script("flight_plain_test.py"), suite).succeeded();
    }
  }
}

package dev.permacode.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@NeedsPython
@ExtendWith(SharedCluster.class)
final class PageTest {

  @Test
  void theExamplesRun(TestCluster cluster, @TempDir Path folder) throws Exception {
    Cli cli = cluster.cli(folder);
    String identity = cli.run("create", "user_id", "--json").json().get("identity").stringValue();
    try (TestGateway gateway = TestGateway.start(cli)) {
      Page page =
          Page.read("docs/gateway.md")
              .replacing("http://127.0.0.1:8816", gateway.httpUrl())
              .replacing("5c1f0e6a9b2d7c43", identity);
      Page.read("docs/python.md")
          .replacing("grpc://127.0.0.1:8815", gateway.flightUrl())
          .run("python", gateway.python());
      Page curl = page.section("From curl");
      // The eras in a mark are random.
      assertThat(curl.runShell(cli).out().replaceAll(",[0-9a-f]{16}@[0-9]+", ""))
          .endsWith(curl.examples("json").getFirst());
    }
  }
}

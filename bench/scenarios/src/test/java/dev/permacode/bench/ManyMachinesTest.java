package dev.permacode.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example in docs/benchmarks.md. */
class ManyMachinesTest {
  @Test
  void sharesAreLoadedCheckedAndRead(@TempDir Path folder) throws Exception {
    // bin/bench would rebuild this module under the running tests.
    String bench =
        "%s/bin/java -XX:TieredStopAtLevel=1 -cp '%s' %s "
            .formatted(
                System.getProperty("java.home"),
                System.getProperty("java.class.path"),
                Bench.class.getName());
    try (TestCluster cluster = TestCluster.of(3)) {
      String out =
          Page.read("docs/benchmarks.md")
              .section("On many machines")
              .replacing("bench ", bench)
              .runShell(cluster.cli(folder))
              .out();
      assertThat(out).contains("every row is right in hours [0, 1, 2]; 32 reads, p50 ");
    }
  }
}

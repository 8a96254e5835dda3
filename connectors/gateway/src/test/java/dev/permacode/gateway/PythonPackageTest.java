package dev.permacode.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@NeedsPython
@ExtendWith(SharedCluster.class)
final class PythonPackageTest {
  @Test
  void theWheelPassesItsTests(TestCluster cluster, @TempDir Path folder) throws Exception {
    try (TestGateway gateway = TestGateway.start(cluster.cli(folder));
        TestGateway other = TestGateway.start(cluster.cli(folder))) {
      Cli builder = Cli.in(TestGateway.PYTHON_PACKAGE).launchedBy(gateway.python().program());
      builder.run("-m", "hatchling", "build", "-t", "wheel", "-d", folder).succeeded();
      File[] wheels = folder.toFile().listFiles((_, name) -> name.endsWith(".whl"));
      gateway
          .python()
          .with("PYTHONPATH", wheels[0])
          .with("OTHER_FLIGHT", other.flightUrl())
          .run(TestGateway.script("package_test.py"))
          .succeeded();
    }
  }

  @Test
  void anotherDictionarysCodesPassIfTheyEqualOursInEveryRow(
      TestCluster cluster, @TempDir Path folder) throws Exception {
    try (TestGateway gateway = TestGateway.start(cluster.cli(folder))) {
      String decoded = gateway.python().run(TestGateway.script("equal_codes.py")).succeeded().out();

      assertThat(decoded).isEqualTo("ann\n");
    }
  }
}

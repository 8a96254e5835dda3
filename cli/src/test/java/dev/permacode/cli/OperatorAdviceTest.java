package dev.permacode.cli;

import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What status warns of, and whether its advice can be followed. */
@ExtendWith(SharedCluster.class)
class OperatorAdviceTest {
  @TempDir Path folder;

  @Test
  void drainTakesTheAddressOfANodeThatWasLeftBehind(TestCluster shared) throws Exception {
    shared.cli(folder).run("drain", "gone:0").failed(1, "No node has the address");
  }
}

package dev.permacode.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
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

  @Test
  void statusNamesTheNodesWhoseCredentialsNeedReplacing() throws Exception {
    try (TestCluster cluster = TestCluster.of(2, "--tls")) {
      Path keys = cluster.folder().resolve("credentials");
      Cli admin = cluster.cli(folder).with("PERMACODE_CREDENTIAL", keys.resolve("admin.pem"));
      String first = cluster.address().split(",", -1)[0];
      assertThat(problems(admin)).doesNotContain("credential");

      admin
          .run("credential", "issue", "brief", "--role", "node", "--days", 5, "--dir", keys)
          .succeeded();
      admin.run("credential", "withdraw", "load", "--dir", keys).succeeded();
      Files.copy(keys.resolve("brief.pem"), keys.resolve("node.pem"), REPLACE_EXISTING);
      restart(cluster, 1);
      Cli.waitUntil(() -> problems(admin).contains("expire"));
      assertThat(problems(admin)).contains("withdrawn credentials that others have: " + first);

      restart(cluster, 0);
      assertThat(problems(admin)).doesNotContain("withdrawn");
    }
  }

  private static String problems(Cli admin) throws Exception {
    return admin.run("status", "--json").json().get("problems").toString();
  }

  private static void restart(TestCluster cluster, int node) throws Exception {
    long pid = cluster.pid(node);
    cluster.signal("TERM", node);
    Cli.waitUntil(() -> !TestCluster.isRunning(pid));
    cluster.start().succeeded();
  }
}

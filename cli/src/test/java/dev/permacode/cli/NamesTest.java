package dev.permacode.cli;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that go by names, which are in a hosts file of the test's own. */
class NamesTest {
  @TempDir Path folder;

  private final int port = TestCluster.ports();

  private void putSecondAt(String ip) throws Exception {
    Path draft =
        Files.writeString(
            folder.resolve("draft"), "127.0.0.11 first.test\n" + ip + " second.test\n");
    Files.move(draft, folder.resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
  }

  private Cli.Running node(Cli cli, String name) throws Exception {
    return cli.start(
        "node",
        "--data",
        name,
        "--listen",
        name + ".test:" + port,
        "--seeds",
        "first.test:" + port,
        "--memory",
        "256m");
  }

  private static void awaitNodesUp(Cli cli, int count) throws Exception {
    Cli.waitUntil(
        () -> cli.run("status", "--json").out().split("\"up\":true", -1).length == count + 1);
  }

  @Test
  @SuppressWarnings("try") // The nodes are only to be ended.
  void aNodeIsFoundAtItsNewAddress() throws Exception {
    // Java's default is made "for ever", so that the test need not be timed.
    String options =
        "-Djdk.net.hosts.file=" + folder.resolve("hosts") + " -Dsun.net.inetaddr.ttl=-1";
    Cli cli =
        Cli.in(folder)
            .with("PERMACODE_JAVA_OPTS", options)
            .with("PERMACODE_CLUSTER", "first.test:" + port);
    putSecondAt("127.0.0.12");
    // The first command may have to build the product.
    Cli.in(folder).run("--version").succeeded();
    try (Cli.Running first = node(cli, "first")) {
      try (Cli.Running second = node(cli, "second")) {
        cli.run("init").succeeded();
        awaitNodesUp(cli, 2);
      }
      awaitNodesUp(cli, 1);
      putSecondAt("127.0.0.13");
      try (Cli.Running second = node(cli, "second")) {
        awaitNodesUp(cli, 2);
      }
    }
  }
}

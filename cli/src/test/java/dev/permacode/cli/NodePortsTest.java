package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node with the default settings does with whoever reaches its ports. */
class NodePortsTest {
  private static final int PORT = TestCluster.ports();
  private static final int HTTP = PORT + 1;
  private static final String HEALTH =
      "GET /health HTTP/1.1\\r\\nHost: localhost\\r\\nConnection: close\\r\\n\\r\\n";

  @TempDir static Path folder;
  private static Running node;

  @BeforeAll
  static void start() throws Exception {
    node = node(Cli.in(folder), "127.0.0.1:" + PORT, "--http=127.0.0.1:" + HTTP);
    Cli.waitUntil(() -> send(HTTP, HEALTH).contains("It is running."));
  }

  private static Running node(Cli cli, String address, String option) throws Exception {
    return cli.start(
        "node",
        "--data",
        address,
        "--listen",
        address,
        "--seeds",
        address,
        "--memory",
        "256m",
        option);
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  /** Returns all that comes back, until the node hangs up. */
  private static String send(int port, String bytes, String... wrapper) throws Exception {
    List<String> shell = new ArrayList<>(List.of(wrapper));
    shell.addAll(List.of("bash", "-c"));
    return Cli.in(folder)
        .launchedBy(shell.toArray())
        .run("exec 3<>/dev/tcp/127.0.0.1/%d; printf '%s' >&3; cat -v <&3".formatted(port, bytes))
        .out();
  }

  @Test
  void anotherUserIsRefusedAtBothPorts() throws Exception {
    assumeTrue(new UnixSystem().getUid() == 0, "Only root can be another user.");
    String[] other = {"setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"};
    assertThat(send(HTTP, HEALTH, other)).contains("403", "only the user who runs it");
    assertThat(send(PORT, "", other)).contains("only the user who runs it");
  }

  @Test
  void requestsThatNeverEndDoNotHoldHealthUp() throws Exception {
    List<Socket> idle = new ArrayList<>();
    while (idle.size() < 20) {
      idle.add(new Socket(InetAddress.getLoopbackAddress(), HTTP));
      idle.getLast().getOutputStream().write('G');
    }
    assertThat(send(HTTP, HEALTH)).contains("It is running.");
    for (Socket socket : idle) {
      try (socket) {
        socket.setSoTimeout(1);
        assertThatThrownBy(socket.getInputStream()::read)
            .as("The node answered without hanging up on the others first.")
            .isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  void theFirstScrapeHasNoLibraryLeftToOpen() throws Exception {
    Path maps = Path.of("/proc/" + node.process().pid() + "/maps");
    assertThat(Files.readString(maps)).contains("libmanagement.so", "libmanagement_ext.so");
  }

  @Test
  void aNameThatStandsForLoopbackIsPointedOut() throws Exception {
    Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.1.1 db0\n");
    Cli debian = Cli.in(folder).with("PERMACODE_JAVA_OPTS", "-Djdk.net.hosts.file=" + hosts);
    try (Running named = node(debian, "db0:" + TestCluster.ports(), "--insecure")) {
      Cli.waitUntil(() -> Files.readString(named.err()).contains("127.0.1.1"));
      assertThat(Files.readString(named.err())).contains("other machines can't reach db0:");
    }
    assertThat(Files.readString(node.err())).doesNotContain("other machines");
  }
}

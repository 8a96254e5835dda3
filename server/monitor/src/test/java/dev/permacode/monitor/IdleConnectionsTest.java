package dev.permacode.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More callers than a small node's HTTP port has room for, none of which ends its request. */
class IdleConnectionsTest {
  @TempDir Path folder;
  private final int port = TestCluster.ports();
  private final int http = port + 1;

  private String health() throws Exception {
    return Cli.in(folder)
        .launchedBy("curl", "-s")
        .run("http://127.0.0.1:" + http + "/health")
        .out();
  }

  @Test
  void theyMakeWayForHealth() throws Exception {
    String address = "127.0.0.1:" + port;
    // However slow the machine, none of them times out during the test.
    Cli patient = Cli.in(folder).with("PERMACODE_JAVA_OPTS", "-Dsun.net.httpserver.maxReqTime=600");
    List<Socket> idle = new ArrayList<>();
    try (Running _ =
        patient.start(
            "node",
            "--data=data",
            "--listen=" + address,
            "--seeds=" + address,
            "--memory=256m",
            "--http=127.0.0.1:" + http)) {
      Cli.waitUntil(() -> health().contains("It is running."));
      while (idle.size() < 500) {
        idle.add(new Socket(InetAddress.getLoopbackAddress(), http));
        idle.getLast().getOutputStream().write('G');
      }
      String answer = health();

      for (Socket socket : idle) {
        socket.close();
      }
      Cli.waitUntil(() -> health().contains("It is running."));
      assertThat(answer).contains("It is running.");
    }
  }
}

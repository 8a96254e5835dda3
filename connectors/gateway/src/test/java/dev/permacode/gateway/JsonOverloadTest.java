package dev.permacode.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** HTTP callers that stay, leave, crowd or send too much, and what others then get. */
@ExtendWith(SharedCluster.class)
final class JsonOverloadTest {
  private static final int MORE_THAN_THE_CONNECTIONS = 2200;
  private static final String VALUE = "x".repeat(60_000);
  private static Cli cli;

  private final List<Socket> callers = new ArrayList<>();
  @AutoClose private TestGateway gateway;

  @BeforeAll
  static void create(TestCluster cluster, @TempDir Path folder) throws Exception {
    cli = cluster.cli(folder);
    cli.run("create", "crowded").succeeded();
  }

  @BeforeEach
  void start() throws Exception {
    gateway = TestGateway.start(cli);
    String load = "{\"dictionary\": \"crowded\", \"values\": [\"%s\"]}".formatted(VALUE);
    assertThat(gateway.curl("load", load.getBytes(UTF_8)).out()).endsWith("200");
  }

  @AfterEach
  void hangUp() throws IOException {
    for (Socket caller : callers) {
      caller.close();
    }
  }

  private Socket send(String line, String body) throws IOException {
    URI url = URI.create(gateway.httpUrl());
    Socket caller = new Socket(url.getHost(), url.getPort());
    callers.add(caller);
    caller.setSoTimeout(120_000);
    String request =
        "%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(line, body.length(), body);
    caller.getOutputStream().write(request.getBytes(UTF_8));
    return caller;
  }

  private Socket decode(int rows) throws IOException {
    return send(
        "POST /v1/decode",
        "{\"dictionary\": \"crowded\", \"codes\": %s}".formatted(nCopies(rows, 1)));
  }

  /** The head of an answer, once its one line of body has been read too. */
  private static String answer(Socket caller) throws IOException {
    Scanner answer = new Scanner(caller.getInputStream(), UTF_8);
    String head = Objects.toString(answer.findWithinHorizon("(?s).*?\r\n\r\n", 0));
    assertThat(answer.findWithinHorizon("\n", 0)).as("The end of the answer").isNotNull();
    return head;
  }

  @Test
  void keptConnectionsHoldNothingOfTheirAnswers() throws Exception {
    while (callers.size() < 60) {
      // Scanner is too slow for 4 MB, and what is left of the answer fits in the network.
      assertThat(decode(65).getInputStream().readNBytes(65 * VALUE.length()))
          .startsWith("HTTP/1.1 200".getBytes(UTF_8))
          .hasSize(65 * VALUE.length());
    }
  }

  @Test
  void callersThatResetTheirConnectionsLeaveNoneBehind() throws Exception {
    for (int count = 0; count < MORE_THAN_THE_CONNECTIONS + 800; count++) {
      try (Socket caller = decode(0)) {
        caller.setSoLinger(true, 0);
      }
      if (count % 20 == 0) {
        try (Socket patient = decode(0)) {
          assertThat(answer(patient)).contains(" 200 ");
        }
      }
    }
  }

  @Test
  void waitingCallsLeaveConnectionsForHealthChecks() throws Exception {
    try (var _ = HeldCall.begin(gateway, "decode");
        var _ = HeldCall.begin(gateway, "decode")) {
      gateway.awaitMetric("permacode_gateway_calls_running{port=\"http\"} 2.0");
      for (int count = 0; count < MORE_THAN_THE_CONNECTIONS; count++) {
        decode(0).close();
        if (count % 20 == 0) {
          try (Socket check = send("GET /health", "")) {
            assertThat(answer(check)).contains(" 200 ");
          }
        }
      }
    }
    Cli.waitUntil(() -> answer(decode(0)).contains(" 200 "));
  }

  @Test
  void aCallerThatSendsTooMuchBeforeItReadsIsToldWhy() throws Exception {
    assertThat(answer(send("POST /v1/load", " ".repeat(20 << 20))))
        .contains(" 413 ")
        .containsIgnoringCase("Permacode-Error: INVALID");
  }
}

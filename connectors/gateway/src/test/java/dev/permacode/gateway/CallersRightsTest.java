package dev.permacode.gateway;

import static dev.permacode.gateway.RawFlight.batch;
import static dev.permacode.gateway.RawFlight.command;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.authority.CredentialFolder;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Role;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Rights;
import dev.permacode.testkit.TestCluster;
import io.grpc.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A call does only what its caller's credential could do by itself, at that moment. */
final class CallersRightsTest {
  private static TestCluster cluster;
  private static TestGateway gateway;
  private static CredentialFolder credentials;
  private static Cli cli;
  private static int nodesHttpPort;

  @BeforeAll
  static void start() throws Exception {
    nodesHttpPort = TestCluster.ports();
    cluster = TestCluster.of(1, "--tls", "--http-port", nodesHttpPort);
    Path folder = cluster.folder().resolve("credentials");
    credentials = new CredentialFolder(folder);
    cli = cluster.cli(folder).with("PERMACODE_CREDENTIAL", credentials.file("admin"));
    gateway = TestGateway.start(cli, "--credential", credentials.file("node"));
    cli.run("create", Rights.DICTIONARY, "--replicas", 1).succeeded();
  }

  @AfterAll
  static void stop() throws Exception {
    try (var _ = cluster) {
      gateway.close();
    }
  }

  private static RawFlight flightAs(String name) throws Exception {
    return RawFlight.connect(gateway, Credential.read(credentials.file(name)));
  }

  @Test
  void aFlightLoadEndsWithItsCredential() throws Exception {
    cli.run("create", "expiring", "--replicas", 1).succeeded();
    byte[] load = command("{\"op\": \"load\", \"dictionary\": \"expiring\"}");
    try (RawFlight flight = flightAs("load")) {
      assertThat(flight.call(List.of(load, batch("ann"), RawFlight.commit())).isOk()).isTrue();
    }
    Instant expiry =
        credentials.issue("brief", Role.LOAD, List.of(), Duration.ofSeconds(4)).expires();
    try (RawFlight flight = flightAs("brief")) {
      RawFlight.Call call = flight.begin(List.of(load, batch("bob")));
      Cli.waitUntil(() -> Instant.now().isAfter(expiry));
      // On a slow machine it is the handshake that comes too late.
      assertThat(call.send(List.of(batch("eve"), RawFlight.commit())).end().read().getCode())
          .isIn(Status.Code.PERMISSION_DENIED, Status.Code.UNAVAILABLE);
    }
    assertThat(cli.run("versions", "expiring", "--json").json()).hasSize(1);
  }

  @Test
  void aCredentialThatExpiresAfterTheCommitIsNoDenial() throws Exception {
    cli.run("create", "outlived", "--replicas", 1).succeeded();
    byte[] load = command("{\"op\": \"load\", \"dictionary\": \"outlived\"}");
    Instant expiry =
        credentials.issue("short", Role.LOAD, List.of(), Duration.ofSeconds(10)).expires();
    try (RawFlight flight = flightAs("short")) {
      RawFlight.Call call = flight.begin(List.of(load, batch("bob")));
      Cli.waitUntil(() -> !cli.run("status", "--json").json().get("loads").isEmpty());
      // The commit is asked for in time, and answered too late.
      cluster.signal("STOP", 0);
      try {
        call.send(List.of(RawFlight.commit())).end();
        Cli.waitUntil(() -> Instant.now().isAfter(expiry));
      } finally {
        cluster.signal("CONT", 0);
      }
      assertThat(call.read().getCode()).isIn(Status.Code.UNKNOWN, Status.Code.UNAVAILABLE);
    }
    assertThat(cli.run("versions", "outlived", "--json").json()).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("dev.permacode.testkit.Rights#holders")
  void eachRoleAndLimitHoldsOnEveryPort(Rights.Holder holder) throws Exception {
    String name = UUID.randomUUID().toString();
    credentials.issue(name, holder.role(), holder.limits(), List.of(), Duration.ofDays(1));
    String dictionary = "\"dictionary\": \"" + Rights.DICTIONARY + "\"";
    try (RawFlight flight = flightAs(name)) {
      for (String op : List.of("load", "get_or_assign", "encode", "decode")) {
        boolean may = holder.allowedAt(Rights.Port.GATEWAY).contains(op);
        String body =
            "{%s, \"%s\": [null]}".formatted(dictionary, op.equals("decode") ? "codes" : "values");
        assertThat(gateway.curl(op, body.getBytes(UTF_8), curlAs(name)).out())
            .as(op)
            .endsWith(may ? "200" : "403");
        byte[] call = command("{\"op\": \"%s\", %s}".formatted(op, dictionary));
        Status.Code code = flight.call(List.of(call, batch("ann"), RawFlight.commit())).getCode();
        assertThat(code != Status.Code.PERMISSION_DENIED).as("%s: %s", op, code).isEqualTo(may);
      }
    }
    for (String path : holder.allowedAt(Rights.Port.MONITOR)) {
      cli.launchedBy("curl", "--silent", "--fail")
          .run(curlAs(name), "https://localhost:" + nodesHttpPort + path)
          .succeeded();
    }
  }

  @Test
  void aLoadBearsItsCallersNameAndSurveysOnlyWithItsRight() throws Exception {
    cli.run("create", "plain", "--replicas", 1, "--as", "bytes").succeeded();
    credentials.issue("job", Role.LOAD, new Limits(List.of(), true), List.of(), Duration.ofDays(1));
    try (RawFlight flight = flightAs("job")) {
      for (String op : List.of("load", "get_or_assign")) {
        String body = "{\"dictionary\": \"plain\", \"values\": [\"%d\"]".formatted(op.length());
        assertThat(gateway.curl(op, (body + "}").getBytes(UTF_8), curlAs("job")).out())
            .endsWith("200");
        assertThat(
                gateway
                    .curl(op, (body + ", \"as\": \"integer\"}").getBytes(UTF_8), curlAs("job"))
                    .out())
            .contains("--no-decode");
        byte[] call = command("{\"op\": \"%s\", \"dictionary\": \"plain\"}".formatted(op));
        assertThat(flight.call(List.of(call, batch(op), RawFlight.commit())).isOk()).isTrue();
      }
    }

    assertThat(cli.run("versions", "plain", "--json").json().findValuesAsString("credential"))
        .containsExactly("job", "job", "job", "job");
  }

  @Test
  void anEncodeSurveysOnlyWithItsCallersRightAndEverySurveyBearsItsName() throws Exception {
    cli.run("create", "surveyed", "--replicas", 1, "--as", "bytes").succeeded();
    credentials.issue(
        "guest", Role.READ, new Limits(List.of(), true), List.of(), Duration.ofDays(1));
    Files.write(
        cli.folder().resolve("ids.txt"),
        IntStream.range(0, 10_000).mapToObj(Integer::toString).toList());
    cli.run("load", "surveyed", "ids.txt").succeeded();
    String fields = "\"dictionary\": \"surveyed\", \"as\": \"integer\"";
    byte[] body = ("{" + fields + ", \"values\": [\"7\"]}").getBytes(UTF_8);

    assertThat(gateway.curl("encode", body, curlAs("guest")).out())
        .contains("--no-decode")
        .endsWith("403");
    try (RawFlight flight = flightAs("guest")) {
      byte[] encode = command("{\"op\": \"encode\", " + fields + "}");
      assertThat(flight.call(List.of(encode, batch("7"))).getCode())
          .isEqualTo(Status.Code.PERMISSION_DENIED);
    }

    assertThat(gateway.curl("encode", body, curlAs("read")).out()).endsWith("200");
    assertThat(gateway.curl("load", body, curlAs("load")).out()).endsWith("200");
    Callable<List<String>> decodes =
        () ->
            Files.readAllLines(cluster.folder().resolve("node-0.log")).stream()
                .filter(line -> line.matches(".*action=decode.*dictionary=surveyed.*"))
                .map(line -> line.replaceAll(".*(credential=.*) dictionary.*", "$1"))
                .distinct()
                .toList();
    Cli.waitUntil(() -> decodes.call().size() > 1 || decodes.call().contains("credential=node"));
    assertThat(decodes.call())
        .containsExactlyInAnyOrder("credential=read via=node", "credential=load via=node");
  }

  @Test
  void aGatewaySaysWhenItsOwnCredentialHasExpired() throws Exception {
    credentials.issue("fading", Role.NODE, List.of(), Duration.ofSeconds(15));
    try (var process =
        TestGateway.start(cli, "--credential", credentials.file("fading")).process()) {
      Cli.waitUntil(() -> Files.readString(process.err()).contains("'fading' expired at"));
    }
  }

  @Test
  void aReadersSurveyStaysInTheGateway() throws Exception {
    cli.run("create", "bytes", "--replicas", 1, "--as", "bytes").succeeded();
    List<String> surveys = nodesCounts("survey");
    assertThat(json("load", "load", "\"values\": [\"7\"]")).endsWith("200");
    String asInteger = "\"values\": [\"7\"], \"as\": \"integer\"";
    assertThat(json("read", "encode", asInteger)).contains("\"codes\":[1]");
    List<String> decodes = nodesCounts("decode");
    assertThat(decodes).hasSize(1);

    try (RawFlight flight = flightAs("read")) {
      byte[] encode =
          command("{\"op\": \"encode\", \"dictionary\": \"bytes\", \"as\": \"integer\"}");
      assertThat(flight.call(List.of(encode, batch("7"))).isOk()).isTrue();
    }
    assertThat(nodesCounts("decode")).as("Nothing is read twice").isEqualTo(decodes);

    assertThat(json("load", "load", "\"values\": [\"008\"]")).endsWith("200");
    assertThat(json("read", "encode", asInteger)).endsWith("400");
    assertThat(nodesCounts("survey")).isEqualTo(surveys);
  }

  private static List<Object> curlAs(String name) {
    return List.of("--cacert", credentials.file(name), "--cert", credentials.file(name));
  }

  private static String json(String caller, String op, String fields) throws Exception {
    String body = "{\"dictionary\": \"bytes\", " + fields + "}";
    return gateway.curl(op, body.getBytes(UTF_8), curlAs(caller)).out();
  }

  private static List<String> nodesCounts(String kind) throws Exception {
    return cli.launchedBy("curl", "--silent", "--fail")
        .run(curlAs("read"), "https://localhost:" + nodesHttpPort + "/metrics")
        .succeeded()
        .out()
        .lines()
        .filter(line -> line.startsWith("permacode_request_seconds_count{kind=\"" + kind + "\""))
        .toList();
  }
}

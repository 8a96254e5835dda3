package dev.permacode.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The gateway holds a node's credential, and must lend none of its power to its callers. */
final class TlsTest {
  private static TestCluster cluster;
  private static TestGateway gateway;
  private static Path credentials;
  private static Path foreign;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    cluster = TestCluster.of(1, "--tls");
    credentials = cluster.folder().resolve("credentials");
    Cli cli = cluster.cli(credentials).with("PERMACODE_CREDENTIAL", pem("admin"));
    cli.run("credential", "init", "--dir", folder.resolve("other")).succeeded();
    foreign = folder.resolve("other/admin.pem");
    cli.run("credential", "issue", "leaked", "--role", "load", "--dir", credentials).succeeded();
    cli.run(
            "credential",
            "issue",
            "limited",
            "--role=load",
            "--dictionary=other",
            "--dir",
            credentials)
        .succeeded();
    Files.copy(pem("leaked"), pem("stolen"));
    cli.run("credential", "withdraw", "leaked", "--dir", credentials).succeeded();
    gateway = TestGateway.start(cli, "--credential", pem("node"));
  }

  @AfterAll
  static void stop() throws Exception {
    try (var _ = cluster) {
      gateway.close();
    }
  }

  private static Path pem(String role) {
    return credentials.resolve(role + ".pem");
  }

  private static void create(String dictionary) throws Exception {
    gateway.cli().run("create", dictionary, "--replicas", 1).succeeded();
  }

  @Test
  @NeedsPython
  void pyarrow() throws Exception {
    create("flight");
    gateway
        .python()
        .with("CREDENTIALS", credentials)
        .with("FOREIGN_CREDENTIAL", foreign)
        .run(TestGateway.script("flight_tls_test.py"))
        .succeeded();
  }

  @Test
  void curl() throws Exception {
    create("json");
    byte[] ann = "{\"dictionary\": \"json\", \"values\": [\"ann\"]}".getBytes(UTF_8);
    List<Object> trust = List.of("--cacert", pem("read"));
    assertThat(gateway.curl("load", ann, trust).out())
        .contains("needs a credential")
        .endsWith("403");
    assertThat(gateway.curl("load", ann, trust, "--cert", foreign).status()).isNotZero();
    assertThat(gateway.curl("load", ann, trust, "--cert", pem("read")).out()).endsWith("403");
    assertThat(gateway.curl("load", ann, trust, "--cert", pem("stolen")).out()).endsWith("403");
    assertThat(gateway.curl("load", ann, trust, "--cert", pem("load")).out())
        .contains("\"version\":1,")
        .endsWith("200");
    assertThat(gateway.curl("encode", ann, trust, "--cert", pem("read")).out())
        .contains("\"codes\":[1]");
  }

  @Test
  @NeedsPython
  void theExamplesRun() throws Exception {
    create("user_id");
    Page page = Page.read("docs/gateway.md");
    Page tls =
        page.section("With TLS")
            .replacing("localhost:8815", onLocalhost(gateway.flightUrl()))
            .replacing("localhost:8816", onLocalhost(gateway.httpUrl()));
    Page.read("docs/python.md")
        .replacing(
            "gateway = permacode.connect(\"grpc://127.0.0.1:8815\")",
            tls.examples("python").getFirst())
        .run("python", gateway.python());
    assertThat(tls.runShell(gateway.cli()).out()).containsAnyOf("[\"ann\"]", "[\"bob\"]");
  }

  private static String onLocalhost(String url) {
    return "localhost" + url.substring(url.lastIndexOf(':'));
  }

  @Test
  void aPortThatOthersCouldReachNeedsACredential() throws Exception {
    int port = TestCluster.ports();
    for (List<String> hosts :
        List.of(List.of("0.0.0.0:", "127.0.0.1:"), List.of("127.0.0.1:", "0.0.0.0:"))) {
      gateway
          .cli()
          .run("gateway", "--flight", hosts.get(0) + port, "--http", hosts.get(1) + (port + 1))
          .failed(1, "--credential", "--insecure");
    }
    gateway.cli().run("gateway", "--credential", pem("admin")).failed(1, "role 'node'");
  }
}

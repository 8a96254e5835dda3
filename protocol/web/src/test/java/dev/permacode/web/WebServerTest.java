package dev.permacode.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.authority.Authority;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.Pem;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.core.security.Role;
import java.io.IOException;
import java.net.Socket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebServerTest {
  private static final String HOST = "Host: localhost:1234";
  private static final String JSON = "Content-Type: application/json; charset=utf-8";
  private static final SocketFactory PLAIN = SocketFactory.getDefault();

  private final Authority authority = Authority.create();
  private final AtomicInteger loads = new AtomicInteger();
  private final List<Route> routes =
      List.of(
          HealthRoutes.health(),
          HealthRoutes.ready(() -> "a secret"),
          Route.get("/d/a", Role.READ, _ -> WebResponse.text(200, "é")),
          Route.get(
              "/missing",
              Role.READ,
              _ -> {
                throw new PermacodeException(PermacodeException.Kind.NOT_FOUND, "No such thing.");
              }),
          Route.get("/bug", Role.READ, _ -> WebResponse.text(Integer.parseInt("a secret"), "")),
          Route.post(
              "/load",
              Role.LOAD,
              4,
              request -> {
                loads.incrementAndGet();
                return WebResponse.json(request.body());
              }));

  private WebServer start(PortSecurity security) {
    return WebServer.start(new Address("127.0.0.1", 0), List.of("codes.example"), security, routes);
  }

  /** The whole answer, or nothing if the connection failed. */
  private static String ask(
      SocketFactory sockets, WebServer server, String line, String body, String... headers) {
    try (Socket socket = sockets.createSocket("127.0.0.1", server.address().port())) {
      socket.setSoTimeout(60_000);
      String request =
          "%s HTTP/1.1\r\n%s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(line, String.join("\r\n", headers), body.length(), body);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException refused) {
      return "";
    }
  }

  private static SocketFactory as(Credential credential) {
    return credential.sslContext().getSocketFactory();
  }

  private static Credential with(Credential credential, String more) {
    return Credential.fromBytes((new String(credential.toBytes(), UTF_8) + more).getBytes(UTF_8));
  }

  @Test
  void hundredsOfCallersKeepTheirConnections() throws IOException {
    List<Socket> callers = new ArrayList<>();
    try (WebServer server = start(PortSecurity.LOOPBACK_ONLY)) {
      while (callers.size() < 300) {
        callers.add(PLAIN.createSocket("127.0.0.1", server.address().port()));
      }
      for (int round = 0; round < 2; round++) {
        for (Socket caller : callers) {
          caller
              .getOutputStream()
              .write(("GET /d/a HTTP/1.1\r\n" + HOST + "\r\n\r\n").getBytes(UTF_8));
          Scanner answer = new Scanner(caller.getInputStream(), UTF_8);
          assertThat(answer.findWithinHorizon("(?s)200 OK.*?é", 0)).isNotNull();
        }
      }
    } finally {
      for (Socket caller : callers) {
        caller.close();
      }
    }
  }

  @Test
  void answersRoutesAndExplainsMistakes() {
    try (WebServer server = start(PortSecurity.LOOPBACK_ONLY)) {
      assertThat(ask(PLAIN, server, "GET /d/a?q=1", "", HOST))
          .contains(" 200 ", "frame-ancestors 'none'", "nosniff")
          .endsWith("é\n");
      assertThat(ask(PLAIN, server, "HEAD /d/a", "", HOST)).contains(" 200 ").endsWith("\r\n\r\n");
      assertThat(ask(PLAIN, server, "POST /load", "[12]", HOST, JSON)).endsWith("[12]");
      assertThat(ask(PLAIN, server, "POST /load", "[123]", HOST, JSON)).contains(" 413 ");
      assertThat(ask(PLAIN, server, "GET /load", "", HOST)).contains(" 405 ", "Allow: POST");
      assertThat(ask(PLAIN, server, "GET /d/a/b", "", HOST))
          .contains(" 404 ", "/d/a, /health, /load");
      assertThat(ask(PLAIN, server, "POST /load?version=1", "[]", HOST, JSON)).contains(" 400 ");
      assertThat(ask(PLAIN, server, "GET /missing", "", HOST))
          .contains(" 404 ", "NOT_FOUND", "No such thing.");
      assertThat(ask(PLAIN, server, "GET /bug", "", HOST))
          .contains(" 500 ")
          .doesNotContain("secret");
      assertThat(loads).hasValue(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Host: other.example:1234\r\nOrigin: http://other.example:1234",
        "Host: 127.0.0.1.other.example",
        "Host: localhost.other.example",
        "Host: codes.example.other.example",
        "Host: codes-example",
        "Accept: */*",
        HOST + "\r\nOrigin: http://other.example",
        HOST + "\r\nOrigin: http://localhost:1235",
        HOST + "\r\nOrigin: null",
        HOST + "\r\nSec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: script",
        HOST + "\r\nSec-Fetch-Site: same-site\r\nSec-Fetch-Dest: iframe"
      })
  void aPageOnAnotherSiteCanNeitherReadNorLoad(String headers) {
    try (WebServer server = start(PortSecurity.LOOPBACK_ONLY)) {
      assertThat(ask(PLAIN, server, "GET /d/a", "", headers)).contains(" 403 ");
      assertThat(ask(PLAIN, server, "POST /load", "1", headers, JSON)).contains(" 403 ");
      assertThat(loads).hasValue(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Accept: */*", "Host: backends"})
  void aBalancerIsToldTheStatusAloneWhateverNameItSends(String headers) {
    try (WebServer server = start(PortSecurity.LOOPBACK_ONLY)) {
      assertThat(ask(PLAIN, server, "GET /health", "", headers)).contains(" 200 ");
      assertThat(ask(PLAIN, server, "GET /ready", "", headers))
          .contains(" 503 ")
          .doesNotContain("secret");
      assertThat(ask(PLAIN, server, "GET /ready", "", HOST)).contains(" 503 ", "a secret");
      assertThat(ask(PLAIN, server, "GET /nothing", "", headers)).contains(" 403 ", "--http-name");
    }
  }

  @Test
  void aNameThatWasGivenIsServed() {
    try (WebServer server = start(PortSecurity.LOOPBACK_ONLY)) {
      assertThat(ask(PLAIN, server, "POST /load", "1", "Host: Codes.Example:80", JSON))
          .contains(" 200 ");
    }
  }

  @Test
  void ownPagesAndLinksWorkButFormsDoNot() {
    try (WebServer server = start(PortSecurity.LOOPBACK_ONLY)) {
      String link = HOST + "\r\nSec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: document";
      String own = HOST + "\r\nOrigin: http://localhost:1234\r\nSec-Fetch-Site: same-origin";
      assertThat(ask(PLAIN, server, "GET /d/a", "", link)).contains(" 200 ");
      assertThat(ask(PLAIN, server, "POST /load", "1", link, JSON)).contains(" 403 ");
      assertThat(ask(PLAIN, server, "POST /load", "1", HOST, "Content-Type: text/plain"))
          .contains(" 415 ");
      assertThat(ask(PLAIN, server, "POST /load", "1", own, JSON)).contains(" 200 ");
      assertThat(loads).hasValue(1);
    }
  }

  @Test
  void refusesToListenOffLoopbackWithoutTls() {
    assertThatThrownBy(
            () ->
                WebServer.start(
                    new Address("0.0.0.0", 0), List.of(), PortSecurity.LOOPBACK_ONLY, routes))
        .hasMessageContainingAll("--credential", "--insecure");
  }

  @Test
  void withTlsEachRouteNeedsItsRole() throws Exception {
    Credential leaked = authority.issue(Role.ADMIN);
    Credential node =
        with(
            authority.issue(Role.NODE),
            authority.withdrawals(List.of(leaked.certificate().getSerialNumber())));
    SocketFactory reader = as(authority.issue(Role.READ));
    SocketFactory loader = as(authority.issue(Role.LOAD));
    SSLContext nameless = SSLContext.getInstance("TLS");
    nameless.init(null, new TrustManager[] {node.trustManager()}, null);
    Credential stranger =
        with(
            Authority.create().issue(Role.ADMIN),
            Pem.CERTIFICATE.write(node.authorities().get(0).getEncoded()));
    Credential expired =
        authority.issue("old", Role.ADMIN, List.of(), Instant.now().minusSeconds(60));
    try (WebServer server = start(PortSecurity.tls(node))) {
      assertThat(ask(reader, server, "GET /d/a", "", HOST)).contains(" 200 ");
      assertThat(ask(reader, server, "POST /load", "1", HOST, JSON)).contains(" 403 ", "'load'");
      assertThat(ask(as(leaked), server, "GET /d/a", "", HOST)).contains(" 403 ", "withdrawn");
      assertThat(ask(loader, server, "POST /load", "1", HOST, JSON, "Origin: https://b.example"))
          .contains(" 403 ");
      SocketFactory probe = nameless.getSocketFactory();
      assertThat(ask(probe, server, "GET /health", "", HOST))
          .contains(" 200 ")
          .doesNotContain("running");
      assertThat(ask(probe, server, "GET /ready", "", HOST))
          .contains(" 503 ")
          .doesNotContain("secret");
      for (String request : List.of("POST /load", "POST /ready", "GET /d/a", "GET /none")) {
        assertThat(ask(probe, server, request, "1", HOST, JSON))
            .contains(" 403 ")
            .doesNotContain("/health");
      }
      for (SocketFactory refused : List.of(PLAIN, as(stranger), as(expired))) {
        assertThat(ask(refused, server, "POST /load", "1", HOST, JSON)).doesNotContain("HTTP");
      }
      assertThat(loads).hasValue(0);
      assertThat(ask(loader, server, "POST /load", "1", HOST, JSON)).contains(" 200 ");
    }
  }
}

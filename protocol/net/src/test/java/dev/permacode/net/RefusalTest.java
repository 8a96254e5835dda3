package dev.permacode.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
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
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Who is let in, and what the others are told. */
@Timeout(120)
class RefusalTest {
  private static final byte[] HELLO = {1, 2, 3};

  private final Authority authority = Authority.create();
  private final Credential node = authority.issue(Role.NODE);
  private final List<NettyTransport> transports = new ArrayList<>();
  private final List<Role> served = new CopyOnWriteArrayList<>();

  @AfterEach
  void close() {
    transports.forEach(NettyTransport::close);
  }

  private NettyTransport as(Credential credential) {
    NettyTransport transport = new NettyTransport(1, credential);
    transports.add(transport);
    return transport;
  }

  private Address listen(String host, PortSecurity security) {
    Service echo =
        Service.whole(
            (caller, request) -> {
              served.add(caller.role());
              return CompletableFuture.completedFuture(request);
            });
    return as(null).listen(new Address(host, 0), security, echo, 1 << 20).address();
  }

  private Address listen(Credential credential) {
    return listen("127.0.0.1", PortSecurity.tls(credential));
  }

  private static Credential with(Credential credential, byte[] more) {
    String pem = new String(credential.toBytes(), US_ASCII) + new String(more, US_ASCII);
    return Credential.fromBytes(pem.getBytes(US_ASCII));
  }

  private byte[] withdrawal(Credential leaked) {
    return authority
        .withdrawals(List.of(leaked.certificate().getSerialNumber()))
        .getBytes(US_ASCII);
  }

  private Credential expiringIn(int seconds, Role role) {
    return authority.issue("brief", role, List.of(), Instant.now().plusSeconds(seconds));
  }

  private static void assertDenied(CompletableFuture<byte[]> call, String words) {
    assertThatThrownBy(call::get)
        .cause()
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(
            PermacodeException.class,
            failure -> assertThat(failure.kind()).isEqualTo(PermacodeException.Kind.DENIED));
  }

  @Test
  void theServiceLearnsEachCallersRole() throws Exception {
    Address at = listen(node);
    for (Role role : Role.values()) {
      assertThat(as(authority.issue(role)).call(at, HELLO).get()).isEqualTo(HELLO);
    }
    assertThat(served).containsExactly(Role.values());
  }

  @Test
  void callersWithoutAGoodCredentialAreToldWhy() throws Exception {
    Credential leaked = authority.issue(Role.NODE);
    Credential stranger = Authority.create().issue(Role.NODE);
    Address at = listen(with(node, withdrawal(leaked)));
    for (byte[] request : List.of(HELLO, new byte[8 << 20])) {
      assertDenied(as(null).call(at, request), "needs a credential");
      assertDenied(as(stranger).call(at, request), "not a node of the cluster that issued");
      assertDenied(as(leaked).call(at, request), "has been withdrawn");
      assertDenied(as(expiringIn(-5, Role.READ)).call(at, request), "expired at");
    }
    String trusted = Pem.CERTIFICATE.write(node.authorities().get(0).getEncoded());
    assertDenied(as(with(stranger, trusted.getBytes(US_ASCII))).call(at, HELLO), "does not accept");
    assertThat(served).isEmpty();
  }

  @Test
  void tlsWithoutACertificateOrWithAnExpiredOneGetsNothing() throws Exception {
    Address at = listen(node);
    SSLContext nameless = SSLContext.getInstance("TLS");
    nameless.init(null, new TrustManager[] {node.trustManager()}, null);
    for (SSLContext context : List.of(nameless, expiringIn(-5, Role.NODE).sslContext())) {
      try (Socket socket = context.getSocketFactory().createSocket(at.host(), at.port())) {
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void anHttpRequestIsNotServed() throws IOException {
    Address at = listen(node);
    try (Socket socket = new Socket(at.host(), at.port())) {
      socket.getOutputStream().write("POST / HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
      assertThat(socket.getInputStream().readAllBytes()).startsWith(MessageFrame.PREAMBLE);
    }
    assertThat(served).isEmpty();
  }

  @Test
  void aCallerWithACredentialTalksOnlyToNodes() {
    Address plain = listen("127.0.0.1", PortSecurity.LOOPBACK_ONLY);
    assertDenied(as(node).call(plain, HELLO), "does not use TLS");
    Credential leaked = authority.issue(Role.NODE);
    assertDenied(as(with(node, withdrawal(leaked))).call(listen(leaked), HELLO), "withdrawn");
    assertThat(served).isEmpty();
  }

  @Test
  void aClientsCredentialCannotServe() throws Exception {
    Credential admin = authority.issue(Role.ADMIN);
    assertThatThrownBy(() -> PortSecurity.tls(admin)).hasMessageContaining("role 'node'");
    try (ServerSocket impostor =
        admin
            .sslContext()
            .getServerSocketFactory()
            .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<byte[]> call =
          as(authority.issue(Role.READ))
              .call(new Address("127.0.0.1", impostor.getLocalPort()), HELLO);
      try (Socket socket = impostor.accept()) {
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(IOException.class);
      }
      assertDenied(call, "not a node");
    }
  }

  @Test
  void anOpenConnectionEndsWhenItsCredentialExpires() throws Exception {
    Credential brief = expiringIn(8, Role.READ);
    Address briefNode = listen(expiringIn(8, Role.NODE));
    NettyTransport connected = as(node);
    assertThat(connected.call(briefNode, HELLO).get()).isEqualTo(HELLO);
    Address holding =
        as(null)
            .listen(
                new Address("127.0.0.1", 0),
                PortSecurity.tls(node),
                (caller, request) -> new CompletableFuture<>(),
                1 << 20)
            .address();
    assertDenied(as(brief).call(holding, HELLO), "expired at");
    assertThat(Instant.now()).isAfter(brief.identity().expires());
    Thread.sleep(2_000);
    assertDenied(as(node).call(briefNode, HELLO), "Its own credential is out of date");
    assertDenied(connected.call(briefNode, HELLO), "credential");
  }

  @Test
  void retriesAfterARefusalDoNotDialAgainAtOnce() throws Exception {
    try (ServerSocket plain = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Address at = new Address("127.0.0.1", plain.getLocalPort());
      NettyTransport caller = as(node);
      CompletableFuture<byte[]> first = caller.call(at, HELLO);
      try (Socket socket = plain.accept()) {
        Instant before = Instant.now();
        socket.getOutputStream().write(MessageFrame.PREAMBLE);
        assertDenied(first, "does not use TLS");
        // A call that dials stays open, since nobody answers.
        for (var retry = caller.call(at, HELLO); retry.isDone(); retry = caller.call(at, HELLO)) {
          assertDenied(retry, "does not use TLS");
          Thread.sleep(20);
        }
        assertThat(Duration.between(before, Instant.now())).isGreaterThan(Duration.ofSeconds(1));
      }
    }
  }

  @Test
  void offLoopbackAPortNeedsTlsOrConsent() {
    assertThatThrownBy(() -> listen("0.0.0.0", PortSecurity.LOOPBACK_ONLY))
        .hasMessageContainingAll("--credential", "--insecure");
    Address anywhere = new Address("0.0.0.0", 7000);
    assertThat(PortSecurity.INSECURE.resolve(anywhere).getPort()).isEqualTo(7000);
    assertThat(PortSecurity.tls(node).resolve(anywhere).getPort()).isEqualTo(7000);
  }
}

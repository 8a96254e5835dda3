package dev.permacode.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OwnUserAndRootTest {
  private static final InetSocketAddress ANY = new InetSocketAddress(1);

  @Test
  void onlyTheOwnUserAndRootAreLetIn() {
    assertThat(
            LongStream.of(0, 1000, 1001, 65_534)
                .filter(u -> new OwnUserAndRoot((_, _) -> OptionalLong.of(u), 1000).own(ANY, ANY)))
        .containsExactly(0L, 1000L);
    assertThat(new OwnUserAndRoot((_, _) -> OptionalLong.empty(), 1000).own(ANY, ANY)).isFalse();
  }

  @Test
  void aSocketThatIsBoundToTheDeviceHasItsOwnerToo() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      server.setSoTimeout(120_000);
      String url = "http://127.0.0.1:" + server.getLocalPort();
      Process curl = new ProcessBuilder("curl", "--noproxy", "*", "--interface", "lo", url).start();
      try (Socket accepted = server.accept()) {
        InetSocketAddress port = (InetSocketAddress) accepted.getLocalSocketAddress();
        InetSocketAddress caller = (InetSocketAddress) accepted.getRemoteSocketAddress();
        assertThat(OwnUserAndRoot.onThisMachine().own(port, caller)).isTrue();
      } finally {
        curl.destroy();
      }
    }
  }

  /** The kernel says that a closed socket is root's, so anyone could send and then hang up. */
  @Test
  void aSocketHasItsOwnerUntilItIsClosed() throws IOException {
    OwnUserAndRoot users = OwnUserAndRoot.onThisMachine();
    InetAddress loopback = InetAddress.getByName("127.0.0.2");
    try (ServerSocket server = new ServerSocket(0, 1, loopback)) {
      Socket client = new Socket(loopback, server.getLocalPort());
      try (Socket accepted = server.accept()) {
        InetSocketAddress port = (InetSocketAddress) accepted.getLocalSocketAddress();
        InetSocketAddress caller = (InetSocketAddress) accepted.getRemoteSocketAddress();
        assertThat(users.own(port, caller)).isTrue();
        assertThat(new SocketTable().of(port, caller)).hasValue(new UnixSystem().getUid());
        assertThat(users.own(caller, new InetSocketAddress(loopback, 1))).isFalse();
        assertThat(users.own(new InetSocketAddress(loopback, 1), port))
            .as("a listener is no caller")
            .isFalse();

        client.close();

        assertThat(users.own(port, caller)).isFalse();
        assertThat(new SocketTable().of(port, caller)).isEmpty();
      }
    }
  }
}

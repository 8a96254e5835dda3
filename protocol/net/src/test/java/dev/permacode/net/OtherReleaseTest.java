package dev.permacode.net;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class OtherReleaseTest {
  @ParameterizedTest
  @CsvSource({"-1, TOO_OLD, Stop every node", "1, TOO_NEW, later release"})
  void aPeerWithAnotherPreambleIsTooOldOrTooNew(
      int difference, PermacodeException.Kind kind, String phrase) throws IOException {
    byte[] preamble = MessageFrame.PREAMBLE.clone();
    preamble[preamble.length - 1] += (byte) difference;
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        NettyTransport transport = new NettyTransport(1, null)) {
      Address at = new Address(server.getInetAddress().getHostAddress(), server.getLocalPort());
      CompletableFuture<byte[]> call = transport.call(at, new byte[1]);
      try (Socket peer = server.accept()) {
        peer.getOutputStream().write(preamble);
        assertThatThrownBy(call::get)
            .cause()
            .hasMessageContainingAll(at.toString(), phrase)
            .extracting("kind")
            .isEqualTo(kind);
      }
    }
  }
}

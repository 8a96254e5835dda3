package dev.permacode.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.security.PortSecurity;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whatever is not a sound request gets its connection closed, and never reaches the handler. */
class GarbageTest {
  private final NettyTransport transport = new NettyTransport(1);
  private final AtomicInteger handled = new AtomicInteger();
  private final Address at =
      transport
          .listen(
              new Address("127.0.0.1", 0),
              PortSecurity.LOOPBACK_ONLY,
              Service.whole(
                  (caller, request) -> {
                    handled.incrementAndGet();
                    return CompletableFuture.completedFuture(request);
                  }),
              1 << 20)
          .address();

  @AfterEach
  void theServerStillAnswers() throws Exception {
    try (transport) {
      assertThat(handled).hasValue(0);
      assertThat(transport.call(at, new byte[1 << 20]).get()).hasSize(1 << 20);
    }
  }

  @Test
  void anHttpRequest() throws IOException {
    assertClosedAfter("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
  }

  @Test
  void oversizedFrames() throws IOException {
    for (int length : new int[] {Transport.MAX_MESSAGE_BYTES + 1, Integer.MAX_VALUE, -1}) {
      assertClosedAfter(
          stream(
              new MessageFrame.Header(MessageFrame.Kind.REQUEST, 1, length, 0),
              MessageFrame.EMPTY));
    }
    assertClosedAfter(
        stream(
            new MessageFrame.Header(MessageFrame.Kind.PULSE, 1, 1 << 20, 0), MessageFrame.EMPTY));
  }

  @Test
  void anyFlippedBit() throws IOException {
    Random random = new Random(3);
    for (int round = 0; round < 1_000; round++) {
      byte[] body = new byte[round % 50 == 0 ? 300_000 : random.nextInt(40)];
      random.nextBytes(body);
      byte[] bytes = stream(MessageFrame.of(MessageFrame.Kind.REQUEST, round, body).header(), body);
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
      assertClosedAfter(bytes);
    }
  }

  @Test
  void noiseAfterASoundPreamble() throws IOException {
    Random random = new Random(4);
    for (int round = 0; round < 300; round++) {
      byte[] bytes = new byte[40 + random.nextInt(2_000)];
      random.nextBytes(bytes);
      assertClosedAfter(ByteBuffer.wrap(bytes).put(MessageFrame.PREAMBLE).array());
    }
  }

  private static byte[] stream(MessageFrame.Header header, byte[] body) {
    ByteBuffer out =
        ByteBuffer.allocate(MessageFrame.PREAMBLE.length + MessageFrame.Header.BYTES + body.length);
    return out.put(MessageFrame.PREAMBLE).put(header.toBytes()).put(body).array();
  }

  private void assertClosedAfter(byte[] bytes) throws IOException {
    try (Socket socket = new Socket(at.host(), at.port())) {
      // Below the server's limit for silence, so only a refusal ends the read in time.
      socket.setSoTimeout(20_000);
      try {
        socket.getOutputStream().write(bytes);
        assertThat(socket.getInputStream().readAllBytes()).startsWith(MessageFrame.PREAMBLE);
      } catch (SocketException reset) {
        assertThat(reset).hasMessageMatching("(?i).*(reset|broken pipe).*");
      }
    }
  }
}

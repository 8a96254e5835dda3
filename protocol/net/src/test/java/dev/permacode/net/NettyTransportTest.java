package dev.permacode.net;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.authority.Authority;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.core.security.Role;
import dev.permacode.testkit.Ports;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@ParameterizedClass(name = "TLS: {0}")
@ValueSource(booleans = {false, true})
class NettyTransportTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final byte[] HELLO = {1, 2, 3};
  private static final int MIB = 1 << 20;

  private final NettyTransport server = new NettyTransport(2);
  private final NettyTransport client;
  private final PortSecurity security;

  NettyTransportTest(boolean tls) {
    Authority authority = Authority.create();
    client = new NettyTransport(2, tls ? authority.issue(Role.READ) : null);
    security = tls ? PortSecurity.tls(authority.issue(Role.NODE)) : PortSecurity.LOOPBACK_ONLY;
  }

  private NettyServer listen(Address at, Transport.Handler handler) {
    return listen(at, handler, 256 * MIB);
  }

  private NettyServer listen(Address at, Transport.Handler handler, long budgetBytes) {
    return server.listen(
        at, security, Service.whole((caller, request) -> handler.handle(request)), budgetBytes);
  }

  @AfterEach
  void close() {
    client.close();
    server.close();
  }

  @Test
  void callsOfEverySizeGetTheirOwnReplies() throws Exception {
    Address at = listen(ANY_PORT, CompletableFuture::completedFuture, 4 * MIB).address();
    Random random = new Random(1);
    List<byte[]> requests = new ArrayList<>(List.of(new byte[0]));
    while (requests.size() < 400) {
      requests.add(bytes(random, random.nextInt(1 << random.nextInt(23))));
    }
    List<CompletableFuture<byte[]>> replies =
        requests.stream().map(request -> client.call(at, request)).toList();
    for (int index = 0; index < requests.size(); index++) {
      assertThat(ByteBuffer.wrap(replies.get(index).get()))
          .isEqualTo(ByteBuffer.wrap(requests.get(index)));
    }
  }

  @Test
  void aConnectionThatIsOpenedEarlyServesLaterCalls() throws Exception {
    NettyServer gone = listen(ANY_PORT, CompletableFuture::completedFuture);
    Address at = listen(ANY_PORT, CompletableFuture::completedFuture).address();
    gone.close();

    client.prepare(gone.address());
    assertThat(client.prepare(at)).isTrue();

    assertThat(client.call(at, HELLO).get()).isEqualTo(HELLO);
    assertThat(client.prepare(at)).isFalse();
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      client.prepare(new Address("127.0.0.1", port.getLocalPort()));
      try (Socket caller = port.accept()) {
        assertThat(caller.getInputStream().read()).isNotNegative();
      }
    }
  }

  @Test
  void aRequestInPartsArrivesWhole() throws Exception {
    Address at = listen(ANY_PORT, CompletableFuture::completedFuture).address();
    Random random = new Random(3);
    for (int round = 0; round < 200; round++) {
      // Some end just where the writer's chunk does.
      int length = round < 50 ? (256 << 10) - round : random.nextInt(1 << random.nextInt(21));
      byte[] whole = bytes(random, length);
      int cut = random.nextBoolean() ? length : random.nextInt(length + 1);
      List<byte[]> parts =
          List.of(
              new byte[0],
              Arrays.copyOf(whole, cut),
              Arrays.copyOfRange(whole, cut, length),
              new byte[0]);
      assertThat(ByteBuffer.wrap(client.call(at, parts).get())).isEqualTo(ByteBuffer.wrap(whole));
    }
  }

  @Test
  void aReplyInPartsArrivesWhole() throws Exception {
    Random random = new Random(4);
    // The last is parked until it is claimed.
    for (int length : new int[] {0, 100, 3 * MIB}) {
      byte[] whole = bytes(random, length);
      int cut = random.nextInt(length + 1);
      List<byte[]> parts =
          List.of(Arrays.copyOf(whole, cut), Arrays.copyOfRange(whole, cut, length), new byte[0]);
      Service service = (caller, request) -> completedFuture(parts);
      Address at = server.listen(ANY_PORT, security, service, 256 * MIB).address();
      assertThat(ByteBuffer.wrap(client.call(at, HELLO).get())).isEqualTo(ByteBuffer.wrap(whole));
    }
  }

  @Test
  void aSmallRequestGetsALargeReplyByHostName() throws Exception {
    byte[] large = bytes(new Random(2), 5 * MIB);
    int port = listen(ANY_PORT, request -> completedFuture(large)).address().port();
    assertThat(client.call(new Address("localhost", port), HELLO).get()).isEqualTo(large);
  }

  @Test
  void largeRequestsWaitForTheBudgetWhileSmallOnesPass() throws Exception {
    BlockingQueue<CompletableFuture<byte[]>> held = new LinkedBlockingQueue<>();
    Transport.Handler holdsLarge =
        request -> {
          CompletableFuture<byte[]> reply = new CompletableFuture<>();
          if (request.length < MIB) {
            reply.complete(request);
          } else {
            held.add(reply);
          }
          return reply;
        };
    Address at = listen(ANY_PORT, holdsLarge, 2 * MIB).address();
    List<CompletableFuture<byte[]>> replies = new ArrayList<>();
    while (replies.size() < 20) {
      replies.add(client.call(at, new byte[MIB]));
    }
    List<CompletableFuture<byte[]>> first = List.of(held.take(), held.take());
    assertThat(client.call(at, HELLO).get()).isEqualTo(HELLO);
    // Longer than a silent peer is given: waiting for memory is not being dead.
    assertThat(held.poll(8, SECONDS)).isNull();
    first.forEach(reply -> reply.complete(HELLO));
    for (int rest = 0; rest < 18; rest++) {
      held.take().complete(HELLO);
    }
    for (CompletableFuture<byte[]> reply : replies) {
      assertThat(reply.get()).isEqualTo(HELLO);
    }
  }

  @Test
  void aFloodOfLookupsIsRefusedAndHeartbeatsStillPass() throws Exception {
    Transport.Handler holdsLookups =
        request -> request.length > 100 ? new CompletableFuture<>() : completedFuture(request);
    Address at = listen(ANY_PORT, holdsLookups, MIB).address();
    CompletableFuture<byte[]> last = completedFuture(HELLO);
    for (int sent = 0; sent < 40; sent++) {
      last = client.call(at, new byte[40_000]);
    }
    assertUnavailable(last, "too many open requests");
    assertThat(client.call(at, HELLO).get()).isEqualTo(HELLO);
  }

  @Test
  void cancelledCallsThatHaveNotLeftAreNeverSent() throws Exception {
    CompletableFuture<byte[]> gate = new CompletableFuture<>();
    BlockingQueue<Integer> arrived = new LinkedBlockingQueue<>();
    Transport.Handler gated =
        request -> {
          arrived.add(request.length);
          return gate;
        };
    Address at = listen(ANY_PORT, gated, MIB).address();
    byte[] request = new byte[16 * MIB];
    List<CompletableFuture<byte[]>> replies = new ArrayList<>();
    while (replies.size() < 60) {
      replies.add(client.call(at, request));
    }
    arrived.take();
    replies.forEach(reply -> reply.cancel(false));
    TimeUnit.MILLISECONDS.sleep(500);
    gate.complete(HELLO);
    assertThat(client.call(at, request).get()).isEqualTo(HELLO);
    assertThat(arrived).hasSizeLessThan(12);
  }

  @Test
  void aFailedHandlerFailsOnlyItsCall() throws Exception {
    Transport.Handler picky =
        request -> {
          if (request.length == 0) {
            throw new IllegalStateException("a user's value");
          }
          return completedFuture(request);
        };
    Address at = listen(ANY_PORT, picky).address();
    assertUnavailable(client.call(at, new byte[0]), "failed with java.lang.IllegalStateException.");
    assertThat(client.call(at, HELLO).get()).isEqualTo(HELLO);
  }

  @Test
  void aRestartedServerTakesItsPortBackAndIsRedialled() throws Exception {
    // Not one of the kernel's choosing, which any connection may take between two restarts.
    Address at = new Address("127.0.0.1", Ports.reserve());
    NettyServer first = listen(at, request -> new CompletableFuture<>());
    assertThatThrownBy(() -> listen(at, CompletableFuture::completedFuture))
        .hasMessageContaining("Cannot listen on " + at)
        .hasMessageContaining("in use");
    CompletableFuture<byte[]> open = client.call(at, HELLO);
    first.close();
    assertUnavailable(open, "Cannot reach " + at);
    assertUnavailable(client.call(at, HELLO), "refused");
    for (int restarts = 0; restarts < 20; restarts++) {
      listen(at, CompletableFuture::completedFuture).close();
    }
    listen(at, CompletableFuture::completedFuture);
    assertThat(client.call(at, HELLO).get()).isEqualTo(HELLO);
  }

  @Test
  void aSilentPeerIsDropped() throws Exception {
    try (ServerSocket mute = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      Address at = new Address(mute.getInetAddress().getHostAddress(), mute.getLocalPort());
      assertUnavailable(client.call(at, HELLO), "silent");
    }
  }

  @Test
  void closingFailsOpenAndLaterCalls() throws Exception {
    Address at = listen(ANY_PORT, request -> new CompletableFuture<>()).address();
    CompletableFuture<byte[]> open = client.call(at, HELLO);
    client.close();
    assertUnavailable(open, "Cannot reach");
    assertUnavailable(client.call(at, HELLO), "closing");
  }

  private static void assertUnavailable(CompletableFuture<byte[]> call, String words) {
    assertThatThrownBy(call::get)
        .cause()
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(
            PermacodeException.class,
            failure -> assertThat(failure.kind()).isEqualTo(PermacodeException.Kind.UNAVAILABLE));
  }

  private static byte[] bytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}

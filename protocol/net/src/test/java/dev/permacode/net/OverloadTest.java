package dev.permacode.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Caller;
import dev.permacode.core.security.PortSecurity;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Callers that ask for more than a server has room for. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OverloadTest {
  private static final int MIB = 1 << 20;
  private static final byte[] LARGE_REPLY = new byte[MIB];
  private static final byte[] RESERVES = {1};
  private static final byte[] ASKS_FOR_ROOM = {2};
  private static final byte[] HELLO = {3};

  private final NettyTransport transport = new NettyTransport(2);
  private final AtomicInteger made = new AtomicInteger();
  private final BlockingQueue<Caller> dropped = new LinkedBlockingQueue<>();

  /** It has 8 MiB for reserved replies, and 24 MiB for others. */
  private final Address at = listen(PortSecurity.LOOPBACK_ONLY);

  private Address listen(PortSecurity security) {
    return transport
        .listen(new Address("127.0.0.1", 0), security, Service.whole(this::serve), 4 * MIB)
        .address();
  }

  private CompletableFuture<byte[]> serve(Caller caller, byte[] request) {
    if (request[0] == RESERVES[0]) {
      return caller
          .reserveAnswer(MIB)
          .handle(
              (room, failure) -> {
                if (failure != null) {
                  dropped.add(caller);
                  return HELLO;
                }
                return make();
              });
    }
    return completedFuture(
        request[0] == ASKS_FOR_ROOM[0] && caller.hasRoomForAnswer() ? make() : HELLO);
  }

  private byte[] make() {
    made.incrementAndGet();
    return LARGE_REPLY;
  }

  @AfterEach
  void close() {
    transport.close();
  }

  @Test
  void repliesThatNobodyFetchesAreBoundedAndLeaveRoomForOthers() throws Exception {
    try (Socket stalled = connect()) {
      sendAndAwaitArrival(stalled, RESERVES, 100);
      assertThat(made).hasValue(4);

      List<CompletableFuture<byte[]>> others =
          Stream.generate(() -> transport.call(at, RESERVES)).limit(100).toList();
      for (CompletableFuture<byte[]> other : others) {
        assertThat(other.get()).hasSize(MIB);
      }
    }
  }

  @Test
  void theWaitingRequestsOfACallerThatHasGoneAreDropped() throws Exception {
    try (Socket killed = connect()) {
      sendAndAwaitArrival(killed, RESERVES, 100);
    }
    for (int request = made.get(); request < 100; request++) {
      assertThat(dropped.take().isGone()).isTrue();
    }
    assertThat(made).hasValue(4);
  }

  @Test
  void aWaitingCallThatIsCancelledIsKnownToBeUnwanted() throws Exception {
    BlockingQueue<Caller> callers = new LinkedBlockingQueue<>();
    Service holds =
        Service.whole(
            (caller, request) -> {
              callers.add(caller);
              return request[0] == RESERVES[0]
                  ? caller.reserveAnswer(MIB).thenCompose(room -> new CompletableFuture<>())
                  : completedFuture(HELLO);
            });
    Address holder =
        transport
            .listen(new Address("127.0.0.1", 0), PortSecurity.LOOPBACK_ONLY, holds, MIB)
            .address();
    CompletableFuture<byte[]> call = transport.call(holder, RESERVES);
    Caller caller = callers.take();
    assertThat(caller.isGone()).isFalse();
    call.cancel(false);
    transport.call(holder, HELLO).get();
    assertThat(caller.isGone()).isTrue();
  }

  @Test
  void requestsThatWaitForRoomDoNotKeepOthersOut() throws Exception {
    byte[] request = new byte[100_000];
    request[0] = RESERVES[0];
    try (Socket stalled = connect()) {
      sendAndAwaitArrival(stalled, request, 100);
      assertThat(transport.call(at, new byte[100_000]).get()).isEqualTo(HELLO);
    }
  }

  @Test
  void repliesThatWereNotReservedAreCountedToo() throws Exception {
    try (Socket stalled = connect()) {
      sendAndAwaitArrival(stalled, ASKS_FOR_ROOM, 100);
      assertThat(made).hasValue(12);
      for (int call = 0; call < 30; call++) {
        assertThat(transport.call(at, ASKS_FOR_ROOM).get()).hasSize(MIB);
      }
    }
  }

  @Test
  void stalledCallersThatTakeAllTheRoomGiveWay() throws Exception {
    List<Socket> stalled = new ArrayList<>();
    while (stalled.size() < 8) {
      stalled.add(connect());
      sendAndAwaitArrival(stalled.get(stalled.size() - 1), RESERVES, 1);
    }
    assertThat(transport.call(at, RESERVES).get()).hasSize(MIB);
    for (Socket socket : stalled) {
      socket.close();
    }
  }

  @Test
  void aRequestOverTheLimitIsRefusedAtItsHeader() throws Exception {
    try (Socket socket = connect()) {
      socket
          .getOutputStream()
          .write(new MessageFrame.Header(MessageFrame.Kind.REQUEST, 1, 64 * MIB, 0).toBytes());
      assertThat(new String(await(socket, MessageFrame.Kind.FAILURE), UTF_8))
          .contains("over its limit of " + 16 * MIB);
    }
    assertThatThrownBy(transport.call(at, new byte[16 * MIB + 1])::get)
        .hasMessageContaining("over its limit");
    assertThat(transport.call(at, new byte[16 * MIB]).get()).isEqualTo(HELLO);
  }

  /** It sends a byte for each of the server's pulses, so the server's own clock tells the time. */
  @Test
  void aRequestThatTricklesInGivesUpTheMemoryThatOthersWaitFor() throws Exception {
    try (Socket slow = connect()) {
      slow.getOutputStream()
          .write(new MessageFrame.Header(MessageFrame.Kind.REQUEST, 1, 4 * MIB, 0).toBytes());
      await(slow, MessageFrame.Kind.PULSE);
      CompletableFuture<byte[]> other = transport.call(at, new byte[MIB]);
      int seconds = 0;
      try {
        while (seconds < 20
            && slow.getInputStream().readNBytes(MessageFrame.Header.BYTES).length > 0) {
          slow.getOutputStream().write(0);
          seconds++;
        }
      } catch (SocketException reset) {
        assertThat(reset).hasMessageMatching("(?i).*(reset|broken pipe).*");
      }
      assertThat(seconds).isLessThan(20);
      assertThat(other.get()).isEqualTo(HELLO);
    }
  }

  @Test
  void anotherUserOfTheMachineIsRefused() {
    Address guarded = listen(PortSecurity.loopbackFor((port, caller) -> false));
    assertThatThrownBy(transport.call(guarded, RESERVES)::get)
        .cause()
        .hasMessageContaining("only the user who runs it")
        .isInstanceOfSatisfying(
            PermacodeException.class,
            refusal -> assertThat(refusal.kind()).isEqualTo(PermacodeException.Kind.DENIED));
    assertThat(made).hasValue(0);
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket(at.host(), at.port());
    socket.getOutputStream().write(MessageFrame.PREAMBLE);
    socket.getInputStream().readNBytes(MessageFrame.PREAMBLE.length);
    return socket;
  }

  /** Frames are read in order, so the answer to a last question shows that all have been. */
  private static void sendAndAwaitArrival(Socket socket, byte[] request, int times)
      throws IOException {
    for (int callId = 1; callId <= times; callId++) {
      socket
          .getOutputStream()
          .write(MessageFrame.of(MessageFrame.Kind.REQUEST, callId, request).header().toBytes());
      socket.getOutputStream().write(request);
    }
    socket
        .getOutputStream()
        .write(MessageFrame.of(MessageFrame.Kind.NAME, 0, MessageFrame.EMPTY).header().toBytes());
    await(socket, MessageFrame.Kind.NAME);
  }

  private static byte[] await(Socket socket, MessageFrame.Kind kind) throws IOException {
    while (true) {
      MessageFrame.Header header =
          MessageFrame.Header.parse(socket.getInputStream().readNBytes(MessageFrame.Header.BYTES));
      byte[] body = socket.getInputStream().readNBytes(header.length());
      if (header.kind() == kind) {
        return body;
      }
    }
  }
}

package dev.permacode.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Nodes on one port of several loopback addresses, and a name service that the test keeps. */
@Timeout(60)
@Execution(ExecutionMode.CONCURRENT)
class NamesTest {
  private static final String FIRST = "127.0.0.11";
  private static final String SECOND = "127.0.0.12";
  private static final String THIRD = "127.0.0.13";

  private final Map<String, List<String>> hosts = new ConcurrentHashMap<>();
  private final AtomicInteger lookups = new AtomicInteger();
  private final NettyTransport servers = new NettyTransport(1);
  private final NettyTransport client = new NettyTransport(1, null, this::resolve);
  private final ServerSocket claim = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.10"));
  private final int port = claim.getLocalPort();

  NamesTest() throws IOException {}

  private InetAddress[] resolve(String host) throws UnknownHostException {
    lookups.incrementAndGet();
    List<String> known = hosts.get(host);
    if (known == null) {
      throw new UnknownHostException(host);
    }
    InetAddress[] all = new InetAddress[known.size()];
    for (int i = 0; i < all.length; i++) {
      all[i] = InetAddress.getByName(known.get(i));
    }
    return all;
  }

  @AfterEach
  void close() throws IOException {
    claim.close();
    client.close();
    servers.close();
  }

  private void listen(String ip) {
    listen(ip, request -> completedFuture(ip.getBytes(UTF_8)));
  }

  private void listen(String ip, Transport.Handler handler) {
    servers.listen(new Address(ip, port), handler);
  }

  private CompletableFuture<byte[]> call(String host) {
    return client.call(new Address(host, port), new byte[1]);
  }

  private String whoIs(String host) {
    return new String(call(host).join(), UTF_8);
  }

  private void awaitAnswerOf(String ip, String host) throws InterruptedException {
    while (!whoIs(host).equals(ip)) {
      Thread.sleep(50);
    }
  }

  @Test
  void oneCallTriesEveryAddress() {
    hosts.put("db", List.of(FIRST, SECOND, THIRD));
    listen(THIRD);
    assertThat(whoIs("db")).isEqualTo(THIRD);
  }

  @Test
  void aNameWithoutAnAddressFailsUntilItHasOne() {
    listen(FIRST);
    assertThatThrownBy(() -> whoIs("db")).hasMessageContaining("the host is unknown");
    hosts.put("db", List.of(FIRST));
    assertThat(whoIs("db")).isEqualTo(FIRST);
  }

  @Test
  void anAddressThatAcceptsAndNeverAnswersLosesItsTurn() throws IOException {
    hosts.put("db", List.of(FIRST, SECOND));
    listen(SECOND);
    try (ServerSocket frozen = new ServerSocket(port, 8, InetAddress.getByName(FIRST))) {
      assertThat(frozen.isBound()).isTrue();
      assertThatThrownBy(() -> whoIs("db"))
          .isInstanceOf(CompletionException.class)
          .hasMessageContaining("silent");
      assertThat(whoIs("db")).isEqualTo(SECOND);
    }
  }

  @Test
  void aSilentAddressIsGivenUpOnceItsNameHasMoved() throws IOException {
    hosts.put("db", List.of(FIRST));
    listen(SECOND);
    try (ServerSocket former = new ServerSocket(port, 8, InetAddress.getByName(FIRST))) {
      CompletableFuture<byte[]> stuck = call("db");
      try (Socket silent = former.accept()) {
        assertThat(silent.isConnected()).isTrue();
        hosts.put("db", List.of(SECOND));
        assertThatThrownBy(stuck::join).hasMessageContaining("has moved");
      }
      assertThat(whoIs("db")).isEqualTo(SECOND);
    }
  }

  @Test
  void aConnectionToAnotherNodeIsDialledAfreshAndFinishesItsCalls() throws InterruptedException {
    CompletableFuture<byte[]> held = new CompletableFuture<>();
    AtomicInteger calls = new AtomicInteger();
    listen(FIRST, request -> calls.getAndIncrement() == 0 ? held : completedFuture(request));
    listen(SECOND);
    hosts.put("db", List.of(FIRST));
    CompletableFuture<byte[]> open = call("db");
    assertThat(whoIs("db")).isNotEqualTo(SECOND);

    hosts.put("db", List.of(SECOND));
    awaitAnswerOf(SECOND, "db");
    held.complete(new byte[] {7});
    assertThat(open.join()).containsExactly(7);
  }

  @Test
  void anotherNodeAtOneOfTheAddressesLosesItsTurn() throws InterruptedException {
    hosts.put("db", List.of(FIRST, SECOND));
    listen(FIRST);
    listen(SECOND);
    assertThat(whoIs("db")).isEqualTo(FIRST);
    awaitAnswerOf(SECOND, "db");
  }

  @Test
  void aLargeReplyIsFetchedFromTheNodeThatHasIt() {
    byte[] large = new byte[2 * MessageFrame.MAX_SMALL_BYTES];
    Arrays.fill(large, (byte) 1);
    hosts.put("db", List.of(FIRST, SECOND));
    listen(FIRST, request -> completedFuture(large));
    listen(SECOND);
    assertThat(call("db").join()).isEqualTo(large);
  }

  @Test
  void theNodeOfThatNameIsNotLookedUpOnceItHasAnswered() throws IOException, InterruptedException {
    hosts.put("localhost", List.of(InetAddress.getByName("localhost").getHostAddress()));
    listen("localhost");
    assertThat(whoIs("localhost")).isEqualTo("localhost");
    // A lookup may be under way, if the first answer was slow.
    int atMost = lookups.get() + 1;
    for (int i = 0; i < 35; i++) {
      assertThat(whoIs("localhost")).isEqualTo("localhost");
      Thread.sleep(100);
    }
    assertThat(lookups).hasValueLessThanOrEqualTo(atMost);
  }
}

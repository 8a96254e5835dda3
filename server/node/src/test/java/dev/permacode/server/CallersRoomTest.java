package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.Bytes;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.security.Caller;
import dev.permacode.core.security.Role;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.wire.Codec;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node makes no answer that can't leave it. */
class CallersRoomTest implements Caller {
  private final CompletableFuture<Integer> reserved = new CompletableFuture<>();
  private final CompletableFuture<Boolean> room = new CompletableFuture<>();
  private volatile boolean gone;

  @TempDir Path folder;
  private LocalNodes nodes;

  @BeforeEach
  void start() {
    nodes = new LocalNodes(folder, 1);
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Override
  public Role role() {
    return Role.NODE;
  }

  @Override
  public boolean isGone() {
    return gone;
  }

  @Override
  public boolean hasRoomForAnswer() {
    return room.isDone();
  }

  @Override
  public CompletableFuture<?> reserveAnswer(int bytes) {
    reserved.complete(bytes);
    return room;
  }

  private CompletableFuture<Reply> send(Request<?> request) {
    byte[] message = new Envelope(Envelope.ANY_CLUSTER, Envelope.ANY_NODE, 0, request).encode();
    return nodes
        .node(0)
        .handle(this, message)
        .thenApply(reply -> Codec.decode(Reply.class, Bytes.joined(reply)));
  }

  private CompletableFuture<String> ask(Request<?> request) {
    return send(request)
        .thenApply(
            reply -> reply instanceof Reply.Failure failure ? failure.message() : "answered");
  }

  /**
   * The larger is the most that a request may hold. At 7 bytes a code, another thread decodes it.
   */
  @ParameterizedTest
  @ValueSource(ints = {1000, PackedBlock.MAX_COUNT})
  void aDecodeWaitsForRoomAndIsDroppedIfItsCallerGoes(int codes) {
    CompletableFuture<String> outcome =
        ask(
            new NodeRequest.Decode(
                1,
                new Head(1, 1, 1),
                new int[1],
                new int[] {codes},
                PackedCodes.pack(LongStream.rangeClosed(1, codes).map(i -> i << 40).toArray())));
    assertThat(CompletableFuture.anyOf(reserved, outcome).join())
        .isEqualTo(PackedBlock.TARGET_BYTES);
    gone = true;
    room.complete(true);
    assertThat(outcome.join()).contains("has gone");
  }

  @Test
  void aDecodeThatWaitsIsNotTakenForLost() {
    CompletableFuture<String> outcome =
        ask(
            new NodeRequest.Decode(
                1, new Head(1, 1, 1), new int[1], new int[] {1}, PackedCodes.pack(new long[1])));
    assertThat(send(new NodeRequest.Probe()).join())
        .isInstanceOfSatisfying(
            Reply.Vitals.class, vitals -> assertThat(vitals.oldestNanos()).isPositive());
    assertThat(outcome).isNotDone();
  }

  @Test
  void withoutRoomOnlyProbesAndNodesAreAnswered() {
    assertThat(ask(new CatalogRequest.Status(true)).join()).contains("more answers than");
    assertThat(ask(new NodeRequest.Probe()).join()).isEqualTo("answered");
    assertThat(ask(new NodeRequest.Identify()).join()).isEqualTo("answered");
    room.complete(true);
    assertThat(ask(new CatalogRequest.Status(true)).join()).isEqualTo("answered");
  }
}

package dev.permacode.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All of a client's dictionaries are of one cluster. */
class OneClusterTest {
  private static final Address NODE = new Address("node", 1);

  private record Asked(long cluster, CompletableFuture<byte[]> reply) {
    void answerAs(long answering) {
      DictionarySpec spec = new DictionarySpec(answering, "users", 1, 1, 1, 64, 1);
      Layout layout = new Layout(spec, 1, new int[] {0}, List.of());
      List<Member> members = List.of(new Member(0, NODE, "", false));
      reply.complete(
          Codec.encode(
              Reply.class,
              new Topology(answering, 1, members, List.of(layout), FormatLevel.newest())));
    }
  }

  private final BlockingQueue<Asked> asked = new LinkedBlockingQueue<>();

  private CompletableFuture<byte[]> hold(Address unused, byte[] request) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    asked.add(new Asked(Envelope.decode(request).cluster(), reply));
    return reply;
  }

  private static CompletableFuture<Dictionary> open(Permacode client) {
    return CompletableFuture.supplyAsync(
        () -> client.dictionary("users"), task -> new Thread(task).start());
  }

  private void answerPinned() throws InterruptedException {
    Asked pinned = asked.take();
    assertThat(pinned.cluster()).isEqualTo(1);
    pinned.answerAs(1);
  }

  @Test
  void aCallThatBeganBeforeTheFirstAnswerCannotSwitchClusters(@TempDir Path folder)
      throws InterruptedException {
    Permacode client =
        Permacode.over(
            new SystemScheduler(),
            this::hold,
            new LocalDisk(folder),
            List.of(NODE),
            ClientOptions.defaults());
    CompletableFuture<Dictionary> late = open(client);
    Asked held = asked.take();
    CompletableFuture<Dictionary> first = open(client);
    asked.take().answerAs(1);
    answerPinned();
    first.join();

    held.answerAs(2);
    assertThatThrownBy(late::join).hasMessageContainingAll("Another cluster", "restart");

    CompletableFuture<Dictionary> next = open(client);
    answerPinned();
    answerPinned();
    assertThat(next.join().identity()).isEqualTo(first.join().identity());
  }
}

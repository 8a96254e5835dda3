package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.Codec;
import dev.permacode.server.witness.WitnessInMemory;
import dev.permacode.testkit.InlineScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader that is behind must not spend its time on callers that have gone. */
class StaleRequestTest extends InlineScheduler {
  @TempDir Path folder;
  private final List<Runnable> waiting = new ArrayList<>();

  private Reply joinAfterWaiting(Duration wait) {
    Address address = SoloNode.ADDRESS;
    CatalogRequest.Join join = new CatalogRequest.Join(Envelope.ANY_NODE, address, "");
    byte[] identified =
        Codec.encode(
            Reply.class,
            new Reply.Identified(Envelope.ANY_CLUSTER, join, List.of(), Optional.empty()));
    try (Node node =
        new Node(
            NodeOptions.defaults(address, List.of(address)),
            this,
            (_, _) -> CompletableFuture.completedFuture(identified),
            new LocalDisk(folder),
            new WitnessInMemory().open(),
            machine -> new SoloConsensus(address, machine))) {

      CompletableFuture<byte[]> reply =
          node.handle(new Envelope(Envelope.ANY_CLUSTER, Envelope.ANY_NODE, 0, join).encode());
      nanos += wait.toNanos();
      waiting.getLast().run();
      return Codec.decode(Reply.class, reply.resultNow());
    }
  }

  /** It gets as far as the wait for the witness, whose keeper this scheduler never runs. */
  @Test
  void aJoinThatWaitedAMomentIsServed() {
    assertThat(joinAfterWaiting(Duration.ofSeconds(1))).asString().contains("wait for the witness");
  }

  @Test
  void aJoinThatWaitedLongIsRefused() {
    assertThat(joinAfterWaiting(Duration.ofSeconds(3)))
        .isInstanceOfSatisfying(
            Reply.Failure.class,
            failure -> {
              assertThat(failure.kind()).isEqualTo(Kind.UNAVAILABLE);
              assertThat(failure.message()).contains("more requests than");
            });
  }

  @Override
  public void execute(Runnable task) {
    waiting.add(task);
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    return future.isDone();
  }
}

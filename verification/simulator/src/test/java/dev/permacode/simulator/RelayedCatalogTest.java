package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Edition;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.RelayedCatalog;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** When a caller goes round its relay, on the simulator's clock. */
class RelayedCatalogTest implements Transport {
  private static final Address VOTER = new Address("voter", 1);
  private static final Topology TOPOLOGY =
      new Topology(
          1,
          1,
          List.of(new Member(0, new Address("relay", 1), "", false)),
          List.of(),
          FormatLevel.newest());
  private static final Reply FROM_VOTER = new Edition(1, 0);
  private static final Reply FROM_RELAY = new Edition(2, 0);
  private static final Duration NEVER = Duration.ofHours(1);

  private final World world = new World(1, null);
  private final SimProcess caller = new SimProcess(world, "caller");
  private Duration probeTakes = Duration.ZERO;
  private Duration forwardTakes = Duration.ZERO;

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    return switch (Envelope.decode(request).request()) {
      case NodeRequest.Probe _ -> after(probeTakes, new Reply.Vitals(0, 0));
      case NodeRequest.Forward<?> _ -> after(forwardTakes, FROM_RELAY);
      default -> after(Duration.ZERO, FROM_VOTER);
    };
  }

  private CompletableFuture<byte[]> after(Duration delay, Reply reply) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    caller.after(delay, () -> answer.complete(Codec.encode(Reply.class, reply)));
    return answer;
  }

  private Reply answerWithin(Duration limit) {
    RelayedCatalog catalog =
        new RelayedCatalog(caller, this, new CatalogClient(caller, this, List.of(VOTER)));
    CompletableFuture<Edition> answer =
        caller.fork(
            () -> catalog.call(TOPOLOGY, OptionalInt.of(0), new CatalogRequest.Revision(1), NEVER));
    assertThat(world.runUntil(answer::isDone, limit)).isTrue();
    return answer.join();
  }

  @Test
  void aRelayThatIsLateButAliveIsWaitedFor() {
    forwardTakes = Duration.ofMillis(1500);
    assertThat(answerWithin(NEVER)).isEqualTo(FROM_RELAY);
  }

  @Test
  void aFrozenRelayIsSoonPassedOver() {
    forwardTakes = NEVER;
    probeTakes = NEVER;
    assertThat(answerWithin(Duration.ofSeconds(1))).isEqualTo(FROM_VOTER);
  }

  @Test
  void aRelayThatCannotReachTheCatalogIsPassedOverInTheEnd() {
    forwardTakes = NEVER;
    assertThat(answerWithin(Duration.ofSeconds(3))).isEqualTo(FROM_VOTER);
  }
}

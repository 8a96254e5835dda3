package dev.permacode.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.testkit.InlineScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 never answers a lookup, which the other two do in 10 ms. How long is it waited for? */
class PatienceTest extends InlineScheduler implements Transport {
  private static final DictionarySpec SPEC = new DictionarySpec(1, "users", 1, 1, 3, 64, 1);
  private static final Reply.Vitals BUSY = new Reply.Vitals(true, 1000);

  @TempDir Path folder;

  /** A node that is not in here is silent. */
  private final Map<Integer, Reply.Vitals> vitals = new HashMap<>(Map.of(1, BUSY, 2, BUSY));

  private double secondsWaited() {
    List<Member> members =
        IntStream.range(0, 3)
            .mapToObj(id -> new Member(id, new Address("node", 1 + id), "", false))
            .toList();
    Layout layout = new Layout(SPEC, 1, new int[] {0, 1, 2}, List.of());
    CatalogClient catalog = new CatalogClient(this, this, List.of(members.get(0).address()));
    ShardMap shardMap =
        new ShardMap(
            new ClientContext(
                this,
                this,
                new LocalDisk(folder),
                Optional.empty(),
                List.of(),
                catalog,
                ClientOptions.defaults(),
                Tree.FAN_OUT),
            new Topology(1, 1, members, List.of(layout), FormatLevel.newest()));
    Patience patience = new Patience(shardMap, Strikes.pauseAllowed(3));
    Call<?> call = shardMap.call(0, new NodeRequest.Encode(1, SPEC.emptyHead(), List.of()));
    patience.latencies.started(0, call);
    sleep(Duration.ofMillis(10));
    patience.latencies.ended(1, call, true);
    patience.latencies.ended(2, call, true);
    while (!patience.isOut(call, new Router.Route(0, 0), 0)) {
      sleep(Duration.ofMillis(50));
    }
    return nanos / 1e9;
  }

  @Test
  void aNodeWithALongQueueIsWaitedFor() {
    vitals.put(0, new Reply.Vitals(true, 2000));
    assertThat(secondsWaited()).isGreaterThanOrEqualTo(15);
  }

  @Test
  void aFrozenNodeIsSoonGivenUp() {
    assertThat(secondsWaited()).isBetween(0.8, 1.1);
  }

  @Test
  void aSlowNodeIsSoonGivenUp() {
    vitals.put(0, new Reply.Vitals(true, 10_000));
    assertThat(secondsWaited()).isBetween(0.8, 1.1);
  }

  @Test
  void aNodeWithNothingToDoHasLostTheRequest() {
    vitals.put(0, new Reply.Vitals(false, 1000));
    assertThat(secondsWaited()).isBetween(2.0, 3.0);
  }

  @Test
  void silenceFromEveryNodeIsNotAtOnceBlamedOnOne() {
    vitals.clear();
    assertThat(secondsWaited()).isGreaterThan(2);
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    Envelope envelope = Envelope.decode(request);
    Reply answer = vitals.get(envelope.node());
    return answer != null && envelope.request() instanceof NodeRequest.Probe
        ? CompletableFuture.completedFuture(Codec.encode(Reply.class, answer))
        : new CompletableFuture<>();
  }
}

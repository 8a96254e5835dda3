package dev.permacode.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Transport;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A busy node takes a second over one thread's lookup, and keeps refusing those of others. */
class SharedStrikesTest extends InlineScheduler implements Transport {
  private static final DictionarySpec SPEC = new DictionarySpec(1, "users", 1, 1, 1, 64, 1);
  private static final Address NODE = new Address("node", 1);

  private record OneKey(int shard, int count) implements Router.Parcel {}

  private final List<CompletableFuture<byte[]>> lookups = new ArrayList<>();
  private Runnable othersAreRefused = () -> {};

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    if (Envelope.decode(request).request() instanceof NodeRequest.Encode) {
      lookups.add(answer);
    }
    return answer;
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    othersAreRefused.run();
    if (nanos >= 1e9) {
      lookups.forEach(
          call -> call.complete(Codec.encode(Reply.class, new Reply.Blocks(List.of()))));
    }
    return super.await(future, timeout);
  }

  /** For reads of one shard on one node. */
  static Router routerOver(Scheduler scheduler, Transport transport, Path folder) {
    Layout layout = new Layout(SPEC, 1, new int[] {0}, List.of());
    List<Member> members = List.of(new Member(0, NODE, "", false));
    return Router.forReads(
        shardMapOver(scheduler, transport, folder, members, layout), Duration.ofMinutes(1));
  }

  static ShardMap shardMapOver(
      Scheduler scheduler, Transport transport, Path folder, List<Member> members, Layout layout) {
    ClientContext context =
        new ClientContext(
            scheduler,
            transport,
            new LocalDisk(folder),
            Optional.empty(),
            List.of(),
            new CatalogClient(scheduler, transport, List.of(NODE)),
            ClientOptions.defaults(),
            Tree.FAN_OUT);
    return new ShardMap(
        context, new Topology(1, 1, members, List.of(layout), FormatLevel.newest()));
  }

  @Test
  void aLookupKeepsItsPlace(@TempDir Path folder) {
    Router router = routerOver(this, this, folder);
    othersAreRefused =
        () -> router.choice.merge(Strikes.NONE.with(0, router.choice.strikes().of(0) + 1));

    router.deliver(
        List.of(new OneKey(0, 1)),
        keys ->
            new Router.Shipment<>(
                new NodeRequest.Encode(1, SPEC.emptyHead(), List.of()),
                (blocks, route) -> List.of()));

    assertThat(lookups).hasSize(1);
  }
}

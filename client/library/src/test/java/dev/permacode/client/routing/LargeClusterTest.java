package dev.permacode.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Verification;
import dev.permacode.client.read.Verifier;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sixty nodes in a ring, where shard S is on node S and the two after it. */
class LargeClusterTest implements Transport {
  private static final int NODES = 60;
  private static final DictionarySpec SPEC = new DictionarySpec(1, "users", 1, NODES, 3, 64, 1);
  private static final int[] RING = IntStream.range(0, NODES).toArray();

  @TempDir Path folder;
  private final Scheduler scheduler = new SystemScheduler();
  private final int[] holders =
      IntStream.range(0, 3 * NODES).map(i -> (i / 3 + i % 3) % NODES).toArray();
  private final Set<Integer> asked = ConcurrentHashMap.newKeySet();
  private final Set<Address> prepared = ConcurrentHashMap.newKeySet();
  private final Signal preparing = new Signal(scheduler);
  private boolean keepsConnections;
  private Set<Integer> silent = Set.of();
  private Set<Integer> ofAnotherRelease = Set.of();
  private Topology topology = topology(1, holders);

  private record Keys(int shard, int from, int to) implements Router.Parcel {
    @Override
    public int count() {
      return to - from;
    }
  }

  @Test
  void aSmallReadAsksAThirdOfTheNodes() {
    read(Router.forReads(shardMap(), Duration.ofMinutes(1)), 1);
    assertThat(asked).hasSize(NODES / 3);
  }

  @Test
  void aLargeReadAndALoadKeepToThePreferredServers() {
    read(Router.forReads(shardMap(), Duration.ofMinutes(1)), 1000);
    assertThat(asked).hasSize(NODES);
    asked.clear();
    read(Router.forBulk(shardMap()), 1);
    assertThat(asked).hasSize(NODES);
  }

  @Test
  void aSilentNodesKeysGoToOtherHolders() {
    Router router = Router.forReads(shardMap(), Duration.ofMinutes(1));
    read(router, 1);
    int frozen = asked.iterator().next();
    silent = Set.of(frozen);
    read(router, 1);
    assertThat(router.choice.strikes().nodes()).containsExactly(frozen);
  }

  @Test
  void aReadOfEveryNodeGoesRoundAPauseWithoutAStrike() {
    Router router = Router.forReads(shardMap(), Duration.ofMinutes(1));
    silent = Set.of(7);

    read(router, 100);

    assertThat(asked).contains(7);
    assertThat(router.choice.strikes().nodes()).isEmpty();
  }

  @Test
  void aNodeOfAnotherReleaseIsPassedOverUnlessAllAre() {
    ofAnotherRelease = Set.of(7);
    read(Router.forBulk(shardMap()), 1);

    ofAnotherRelease = Set.of(7, 8, 9);
    assertThatThrownBy(() -> read(Router.forBulk(shardMap()), 1))
        .isInstanceOfSatisfying(
            PermacodeException.class,
            failure -> assertThat(failure.kind()).isEqualTo(PermacodeException.Kind.TOO_NEW));
  }

  @Test
  void manyWritersThatKeepTheirConnectionsOpenThemEarlyAndUseNoRelay() {
    assertThat(Router.forPart(shardMap(4), 0, NODES).grid.takes(1)).isTrue();

    keepsConnections = true;
    assertThat(Router.forPart(shardMap(3), 0, NODES).grid.takes(1)).as("in 20 groups").isTrue();
    assertThat(prepared).isEmpty();
    assertThat(Router.forPart(shardMap(4), 0, NODES).grid.takes(1)).isFalse();
    assertThat(preparing.await(() -> prepared.size() == NODES, Duration.ofMinutes(1))).isTrue();
  }

  @Test
  void yetTheyFetchFewCodesThroughRelays() {
    keepsConnections = true;
    Grid grid = Router.forPart(shardMap(4), 0, NODES).grid;
    Grid alone = Router.forBulk(shardMap(4)).grid;

    grid.expectLightWork();
    alone.expectLightWork();

    assertThat(grid.takes(1)).isTrue();
    assertThat(grid.takes(1L << 30)).isFalse();
    assertThat(alone.takes(1)).isFalse();
  }

  @Test
  void verifyFollowsAReplicaThatHasMoved() {
    ShardMap before = shardMap();
    int[] moved = holders.clone();
    moved[0] = 30;
    topology = topology(2, moved);
    Verification found =
        new Verifier(before, new Lineage(new Head(1, 10 * NODES, 0), List.of(), List.of())).run();
    assertThat(found).isEqualTo(new Verification(1, 3 * NODES, 30 * NODES, List.of()));
  }

  private void read(Router router, int keysAShard) {
    List<Keys> stretches =
        IntStream.range(0, NODES).mapToObj(shard -> new Keys(shard, 0, keysAShard)).toList();
    List<Keys> answered = new ArrayList<>();
    router.deliver(
        stretches,
        some ->
            new Router.Shipment<>(
                new NodeRequest.Encode(1, SPEC.emptyHead(), List.of()),
                (blocks, route) -> {
                  assertThat(some)
                      .allMatch(each -> topology.layout(1).holds(route.node(), each.shard()));
                  answered.addAll(some);
                  return List.of();
                }));
    assertThat(answered).containsExactlyInAnyOrderElementsOf(stretches);
  }

  private static Topology topology(int revision, int[] holders) {
    List<Member> members =
        IntStream.of(RING)
            .mapToObj(id -> new Member(id, new Address("node", 1 + id), "", false))
            .toList();
    return new Topology(
        1,
        revision,
        members,
        List.of(new Layout(SPEC, revision, holders, List.of(), RING)),
        FormatLevel.newest());
  }

  private ShardMap shardMap() {
    return shardMap(Tree.FAN_OUT);
  }

  private ShardMap shardMap(int fanOut) {
    CatalogClient catalog = new CatalogClient(scheduler, this, List.of(new Address("node", 1)));
    return new ShardMap(
        new ClientContext(
            scheduler,
            this,
            new LocalDisk(folder),
            Optional.empty(),
            List.of(),
            catalog,
            ClientOptions.defaults(),
            fanOut),
        topology);
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    Envelope envelope = Envelope.decode(request);
    asked.add(envelope.node());
    return silent.contains(envelope.node())
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(Codec.encode(Reply.class, answer(envelope)));
  }

  @Override
  public boolean keepsConnections() {
    return keepsConnections;
  }

  @Override
  public boolean prepare(Address to) {
    prepared.add(to);
    preparing.raise();
    return true;
  }

  private Reply answer(Envelope envelope) {
    if (envelope.request() instanceof NodeRequest.Encode
        && ofAnotherRelease.contains(envelope.node())) {
      return new Reply.Failure(PermacodeException.Kind.TOO_NEW, "It runs another release.");
    } else if (envelope.request() instanceof NodeRequest.Verify verify) {
      return topology.layout(1).holds(envelope.node(), verify.shard())
          ? new Reply.Verified(10, "")
          : new Reply.Failure(PermacodeException.Kind.UNAVAILABLE, "It is not on this node.");
    } else if (envelope.request() instanceof NodeRequest.ListFiles) {
      return new Reply.Files(List.of());
    } else if (envelope.request() instanceof CatalogRequest.Status) {
      return ClusterStatus.withoutLeader("");
    } else if (envelope.request() instanceof NodeRequest.Encode) {
      return new Reply.Blocks(List.of());
    } else if (envelope.request() instanceof NodeRequest.Probe) {
      return new Reply.Vitals(0, 0);
    }
    Object question =
        envelope.request() instanceof NodeRequest.Forward<?> forward
            ? forward.request()
            : envelope.request();
    return question instanceof CatalogRequest.Revision ? topology.edition(1) : topology;
  }
}

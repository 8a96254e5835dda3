package dev.permacode.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.Codec;
import dev.permacode.testkit.InlineScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes hold three shards, and answer after so many milliseconds of made-up time. */
class LateNodesTest extends InlineScheduler implements Transport {
  private static final DictionarySpec SPEC = new DictionarySpec(1, "users", 1, 3, 3, 64, 1);
  private static final Reply.Vitals IDLE = new Reply.Vitals(0, 0);
  private static final int NEVER = 10_000_000;

  private record Keys(int shard, int count) implements Router.Parcel {}

  private final TreeMap<Long, CompletableFuture<byte[]>> answers = new TreeMap<>();
  private final List<Runnable> started = new ArrayList<>();
  private ShardMap shardMap;
  private Router reader;
  private Router writer;
  private IntFunction<Optional<Reply.Vitals>> vitals = node -> Optional.of(IDLE);
  private int[] millis = {};
  private int requests;
  private int probeMillis;

  @BeforeEach
  void connect(@TempDir Path folder) {
    connectTo(3, folder);
  }

  private void connectTo(int nodes, Path folder) {
    List<Member> members =
        IntStream.range(0, nodes)
            .mapToObj(id -> new Member(id, new Address("node", 1 + id), "", false))
            .toList();
    int[] holders =
        IntStream.range(0, 3 * nodes).map(slot -> (slot / 3 + slot % 3) % nodes).toArray();
    Layout layout = new Layout(SPEC.withShards(nodes), 1, holders, List.of());
    shardMap = SharedStrikesTest.shardMapOver(this, this, folder, members, layout);
    reader = Router.forReads(shardMap, Duration.ofMinutes(1));
    writer = Router.forBulk(shardMap);
  }

  @Test
  void aNodeThatIsGettingOnIsWaitedForEvenPastTheTimeout() {
    vitals = node -> Optional.of(node == 0 ? new Reply.Vitals(nanos, 5_000_000_000L) : IDLE);
    assertThat(offer(200_000, 10, 10)).isBetween(200.0, 200.1);
    assertThat(struckBy(writer)).isEmpty();
  }

  @Test
  void anAnswerOnItsWayIsNotTakenForLost() {
    vitals = node -> Optional.of(node == 0 && nanos < 9e9 ? new Reply.Vitals(nanos, 0) : IDLE);
    offer(10_000, 10, 10);
    assertThat(struckBy(writer)).isEmpty();
  }

  @Test
  void aFrozenNodeIsSoonGivenUp() {
    vitals = node -> Optional.of(IDLE).filter(unused -> node != 0);
    assertThat(offer(NEVER, 10, 10)).isBetween(0.8, 1.1);
    assertThat(struckBy(writer)).containsExactly(0);
  }

  @Test
  void onlyTheFirstBulkReadWaitsForAFrozenNodeUntilReadersForgiveIt() {
    vitals = node -> Optional.of(IDLE).filter(unused -> node != 0);
    writer.choice.shareWith(reader.choice);
    assertThat(offer(NEVER, 10, 10)).isGreaterThan(0.8);

    nanos += Duration.ofSeconds(50).toNanos();
    writer = Router.forBulk(shardMap);
    writer.choice.shareWith(reader.choice);
    assertThat(offer(NEVER, 10, 10)).isLessThan(0.1);

    nanos += Duration.ofSeconds(11).toNanos();
    assertThat(struckBy(reader)).isEmpty();
  }

  @Test
  void inALargeClusterTooOnceTheOthersHaveAnswered(@TempDir Path folder) {
    connectTo(250, folder);
    vitals = node -> Optional.of(IDLE).filter(unused -> node != 0);
    assertThat(offer(IntStream.range(0, 250).map(node -> node == 0 ? NEVER : 200).toArray()))
        .isBetween(0.2 + 0.8, 0.2 + 1.1);
    assertThat(struckBy(writer)).containsExactly(0);
  }

  @Test
  void fewOfManyWritersProbeANodeThatIsALittleLate(@TempDir Path folder) {
    connectTo(250, folder);
    List<Integer> probed = new ArrayList<>();
    vitals =
        node -> {
          probed.add(node);
          return Optional.of(new Reply.Vitals(nanos, 0));
        };
    for (int part = 0; part < 64; part++) {
      writer = Router.forPart(shardMap, part, 64);
      offer(IntStream.range(0, 250).map(node -> node == 0 ? 600 : 400).toArray());
    }
    assertThat(probed).containsExactly(0, 0, 0, 0);
  }

  @Test
  void yetEachGivesUpAFrozenNodeByItself(@TempDir Path folder) {
    connectTo(250, folder);
    writer = Router.forPart(shardMap, 1, 64);
    vitals = node -> Optional.of(IDLE).filter(unused -> node != 0);
    assertThat(offer(IntStream.range(0, 250).map(node -> node == 0 ? NEVER : 200).toArray()))
        .isBetween(0.2 + 0.75 + 0.8, 0.2 + 0.75 + 1.2);
    assertThat(struckBy(writer)).containsExactly(0);
  }

  @Test
  void butNotWhileAllAreSlowToAnswerProbes(@TempDir Path folder) {
    connectTo(250, folder);
    probeMillis = 1000;
    vitals = node -> Optional.of(new Reply.Vitals(nanos, 0)).filter(unused -> node != 0);
    offer(IntStream.range(0, 250).map(node -> 5000).toArray());
    assertThat(struckBy(writer)).isEmpty();
  }

  @Test
  void norSoSoonWhileManyWritersAreConnecting() {
    writer = Router.forPart(shardMap, 0, 250);
    started.forEach(Runnable::run);
    vitals = node -> Optional.of(IDLE).filter(unused -> node != 0);

    offer(3000, 10, 10);
    assertThat(struckBy(writer)).isEmpty();

    nanos += Duration.ofMinutes(1).toNanos();
    assertThat(offer(NEVER, 10, 10)).isLessThan(1.1);
    assertThat(struckBy(writer)).containsExactly(0);
  }

  @Override
  public boolean prepare(Address to) {
    return true;
  }

  @Test
  void aNodeWithNothingToDoHasLostTheRequest() {
    assertThat(offer(NEVER, 10, 10)).isBetween(2.0, 3.0);
  }

  @Test
  void soHasOneWhoseRequestsAreAllYounger() {
    vitals = node -> Optional.of(new Reply.Vitals(1000, 1000));
    assertThat(offer(NEVER, 10, 10)).isBetween(15.0, 18.0);
  }

  @Test
  void aNodeThatHangsIsGivenUpEvenWithNoCoordinator() {
    vitals = node -> Optional.of(node == 0 ? new Reply.Vitals(nanos, nanos) : IDLE);
    assertThat(offer(NEVER, 10, 10)).isBetween(30.0, 31.0);
  }

  @Test
  void silenceFromEveryNodeIsNotAtOnceBlamedOnOne() {
    vitals = node -> Optional.empty();
    assertThat(offer(NEVER, 10, 10)).isGreaterThan(2);
  }

  @Test
  void aReadGoesRoundAPauseAtOnce() {
    assertThat(read(1, NEVER, 2)).isLessThan(0.010);
    assertThat(struckBy(reader)).isEmpty();
  }

  @Test
  void aReadWaitsLongerWhenEveryNodeIsSlower() {
    read(20, 35, 21);
    assertThat(requests).isEqualTo(3);
  }

  @Test
  void readsSoonLeaveANodeThatIsAlwaysOvertaken() {
    while (nanos < 0.8e9) {
      read(10, 200, 10);
    }
    assertThat(struckBy(reader)).containsExactly(1);
  }

  @Test
  void butNotOneThatOnlyPausesNowAndThen() {
    while (nanos < 5e9) {
      read(10, 200, 10);
      read(10, 10, 10);
    }
    assertThat(struckBy(reader)).isEmpty();
  }

  @Test
  void aClusterThatSlowsDownGetsFewSecondTries() {
    for (int slowness = 1; slowness < 2000; slowness *= 2) {
      read(slowness, slowness, slowness);
    }
    assertThat(requests).isBetween(34, 33 + 5);
  }

  /** It answers later than the others, but before a second try could. */
  @Test
  void aNodeThatWorksThroughAQueueCausesNoMoreReadsThanTheBudget() {
    for (int i = 0; i < 100; i++) {
      read(10, 10, 10);
      read(60, 100, 60);
      IntStream.range(0, 8).forEach(unused -> read(10, 25, 10));
    }
    assertThat(requests).isBetween(3001, 3000 + 3000 / 8);
    assertThat(struckBy(reader)).isEmpty();
  }

  @Test
  void withTwoSilentNodesOfThreeAReadEndsAtTheThird() {
    vitals = node -> Optional.of(IDLE).filter(unused -> node == 0);
    assertThat(read(1, NEVER, NEVER)).isLessThan(1);
    assertThat(requests).isLessThanOrEqualTo(7);
    assertThat(struckBy(reader)).containsExactly(1, 2);
  }

  private static int[] struckBy(Router router) {
    return router.choice.strikes().nodes();
  }

  private double offer(int... latencies) {
    return send(writer, new NodeRequest.Offer(1, 1, 1, SPEC.emptyHead(), List.of()), latencies);
  }

  private double read(int... latencies) {
    return send(reader, new NodeRequest.Encode(1, SPEC.emptyHead(), List.of()), latencies);
  }

  /** Returns the seconds that it took. */
  private double send(Router router, NodeRequest<Reply.Blocks> request, int[] latencies) {
    millis = latencies;
    long start = nanos;
    List<Keys> parcels =
        IntStream.range(0, latencies.length).mapToObj(shard -> new Keys(shard, 300)).toList();
    List<Keys> answered = new ArrayList<>();
    router.deliver(
        parcels,
        some ->
            new Router.Shipment<>(
                request,
                (blocks, route) -> {
                  answered.addAll(some);
                  return List.of();
                }));
    assertThat(answered).containsExactlyInAnyOrderElementsOf(parcels);
    return (double) (nanos - start) / 1e9;
  }

  /** Asking for a new layout would take made-up time. */
  @Override
  public void execute(Runnable task) {
    started.add(task);
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    Envelope envelope = Envelope.decode(request);
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    if (envelope.request() instanceof NodeRequest.Probe) {
      CompletableFuture<byte[]> arrival = new CompletableFuture<>();
      if (probeMillis == 0) {
        arrival.complete(request);
      } else {
        answers.put(nanos + Duration.ofMillis(probeMillis).toNanos() + envelope.node(), arrival);
      }
      return vitals
          .apply(envelope.node())
          .map(it -> arrival.thenApply(unused -> Codec.encode(Reply.class, it)))
          .orElse(answer);
    } else {
      answers.put(
          nanos + Duration.ofMillis(millis[envelope.node()]).toNanos() + ++requests, answer);
    }
    return answer;
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    long end = nanos + timeout.toNanos();
    while (!future.isDone() && answers.floorKey(end) != null) {
      nanos = answers.firstKey();
      answers.remove(nanos).complete(Codec.encode(Reply.class, new Reply.Blocks(List.of())));
    }
    nanos = future.isDone() ? nanos : end;
    return future.isDone();
  }
}

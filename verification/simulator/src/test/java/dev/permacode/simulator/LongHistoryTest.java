package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.Codec;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What nodes read of the catalog to copy or reopen a shard, at two ages of a dictionary. */
class LongHistoryTest {
  private static final int YOUNG = 100;
  private static final int OLD = 10 * YOUNG;
  private static final int SHARDS = 4;

  /** Each node then takes a shard for far behind once it lacks 16 versions. */
  private static final long MEMORY_BYTES = 4 << 20;

  private static final class History extends OperatedCluster implements Observer {
    private final Map<Long, @Nullable String> contents;
    private int recordsRead;
    private int listsAsked;
    private long highestCodeCopied;

    /** Each version loads the value that its number gives. */
    History(int versions, IntFunction<String> value) {
      this(3, versions, value);
    }

    History(int nodes, int versions, IntFunction<String> value) {
      super(new Scene(1, nodes, 3, SHARDS, MEMORY_BYTES, true));
      Scene.Client writer = scene.new Client();
      Dictionary ids = writer.open();
      for (int version = 0; version < versions; version++) {
        Strings rows = Strings.of(List.of(value.apply(version)));
        writer.call(_ -> ids.load(rows));
      }
      erase(value.apply(0));
      scene.world.runFor(A_WHILE);
      contents = contents();
      cluster.observe(this);
    }

    @Override
    public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
      recordsRead += reply instanceof Reply.Changes read ? read.changes().size() : 0;
      listsAsked += request instanceof NodeRequest.ListSegments ? 1 : 0;
      if (request instanceof NodeRequest.Salvage copy) {
        long highest = Arrays.stream(copy.firstCodes()).max().orElse(0);
        highestCodeCopied = Math.max(highestCodeCopied, highest);
      }
    }

    Map<Long, @Nullable String> contents() {
      return call(it -> contentsOf(it.dictionary(IDS).latest()));
    }

    void loseTheStringsOf(Host host) {
      host.process().kill();
      host.drive().packs().forEach(host.drive()::loseFile);
      host.startIfDown();
    }

    void awaitWhole() {
      scene.world.runFor(A_WHILE);
      scene.awaitStatus(
          it -> it.problems().isEmpty() && it.nodes().stream().allMatch(History::isWhole));
    }

    private static boolean isWhole(ClusterStatus.NodeStatus node) {
      return node.up() && node.replicasBehind() == 0;
    }

    /** The records that it takes. Afterwards the first host alone must have every string. */
    int recordsFor(Consumer<History> event) {
      event.accept(this);
      awaitWhole();
      int read = recordsRead;
      scene.host(1).losePower();
      loseTheStringsOf(scene.host(2));
      assertThat(contents()).isEqualTo(contents);
      return read;
    }
  }

  private static String newEachTime(int version) {
    return "user-" + version;
  }

  @ParameterizedTest
  @ValueSource(ints = {YOUNG, OLD})
  void aRepairReadsAFewRecordsForEachShard(int versions) {
    History history = new History(versions, LongHistoryTest::newEachTime);

    assertThat(history.recordsFor(it -> it.loseTheStringsOf(it.scene.host(0))))
        .isBetween(SHARDS, 10 * SHARDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {YOUNG, OLD})
  void soDoesTheRestartOfANodeWhoseShardsAreQuietOrEmpty(int versions) {
    History history = new History(versions, version -> "country-" + version % 3);

    assertThat(
            history.recordsFor(
                it -> {
                  it.scene.host(0).losePower();
                  it.scene.host(0).startIfDown();
                }))
        .isLessThan(10 * SHARDS);
  }

  @Test
  void aNodeThatMissedALoadServesTheVersionBeforeWithNoLeader() {
    History history = new History(4, YOUNG, version -> "country-" + version % 20);
    Scene.Client reader = history.scene.new Client();
    Snapshot before = reader.call(it -> it.dictionary(History.IDS).latest());
    Strings known = Strings.of(IntStream.range(1, 20).mapToObj(it -> "country-" + it).toList());
    Host late = history.scene.host(3);
    late.losePower();
    history.call(it -> OperatedCluster.loadMany(it, History.IDS, "missed", 100));
    history.scene.world.runFor(History.A_WHILE);

    List.of(1, 2).forEach(voter -> history.scene.host(voter).losePower());
    late.startIfDown();
    history.scene.world.runFor(History.A_WHILE);

    Codes codes = reader.call(_ -> before.find(known));
    assertThat(IntStream.range(0, known.count())).allMatch(row -> codes.get(row) == row + 2);
  }

  @Test
  void aNodeThatLostItsOldFilesCopiesNoLaterLoadThatItHas() {
    History history = new History(YOUNG, LongHistoryTest::newEachTime);
    Host host = history.scene.host(0);
    List<String> old = host.drive().packs();
    history.call(it -> OperatedCluster.loadMany(it, History.IDS, "later", 100));
    history.scene.world.runFor(Duration.ofMillis(200));

    host.process().kill();
    old.stream().filter(host.drive().packs()::contains).forEach(host.drive()::loseFile);
    host.startIfDown();
    history.awaitWhole();

    assertThat(history.highestCodeCopied).isBetween(1L, (long) YOUNG);
  }

  @Test
  void aPeerThatListsWrongSegmentsCostsOnlyTime() {
    History history = new History(YOUNG, LongHistoryTest::newEachTime);
    leaveOutOfEachList(history.scene, 1);

    assertThat(history.recordsFor(it -> it.loseTheStringsOf(it.scene.host(0))))
        .isGreaterThan(YOUNG);
    assertThat(history.listsAsked).isPositive();
  }

  /** From now on each node leaves so many of the first segments out of its lists. */
  static void leaveOutOfEachList(Scene scene, int segments) {
    for (Host host : scene.cluster.hosts()) {
      scene.cluster.network.garbleRepliesOf(host.name(), reply -> without(segments, reply));
    }
  }

  private static byte[] without(int segments, byte[] reply) {
    try {
      if (Codec.decode(Reply.class, reply) instanceof Reply.Segments(long[] codes, int[] counts)) {
        return Codec.encode(
            Reply.class,
            new Reply.Segments(
                Arrays.stream(codes).skip(segments).toArray(),
                Arrays.stream(counts).skip(segments).toArray()));
      }
    } catch (PermacodeException ofTheLog) {
      // The voters' own replies have another form.
    }
    return reply;
  }
}

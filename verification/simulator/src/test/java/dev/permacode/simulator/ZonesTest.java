package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Loads go at the pace of the healthy majority, and a rack that is away is waited for. */
class ZonesTest {
  private static final Duration TO_FIND_OUT = Duration.ofSeconds(5);
  private static final Duration REPAIR_AFTER = Duration.ofSeconds(3);
  private static final Duration RACKS_TIME = REPAIR_AFTER.multipliedBy(30);

  /** A cluster, and one writer that lasts. */
  private static final class Stream {
    final Scene scene;
    final Scene.Client writer;
    final Dictionary ids;
    int loads;

    Stream(Scene scene) {
      this.scene = scene;
      writer = scene.new Client();
      ids = writer.open();
    }

    LoadResult load(int rows) {
      int load = ++loads;
      List<String> values = IntStream.range(0, rows).mapToObj(it -> load + "-" + it).toList();
      return writer.call(_ -> ids.load(Strings.of(values)).result());
    }

    /** The median of the loads that it makes in that time. */
    Duration loadFor(Duration time) {
      List<Duration> taken = new ArrayList<>();
      for (long start = scene.world.nanos(); scene.since(start).compareTo(time) < 0; ) {
        long begun = scene.world.nanos();
        load(40);
        taken.add(scene.since(begun));
        scene.world.runFor(Duration.ofMillis(150));
      }
      return taken.stream().sorted().toList().get(taken.size() / 2);
    }

    List<Host> followers() {
      Host leader = scene.cluster.leader().orElseThrow();
      return scene.cluster.hosts().stream().filter(it -> !it.equals(leader)).toList();
    }

    ClusterStatus status() {
      return writer.call(Permacode::status);
    }

    int replicasOn(List<Host> hosts) {
      return status().nodes().stream()
          .filter(node -> hosts.stream().anyMatch(it -> node.address().startsWith(it.name())))
          .mapToInt(ClusterStatus.NodeStatus::replicas)
          .sum();
    }
  }

  private static Stream assertThatLoadsKeepTheirPace(Consumer<Stream> fault) {
    return assertThatLoadsKeepTheirPace(new Scene(1, 3, 3, 6, 1 << 30, true), fault);
  }

  private static Stream assertThatLoadsKeepTheirPace(Scene scene, Consumer<Stream> fault) {
    Stream stream = new Stream(scene);
    // The median of a dozen loads varies by a third from seed to seed.
    Duration usual = stream.loadFor(Duration.ofSeconds(15));

    fault.accept(stream);
    stream.loadFor(TO_FIND_OUT);

    assertThat(stream.loadFor(TO_FIND_OUT)).isLessThan(usual.multipliedBy(3).dividedBy(2));
    return stream;
  }

  @Test
  void aCutBetweenTwoFollowersCostsNothing() {
    assertThatLoadsKeepTheirPace(
        it -> {
          String one = it.followers().getFirst().name();
          String other = it.followers().getLast().name();
          it.scene.cluster.network.swallow(one, other);
          it.scene.cluster.network.swallow(other, one);
        });
  }

  @Test
  void norDoesANodeThatTheWriterCannotReach() {
    assertThatLoadsKeepTheirPace(
        it ->
            it.scene.cluster.network.swallow(
                it.writer.process.host(), it.followers().getFirst().name()));
  }

  private static void loseAFollowersPackets(Stream stream) {
    stream.scene.cluster.network.delay(
        stream.followers().getFirst().name(),
        () -> Duration.ofMillis(stream.scene.cluster.chance.oneIn(5) ? 200 : 0));
  }

  @Test
  void norDoesANodeWhosePacketsMustOftenBeSentAgain() {
    Duration usual = paceAfter(_ -> {});

    assertThat(paceAfter(ZonesTest::loseAFollowersPackets))
        .isLessThan(usual.multipliedBy(3).dividedBy(2));
  }

  @Test
  void norDoesSuchANodeOnSteadyDisks() {
    assertThatLoadsKeepTheirPace(withSteadyDisks(), ZonesTest::loseAFollowersPackets);
  }

  private static Scene withSteadyDisks() {
    Scene scene = new Scene(1, 3, 3, 6, 1 << 30, true);
    scene.cluster.hosts().forEach(it -> it.drive().makeSteady());
    return scene;
  }

  private static void moveAFollowerAway(Stream stream) {
    stream.scene.cluster.network.delay(
        stream.followers().getFirst().name(), () -> Duration.ofMillis(30));
  }

  /** Over a minute, since the medians of a few seconds on uneven disks differ by chance. */
  private static Duration paceAfter(Consumer<Stream> fault) {
    Stream stream = new Stream(new Scene(1, 3, 3, 6, 1 << 30, true));
    stream.loadFor(Duration.ofSeconds(3));
    fault.accept(stream);
    stream.loadFor(TO_FIND_OUT);
    return stream.loadFor(Duration.ofMinutes(1));
  }

  /** On uneven disks, merely to need both of two and not two of three takes 1.5 times as long. */
  @Test
  void norDoesADistantNode() {
    Duration ofTheOtherTwo = paceAfter(it -> it.followers().getFirst().losePower());

    assertThat(ofTheOtherTwo).isLessThan(paceAfter(_ -> {}).multipliedBy(2));
    assertThat(paceAfter(ZonesTest::moveAFollowerAway))
        .isLessThanOrEqualTo(ofTheOtherTwo.multipliedBy(11).dividedBy(10));
  }

  @Test
  void norDoesADistantNodeOnSteadyDisks() {
    assertThatLoadsKeepTheirPace(withSteadyDisks(), ZonesTest::moveAFollowerAway);
  }

  @Test
  void aDistantNodeServesNoSmallLoadUntilItIsNear() {
    Stream stream = new Stream(new Scene(1, 3, 3, 6, 1 << 30, true));
    stream.loadFor(Duration.ofSeconds(3));
    moveAFollowerAway(stream);
    stream.loadFor(TO_FIND_OUT);

    assertThat(stream.load(40).strikes()).isOne();
    assertThat(stream.load(5_000).strikes()).as("a large load keeps its warm servers").isZero();

    stream.scene.cluster.network.delay(stream.followers().getFirst().name(), () -> Duration.ZERO);
    stream.loadFor(TO_FIND_OUT);

    assertThat(stream.load(40).strikes()).isZero();
  }

  @Test
  void aReplacedMachineFillsFromManyPeers() {
    Stream stream = new Stream(new Scene(1, 12, 3, 96, 1 << 30, true));
    stream.load(10_000);
    Host replaced = stream.scene.cluster.hosts().getLast();
    Map<String, Integer> reads = new TreeMap<>();
    stream.scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof NodeRequest.Salvage && from.host().equals(replaced.name())) {
              reads.merge(to.host(), 1, Integer::sum);
            }
          }
        });

    replaced.stopWith(Drive.Image.EMPTY);
    replaced.startIfDown();
    stream.scene.world.runFor(TO_FIND_OUT);

    assertThat(stream.status().dictionaries().getFirst().shardsDegraded()).isZero();
    int all = reads.values().stream().mapToInt(it -> it).sum();
    assertThat(reads.values()).hasSizeGreaterThanOrEqualTo(4).allMatch(it -> 3 * it <= all);
  }

  /** The first two nodes share a rack. */
  private static Stream inRacks() {
    Settings settings =
        new Settings(
            5,
            3,
            10,
            3,
            Settings.SEED_WITH_RACKS,
            64,
            1,
            1 << 30,
            REPAIR_AFTER,
            Scene.LIMIT,
            Settings.SELDOM,
            true);
    Stream stream = new Stream(new Scene(1, settings));
    stream.scene.awaitStatus(it -> it.problems().isEmpty());
    stream.load(20_000);
    return stream;
  }

  @Test
  void aRackThatIsAwayKeepsItsReplicasAndReturnsNodeByNode() {
    Stream stream = inRacks();
    List<Host> rack = stream.scene.cluster.hosts().subList(0, 2);
    int replicas = stream.replicasOn(rack);

    rack.forEach(Host::losePower);
    stream.scene.world.runFor(RACKS_TIME.dividedBy(3));
    stream.load(40);
    assertThat(stream.status().problems()).anyMatch(it -> it.contains("Rack n0 is away"));
    rack.getFirst().startIfDown();
    stream.scene.world.runFor(REPAIR_AFTER.dividedBy(2));

    assertThat(stream.replicasOn(rack)).isEqualTo(replicas);
    assertThat(stream.replicasOn(rack.subList(1, 2))).isPositive();
    rack.getLast().startIfDown();
    stream.scene.awaitStatus(
        it -> it.problems().isEmpty() && it.dictionaries().getFirst().shardsDegraded() == 0);
  }

  @Test
  void aShardThatLosesItsMajorityMeanwhileIsRescued() {
    Stream stream = inRacks();
    stream.scene.cluster.hosts().subList(0, 2).forEach(Host::losePower);
    stream.scene.world.runFor(REPAIR_AFTER.multipliedBy(3));

    stream.scene.cluster.hosts().subList(2, 5).stream()
        .filter(it -> !it.isVoter())
        .findFirst()
        .orElseThrow()
        .losePower();

    assertThat(stream.load(400).added()).isEqualTo(400);
  }

  @Test
  void aRackIsRebuiltInTheEndButOnlyOnceThereIsRoom() {
    Stream stream = inRacks();
    List<Host> rack = stream.scene.cluster.hosts().subList(0, 2);
    List<Host> rest = stream.scene.cluster.hosts().subList(2, 5);
    int replicas = stream.replicasOn(rack);
    long stored = stream.status().nodes().getLast().bytes();
    rest.forEach(it -> it.drive().leaveRoomFor((1 << 20) + stored / 2));

    rack.forEach(Host::losePower);
    stream.scene.world.runFor(RACKS_TIME.plusSeconds(20));

    assertThat(stream.replicasOn(rack)).isEqualTo(replicas);
    assertThat(stream.status().problems()).anyMatch(it -> it.contains("would fill"));
    rest.forEach(it -> it.drive().mend());
    stream.scene.awaitStatus(it -> it.dictionaries().getFirst().shardsDegraded() == 0);
  }
}

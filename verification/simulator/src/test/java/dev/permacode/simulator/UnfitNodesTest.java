package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes that are down, full or have lost their names. */
class UnfitNodesTest {
  private static final Duration MOMENT = Duration.ofSeconds(3);

  private final Scene scene = new Scene(1, 5, 10, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Host odd = scene.host(4);

  @BeforeEach
  void load() {
    Dictionary ids = client.open();
    client.call(_ -> scene.load(ids));
    scene.world.runFor(MOMENT);
  }

  private int replicasOn(Host host) {
    return client.call(Permacode::status).nodes().stream()
        .filter(node -> node.address().equals(host.address().toString()))
        .mapToInt(ClusterStatus.NodeStatus::replicas)
        .sum();
  }

  private Dictionary createAnother() {
    scene.world.runFor(MOMENT);
    return client.call(it -> it.create("other", DictionaryOptions.defaults().withShards(10)));
  }

  private List<String> labels() {
    return odd.drive().names().stream().filter(name -> name.startsWith("member-")).toList();
  }

  @Test
  void aNewDictionaryAvoidsNodesThatAreDown() {
    scene.host(3).losePower();
    odd.losePower();
    Dictionary other = createAnother();

    long version = client.call(_ -> scene.load(other));
    assertThat(version).isOne();
  }

  @Test
  void aFullDiskIsGivenNothingOfANewDictionaryUntilItHasRoom() {
    int before = replicasOn(odd);
    odd.drive().leaveRoomFor(0);
    createAnother();
    scene.world.runFor(MOMENT);
    assertThat(replicasOn(odd)).isEqualTo(before);

    odd.drive().mend();
    scene.world.runFor(MOMENT.multipliedBy(3));
    assertThat(replicasOn(odd)).isGreaterThan(before);
  }

  @Test
  void lostReplicasGoToTheNodesThatHaveRoom() {
    Host lost = scene.host(3);
    lost.losePower();
    odd.drive().leaveRoomFor(0);
    scene.world.runFor(MOMENT);
    client.call(
        it -> {
          it.drain(lost.address());
          return true;
        });

    // No load fits on the full node, so its shards count as a replica short, but no others do.
    scene.awaitStatus(
        status ->
            replicasOn(lost) == 0
                && status.dictionaries().getFirst().shardsDegraded() == replicasOn(odd));
    assertThat(client.call(Permacode::status).dictionaries().getFirst().shardsWithoutMajority())
        .isZero();
  }

  @Test
  void lostReplicasGoToNearlyFullNodesIfNoOtherCanTakeThem() {
    Host lost = scene.host(3);
    lost.losePower();
    for (int node : new int[] {0, 1, 2, 4}) {
      scene.host(node).drive().leaveRoomFor(900 << 10);
    }
    scene.world.runFor(MOMENT);
    client.call(
        it -> {
          it.drain(lost.address());
          return true;
        });

    scene.awaitStatus(status -> status.dictionaries().getFirst().shardsDegraded() == 0);
  }

  @Test
  void aFolderThatLosesBothRecordsOfItsIdentityRejoinsWithItsFiles() {
    List<String> label = labels();
    List<String> packs = odd.drive().packs();
    odd.losePower();
    odd.drive().loseFile("identity");
    odd.drive().loseFile(label.getFirst());
    scene.world.runFor(MOMENT);
    odd.startIfDown();

    scene.awaitStatus(status -> status.problems().isEmpty());
    assertThat(labels()).isEqualTo(label);
    assertThat(odd.drive().packs()).isEqualTo(packs);
  }

  @Test
  void nodesThatRestartWithNoLeaderServePinnedReads() {
    Snapshot pinned = client.call(it -> it.dictionary(Cluster.DICTIONARY).latest());
    Stream.of(1, 2, 3, 4).map(scene::host).forEach(Host::losePower);
    Stream.of(3, 4).map(scene::host).forEach(Host::startIfDown);
    scene.world.runFor(MOMENT.multipliedBy(3));

    Strings all =
        client.call(_ -> pinned.decode(new Codes(LongStream.rangeClosed(1, 40).toArray())));
    assertThat(all.count()).isEqualTo(40);
  }

  @Test
  void theSecondRecordOfTheIdentityIsPutBackAtOnce() {
    List<String> label = labels();
    odd.drive().loseFile(label.getFirst());
    scene.world.runFor(MOMENT);

    assertThat(labels()).isEqualTo(label);
  }
}

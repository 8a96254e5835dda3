package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A client that is kept while the placement changes under it, forwards and backwards. */
class LastingClientTest {
  private final Scene scene = new Scene(1, 4, 24, 1 << 30);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private final Snapshot first = client.call(_ -> ids.at(scene.load(ids)));

  private void awaitPlacementOn(long nodes) {
    scene.awaitStatus(
        status ->
            status.nodes().stream().filter(node -> node.up() && node.replicas() > 0).count()
                    == nodes
                && status.dictionaries().stream().allMatch(LastingClientTest::isSettled));
    scene.world.runFor(Duration.ofSeconds(3));
  }

  private static boolean isSettled(ClusterStatus.DictionaryStatus dictionary) {
    return dictionary.replicasToMove() == 0 && dictionary.shardsDegraded() == 0;
  }

  private void restore(List<Drive.Image> disks) {
    List<Host> hosts = scene.cluster.hosts();
    IntStream.range(0, disks.size()).forEach(i -> hosts.get(i).stopWith(disks.get(i)));
    hosts.subList(disks.size(), hosts.size()).forEach(Host::retire);
    hosts.forEach(Host::startIfDown);
  }

  private int readTheFirstVersion() {
    return client.call(
        _ -> first.decode(new Codes(LongStream.rangeClosed(1, 40).toArray())).count());
  }

  @Test
  void itLoadsIntoARestoredClusterWhoseRevisionHasGoneBack() {
    awaitPlacementOn(4);
    List<Drive.Image> copy = scene.copyDisks();
    scene.cluster.addHost();
    awaitPlacementOn(5);
    client.call(_ -> ids.verify(1));

    restore(copy);
    assertThat(client.<Long>call(_ -> scene.load(ids))).isEqualTo(2);
  }

  @Test
  void itLoadsIntoARestoredClusterThatHasComeToItsRevisionByAnotherWay() {
    awaitPlacementOn(4);
    List<Drive.Image> copy = scene.copyDisks();
    // Each start raises the revision, so both ways have as many.
    restore(copy.subList(0, 3));
    scene.cluster.addHost(copy.get(3));
    awaitPlacementOn(4);
    client.call(_ -> ids.verify(1));

    restore(copy.subList(0, 3));
    scene.cluster.addHost(copy.get(3));
    awaitPlacementOn(4);
    List<String> forEveryNode = IntStream.range(0, 200).mapToObj(row -> "new-" + row).toList();
    LoadResult load = client.call(_ -> ids.load(Strings.of(forEveryNode)).result());
    assertThat(load.strikes()).as("strikes against the fourth node's former address").isZero();
  }

  @Test
  void itOutlivesTheLeaderThatWasItsOnlyAddress() {
    Host leader = scene.cluster.leader().orElseThrow();
    Scene.Client lone = scene.new Client(leader.address());
    Dictionary kept = lone.open();

    leader.losePower();

    assertThat(lone.<Long>call(_ -> scene.load(kept))).isEqualTo(2);
  }

  @Test
  void itReadsItsPinsWithNoLeaderAfterReplicasHaveMoved() {
    IntStream.range(0, 4).forEach(_ -> scene.cluster.addHost());
    awaitPlacementOn(8);
    scene.host(1).losePower();
    scene.host(2).losePower();
    scene.world.runFor(Duration.ofSeconds(5));
    assertThat(readTheFirstVersion()).isEqualTo(40);
  }
}

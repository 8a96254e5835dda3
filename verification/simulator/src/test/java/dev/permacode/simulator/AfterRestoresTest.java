package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Restores and copies that lose nothing, and what the operator then meets. */
class AfterRestoresTest {
  private static final Duration A_WHILE = Duration.ofSeconds(10);

  private final Scene scene = new Scene(1, 6, 3, 24, 64 << 20, true);
  private final List<Drive.Image> backups;

  AfterRestoresTest() {
    scene.world.allowLoggedErrors(true);
    assertThat(load(scene.new Client())).isCompleted();
    backups = scene.copyDisks().stream().map(Drive.Image::copied).toList();
  }

  private CompletableFuture<Long> load(Scene.Client client) {
    var load = scene.finish(client.start(it -> scene.load(it.dictionary(Cluster.DICTIONARY))));
    scene.world.runFor(A_WHILE);
    return load;
  }

  private void restartVotersWith(List<Drive.Image> disks) {
    IntStream.range(0, 3).forEach(node -> scene.host(node).stopWith(disks.get(node)));
    scene.cluster.hosts().forEach(Host::startIfDown);
  }

  private void assertLoadsWaitForTheOperatorsWord() {
    assertThat(load(scene.new Client()).exceptionNow()).hasMessageContaining("--nothing-lost");
    scene.new Client().call(Permacode::resumeWithNothingLost);
    assertThat(load(scene.new Client())).isCompleted();
  }

  @Test
  void puttingTheNewestFoldersBackLeavesTheStopThatTheThirdVoterRecorded() {
    assertThat(load(scene.new Client())).isCompleted();
    List<Drive.Image> newest = scene.copyDisks();
    restartVotersWith(List.of(backups.get(0), backups.get(1), newest.get(2)));
    assertThat(load(scene.new Client()).exceptionNow()).hasMessageContaining("--nothing-lost");

    restartVotersWith(List.of(newest.get(0), newest.get(1), scene.copyDisks().get(2)));

    assertLoadsWaitForTheOperatorsWord();
  }

  /** As after a change of owner under an overlay, which copies each file up. */
  @Test
  void filesThatOnlyHaveNewTimesOfBirthStopLoads() {
    restartVotersWith(backups);

    assertLoadsWaitForTheOperatorsWord();
  }

  @Test
  void aCopyThatLacksAVoterIsNotToldToStartItAtTheOriginalsAddress() {
    List<Address> staging =
        IntStream.range(0, 3).mapToObj(node -> new Address("s" + node, 7000)).toList();
    for (int node : List.of(0, 2)) {
      // Two nodes may by chance hold every shard.
      backups.get(node).files().keySet().removeIf(name -> name.endsWith(".pack"));
      scene.cluster.addHost(staging.get(node), backups.get(node), staging);
    }
    scene.world.runFor(A_WHILE);
    Scene.Client operator = scene.new Client(staging);

    assertThat(operator.call(Permacode::status).problems().toString())
        .contains(
            "never call a former address", "'permacode resume --nothing-lost --without n1:7000'")
        .doesNotContain("Start the voters that are down");
    operator.allowResumeWithout(scene.host(1));

    // The catalog opens, and finds that the copy has none of the nodes that hold the shards.
    assertThat(scene.finish(operator.start(Permacode::resumeWithNothingLost)).exceptionNow())
        .hasMessageContaining("No running node");
    assertThat(load(scene.new Client())).isCompleted();
    assertThat(scene.new Client().call(Permacode::status).problems()).isEmpty();
  }

  @Test
  void survivingVersionsAreReadThoughTheirReplicasHaveMovedSinceTheBackup() {
    for (int node = 3; node < 6; node++) {
      Address leaving = scene.host(node).address();
      scene.new Client()
          .call(
              it -> {
                it.drain(leaving);
                return true;
              });
    }
    scene.awaitStatus(
        status -> status.nodes().stream().allMatch(it -> !it.draining() || it.replicas() == 0));
    scene.world.runFor(Duration.ofMinutes(1));
    List<Drive.Image> data = scene.copyDisks();
    IntStream.range(3, 6).forEach(node -> scene.host(node).losePower());
    restartVotersWith(
        IntStream.range(0, 3)
            .mapToObj(node -> OldCatalogTest.mix(backups.get(node), data.get(node)))
            .toList());
    long start = scene.world.nanos();
    Strings rows = Strings.of(IntStream.range(0, 40).mapToObj(row -> "1-" + row).toList());

    var read =
        scene.finish(
            scene.new Client().start(it -> it.dictionary(Cluster.DICTIONARY).at(1).find(rows)));

    assertThat(read).isCompleted();
    assertThat(read.resultNow().array()).doesNotContain(Codes.NONE).doesNotHaveDuplicates();
    assertThat(scene.since(start)).isLessThan(A_WHILE);
  }
}

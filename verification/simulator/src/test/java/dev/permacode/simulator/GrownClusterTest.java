package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster has grown from one voter to three, and the first is restored from before that. */
class GrownClusterTest {
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  /** The first machine leads alone, while the later voters are paused. */
  private static final class Restore {
    final Scene scene;
    final List<Address> seeds;
    final List<Host> later;
    Host first;

    Restore(long seed, boolean isCopy) {
      this(seed, isCopy, false);
    }

    Restore(long seed, boolean isCopy, boolean wasResumed) {
      scene = new Scene(seed, 3, 1, 4, 64 << 20);
      scene.world.allowLoggedErrors(true);
      if (wasResumed) {
        scene.new Client().call(it -> it.resume(Cluster.DICTIONARY, 10));
      }
      scene.world.runFor(A_WHILE);
      Drive.Image backup = scene.host(0).drive().imageAfterPowerLoss();
      seeds = scene.cluster.hosts().stream().map(Host::address).toList();
      List<Host> grown =
          List.copyOf(scene.cluster.hosts()).stream()
              .map(host -> restart(host, host.drive().imageAfterPowerLoss(), seeds))
              .toList();
      scene.awaitStatus(status -> voters(status) == 3);
      scene.new Client().call(it -> scene.load(it.create("later")));
      scene.new Client().call(it -> scene.load(it.dictionary(Cluster.DICTIONARY)));
      scene.world.runFor(A_WHILE);

      later = grown.subList(1, 3);
      later.forEach(host -> host.process().pause());
      first = restart(grown.getFirst(), isCopy ? backup.copied() : backup, seeds.subList(0, 1));
      scene.world.runFor(A_WHILE);
    }

    Host restart(Host host, Drive.Image disk, List<Address> itsSeeds) {
      host.retire();
      return scene.cluster.addHost(host.address(), disk, itsSeeds);
    }

    void wakeTheLaterVoters() {
      later.forEach(host -> host.process().resume());
      scene.world.runFor(A_WHILE);
    }

    void startTheFirstWithNoCatalog() {
      Drive.Image data = OldCatalogTest.mix(Drive.Image.EMPTY, first.drive().durableImage());
      first = restart(first, data, seeds);
    }

    long load(String name) {
      return scene.new Client().call(it -> scene.load(it.dictionary(name)));
    }

    String problems() {
      return scene.new Client().call(Permacode::status).problems().toString();
    }
  }

  private static long voters(ClusterStatus status) {
    return status.nodes().stream().filter(it -> it.voter()).count();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 9, 28})
  void theFirstGivesWayToTheLaterVotersOnceTheyAreInReach(long seed) {
    Restore restore = new Restore(seed, seed % 2 == 0);
    Scene scene = restore.scene;
    restore.wakeTheLaterVoters();
    assertThat(restore.load("later")).isEqualTo(2);
    assertThat(restore.problems()).contains("catalog/ away").doesNotContain("lost dictionary");

    // More seeds alone don't put it back in the lead.
    Drive.Image forked = restore.first.drive().durableImage();
    restore.first = restore.restart(restore.first, forked, restore.seeds);
    scene.world.runFor(A_WHILE);
    assertThat(restore.load("later")).isEqualTo(3);

    restore.startTheFirstWithNoCatalog();
    scene.awaitStatus(status -> voters(status) == 3 && status.problems().isEmpty());
    assertThat(restore.load("later")).isEqualTo(4);
  }

  /** They are at their gates, which they can't pass without the first. */
  @Test
  void laterVotersThatHaveRestartedKeepTheirHistoryForAnOperator() {
    Restore restore = new Restore(1, true);
    restore.later.forEach(Host::losePower);
    restore.later.forEach(Host::startIfDown);
    restore.scene.world.runFor(A_WHILE);
    assertThat(restore.problems()).contains("are stopped", "Don't delete them");

    restore.startTheFirstWithNoCatalog();
    restore.scene.world.runFor(A_WHILE);

    assertThat(restore.load("later")).isEqualTo(2);
  }

  /** A restore that doesn't show lets it commit alone, and its node then tells the later voters. */
  @Test
  void whatItHasConfirmedMeanwhileStopsTheirLoads() {
    Restore restore = new Restore(1, false);
    DictionaryOptions single = DictionaryOptions.defaults().withShards(4).withReplicas(1);
    restore.scene.new Client().call(it -> restore.scene.load(it.create("alone", single)));
    restore.wakeTheLaterVoters();

    assertThat(restore.problems())
        .contains("Loads into 'later' are stopped", "lost dictionary", "Don't delete them");
    assertThat(restore.first.drive().packs()).isNotEmpty();
  }

  /** The later voters know nothing of that word, and would undo it. */
  @Test
  void butNotOnceItsHistoryHasBeenResumed() {
    Restore restore = new Restore(1, true);
    restore.scene.new Client().call(it -> it.resume(Cluster.DICTIONARY, 1000));
    restore.wakeTheLaterVoters();

    assertThat(restore.load(Cluster.DICTIONARY)).isEqualTo(2);
    assertThat(restore.problems()).contains("Don't delete them").doesNotContain("delete the files");
  }

  @Test
  void norIfTheirWordThenStopsItAgain() {
    Restore restore = new Restore(1, true);
    Scene.Client operator = restore.scene.new Client();
    operator.call(it -> it.resume(Cluster.DICTIONARY, 10));
    restore.wakeTheLaterVoters();

    assertThat(restore.problems()).contains("are stopped").doesNotContain("catalog/ away");
    operator.call(it -> it.resume(Cluster.DICTIONARY, 1000));
    assertThat(restore.load(Cluster.DICTIONARY)).isEqualTo(3);
  }

  /** The later voters' history has that resume too. */
  @Test
  void aResumeFromBeforeTheBackupDoesNotKeepItInTheLead() {
    Restore restore = new Restore(1, true, true);
    restore.wakeTheLaterVoters();

    assertThat(restore.load("later")).isEqualTo(2);
  }

  @Test
  void unlessAnotherHasFollowedTheRestore() {
    Restore restore = new Restore(1, true, true);
    restore.scene.new Client().call(it -> it.resume(Cluster.DICTIONARY, 20));
    restore.wakeTheLaterVoters();

    assertThat(restore.problems()).contains("are stopped").doesNotContain("catalog/ away");
  }
}

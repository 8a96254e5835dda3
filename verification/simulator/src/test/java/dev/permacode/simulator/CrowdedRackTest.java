package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Settings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first nodes, which are most of the voters, share a rack. Each other node has its own. */
class CrowdedRackTest {
  private static Scene scene(int nodes, int voters) {
    Duration never = Duration.ofDays(1);
    Settings settings =
        new Settings(
            nodes,
            voters,
            4,
            3,
            Settings.SEED_WITH_RACKS,
            64,
            1,
            1 << 30,
            never,
            never,
            never,
            true);
    return new Scene(1, settings);
  }

  private static long votesInCrowdedRack(ClusterStatus status) {
    return status.nodes().stream().filter(it -> it.voter() && it.rack().equals("n0")).count();
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "7, 5"})
  void aVoteLeavesUnaskedAndLoadsThenOutliveTheRack(int nodes, int voters) {
    Scene scene = scene(nodes, voters);
    scene.awaitStatus(it -> votesInCrowdedRack(it) == voters / 2 && it.problems().isEmpty());

    scene.cluster.hosts().subList(0, voters / 2 + 1).forEach(Host::losePower);

    Scene.Client client = scene.new Client();
    Dictionary ids = client.open();
    assertThat(client.<Long>call(_ -> scene.load(ids))).isOne();
  }

  /** A node loses its power, or is cut off, at each moment of the move. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aFaultDuringTheMoveOnlyDelaysIt(int victim) {
    for (int micros = 0; micros < 40_000; micros += 2_500) {
      Scene scene = scene(4, 3);
      Scene.Client client = scene.new Client();
      Dictionary ids = client.open();
      assertThat(scene.world.runUntil(scene.host(3)::isVoter, Scene.LIMIT)).isTrue();
      var load = client.start(_ -> scene.load(ids));
      scene.world.runFor(Duration.ofNanos(1000L * micros));

      Host host = scene.host(victim);
      if (micros % 5_000 == 0) {
        host.losePower();
      } else {
        scene
            .cluster
            .hosts()
            .forEach(other -> scene.cluster.network.cut(host.name(), other.name()));
      }
      scene.world.runFor(Duration.ofSeconds(4));
      scene.cluster.network.mendAll();
      host.startIfDown();

      assertThat(scene.finish(load)).isCompletedWithValue(1L);
      scene.awaitStatus(
          it ->
              votesInCrowdedRack(it) == 1
                  && it.problems().stream().noneMatch(why -> why.contains("voters")));
      assertThat(client.<Long>call(_ -> scene.load(ids))).isEqualTo(2);
    }
  }

  @Test
  void statusNamesTheRackUntilThereIsANodeToTakeTheVote() {
    Scene scene = scene(3, 3);
    scene.world.runFor(Duration.ofSeconds(20));
    assertThat(scene.new Client().call(Permacode::status).problems())
        .anyMatch(it -> it.contains("rack n0, which has 2 of the catalog's 3 voters. Add nodes"));

    scene.cluster.addHost();

    scene.awaitStatus(
        it ->
            votesInCrowdedRack(it) == 1
                && it.problems().stream().noneMatch(why -> why.contains("voters")));
  }

  @Test
  void noVoteMovesWhileAVoterIsDown() {
    Scene scene = scene(3, 3);
    scene.host(2).losePower();
    scene.world.runFor(Duration.ofSeconds(5));

    scene.cluster.addHost();
    scene.world.runFor(Duration.ofSeconds(30));

    assertThat(votesInCrowdedRack(scene.new Client().call(Permacode::status))).isEqualTo(2);
  }
}

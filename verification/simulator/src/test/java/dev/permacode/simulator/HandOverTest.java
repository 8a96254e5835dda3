package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader and some other voters lose their way to the witness, as one zone would. */
class HandOverTest {
  @ParameterizedTest
  @CsvSource({"5, 2, 1", "5, 2, 2", "5, 4, 3", "3, 2, 4", "3, 2, 5"})
  void theLeadGoesStraightToAVoterThatReachesIt(int voters, int cutOff, long seed) {
    Scene scene = new Scene(seed, voters, voters, 1, 1 << 30, true);
    Scene.Client client = scene.new Client();
    Dictionary ids = client.open();
    client.call(_ -> scene.load(ids));
    Host leader = scene.cluster.leader().orElseThrow();
    List<Host> zone =
        Stream.concat(Stream.of(leader), scene.cluster.hosts().stream())
            .distinct()
            .limit(cutOff)
            .toList();

    zone.forEach(scene.cluster.witness::cutOff);
    var _ = client.start(_ -> scene.load(ids));
    scene.world.runUntil(
        () -> !scene.cluster.leader().orElse(leader).equals(leader), Duration.ofSeconds(40));

    assertThat(scene.cluster.leader().orElseThrow()).isNotIn(zone);
    assertThat(client.<Long>call(_ -> scene.load(ids))).isGreaterThan(1);
  }

  /** A voter that has just started, or woken, has had no time to find the witness silent. */
  @ParameterizedTest
  @CsvSource({"true, 1", "true, 2", "false, 3", "false, 4"})
  void theLeadStaysWhileNoVoterHasShownThatItReachesIt(boolean restarts, long seed) {
    Scene scene = new Scene(seed, 3, 3, 1, 1 << 30, true);
    Scene.Client client = scene.new Client();
    Dictionary ids = client.open();
    client.call(_ -> scene.load(ids));
    Host leader = scene.cluster.leader().orElseThrow();
    Host follower =
        scene.cluster.hosts().stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow();
    Duration outage = Duration.ofSeconds(40);
    if (!restarts) {
      follower.process().pause();
    }

    scene.cluster.witness.setHealth(SimWitness.Health.HANGING);
    var _ = client.start(_ -> scene.load(ids));
    scene.world.runFor(outage);
    if (restarts) {
      follower.losePower();
      follower.startIfDown();
    } else {
      follower.process().resume();
    }

    assertThat(
            scene.world.runUntil(
                () -> !scene.cluster.leader().orElse(leader).equals(leader), outage))
        .isFalse();
    assertThat(client.<Long>call(_ -> ids.latest().version())).isOne();
  }
}

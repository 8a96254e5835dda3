package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A voter and the witness go back together, while the leader is down. */
class RestoredWitnessTest extends OperatedCluster {
  private final SimWitness witness = cluster.witness;
  private final Host leader;
  private final List<Host> followers;

  RestoredWitnessTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    assertThat(load(IDS, "apple")).isEqualTo(1);
    scene.world.runFor(Duration.ofSeconds(2));
    leader = cluster.leader().orElseThrow();
    followers = cluster.hosts().stream().filter(it -> !it.equals(leader)).toList();
  }

  /**
   * One voter and the witness go back to snapshots that don't show. Only the leader, which is down,
   * and that voter's lost disk had banana.
   */
  private void restoreAVoterAndTheWitness(Runnable afterTheSnapshots) {
    Drive.Image old = followers.getFirst().drive().imageAfterPowerLoss();
    Map<String, byte[]> oldWitness = Map.copyOf(witness.files());
    afterTheSnapshots.run();
    followers.getLast().losePower();
    assertThat(load(IDS, "banana")).isEqualTo(2);
    leader.losePower();
    followers.getFirst().stopWith(old);
    witness.files().putAll(oldWitness);
    followers.forEach(Host::startIfDown);
  }

  @Test
  void aVoterThatKnewTheWitnessToBeFurtherAllowsNoFenceEvenAfterARestart() {
    restoreAVoterAndTheWitness(
        () -> {
          assertThat(load(IDS, "apple")).isEqualTo(1);
          scene.world.runFor(Duration.ofSeconds(1));
        });

    assertThat(failure(Kind.UNAVAILABLE, it -> load(it, IDS, "cherry"))).contains("an old copy");
    assertThat(witness.fences()).isZero();
    leader.startIfDown();
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  @Test
  void norDoesAWitnessWhoseFilesWereCopiedBack() {
    restoreAVoterAndTheWitness(followers.getLast()::losePower);
    witness.becomeACopy();

    assertThat(failure(Kind.UNAVAILABLE, it -> load(it, IDS, "cherry"))).contains("an old copy");
    leader.startIfDown();
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  @Test
  void aWitnessThatWasMovedAllowsFencesOnceALeaderHasWrittenToIt() {
    cluster.hosts().forEach(Host::losePower);
    witness.becomeACopy();
    cluster.hosts().forEach(Host::startIfDown);
    assertThat(load(IDS, "banana")).isEqualTo(2);

    cluster.hosts().forEach(Host::losePower);
    followers.forEach(Host::startIfDown);

    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  /**
   * A lasting limit: after snapshots of whole devices, the two that answer and the witness are just
   * as a restart would have left them.
   */
  @Test
  void ifItHasBeenAwaySinceTheSnapshotsOnlyAClientOrTheReturningNodeCanTell() {
    Scene.Client lasting = scene.new Client();
    Dictionary ids = lasting.open();
    restoreAVoterAndTheWitness(
        () -> {
          followers.getLast().losePower();
          lasting.call(_ -> ids.load(Strings.of(List.of("apple"))));
        });

    assertThat(scene.finish(lasting.start(_ -> scene.load(ids))))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("This client has seen");
    assertThat(load(IDS, "cherry")).as("the code of banana").isEqualTo(2);
    leader.startIfDown();
    scene.world.runFor(A_WHILE);
    failure(Kind.HALTED, it -> load(it, IDS, "date"));
  }
}

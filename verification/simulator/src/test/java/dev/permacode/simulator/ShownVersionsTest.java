package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Voters that are cut off or left behind answer readers, and no later answer is an older one. */
class ShownVersionsTest extends OperatedCluster {
  private final Host leader = cluster.leader().orElseThrow();
  private final Host follower =
      cluster.hosts().stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow();

  ShownVersionsTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    load(IDS, "apple");
    scene.world.runFor(A_WHILE);
  }

  private void cutOff(Host host) {
    for (Host other : cluster.hosts().stream().filter(it -> !it.equals(host)).toList()) {
      cluster.network.cut(host.name(), other.name());
      cluster.network.cut(other.name(), host.name());
    }
  }

  /** No later write gets an answer either. */
  private List<Runnable> commitVersion2AndLoseTheWritesAnswer() {
    List<Runnable> writes = cluster.witness.detainSwaps();
    assertThat(scene.new Client().start(it -> load(it, IDS, "banana"))).isNotDone();
    assertThat(scene.world.runUntil(() -> !writes.isEmpty(), Scene.LIMIT)).isTrue();
    scene.world.runFor(Duration.ofMillis(300));
    return writes;
  }

  private void showVersion2BehindACut() {
    commitVersion2AndLoseTheWritesAnswer().getFirst().run();
    cutOff(follower);
    Scene.Client reader = scene.new Client(follower.address());
    assertThat(reader.call(it -> it.dictionary(IDS).at(2)).size()).isEqualTo(2);
  }

  private void assertThatTheLatestWaitsForIt() {
    assertThat(leader.leadingTerm()).isPositive();
    CompletableFuture<Long> latest =
        scene.new Client(leader.address()).start(it -> it.dictionary(IDS).latest().version());
    scene.world.runFor(Duration.ofSeconds(2));
    cluster.witness.setHealth(Health.SOUND);
    cluster.witness.endDetention();
    assertThat(scene.finish(latest)).isCompletedWithValue(2L);
  }

  @Test
  void aLeaderThatReadsAWriteInTheWitnessCallsNoEarlierVersionTheLatest() {
    showVersion2BehindACut();

    assertThatTheLatestWaitsForIt();
  }

  @Test
  void norDoesOneThatHearsEveryVoterInstead() {
    showVersion2BehindACut();

    cluster.witness.setHealth(Health.FAILING);
    cluster.network.mendAll();

    assertThatTheLatestWaitsForIt();
  }

  @Test
  void evenIfThatVoterHasRestartedSince() {
    showVersion2BehindACut();

    cluster.witness.setHealth(Health.FAILING);
    cluster.network.mendAll();
    follower.losePower();
    follower.startIfDown();
    scene.world.runFor(Duration.ofSeconds(3));

    assertThatTheLatestWaitsForIt();
  }

  @Test
  void aVersionThatNobodyHasShownHoldsUpNoReader() {
    commitVersion2AndLoseTheWritesAnswer().getFirst().run();
    cluster.witness.setHealth(Health.FAILING);

    assertThat(call(it -> it.dictionary(IDS).latest()).version()).isEqualTo(1);
  }

  @Test
  void norDoesOneThatARestartedVoterFindsTheWitnessToLack() {
    commitVersion2AndLoseTheWritesAnswer();
    follower.losePower();
    follower.startIfDown();
    scene.world.runFor(Duration.ofSeconds(4));

    assertThat(call(it -> it.dictionary(IDS).latest()).version()).isEqualTo(1);
  }

  @Test
  void votersThatAResumeHasGoneOnWithoutCallNoOldVersionTheLatest() {
    cutOff(follower);
    scene.world.runFor(Duration.ofSeconds(2));
    Scene.Client operator = scene.new Client(follower.address());
    operator.allowResumeWithout(
        cluster.hosts().stream().filter(it -> !it.equals(follower)).toArray(Host[]::new));
    operator.call(it -> it.resume(IDS, 5));

    assertThat(scene.new Client(leader.address()).call(it -> it.dictionary(IDS).latest()).size())
        .isEqualTo(5);
  }

  @Test
  void aRestartedVoterWhoseFellowsAreGoneShowsNoVersionThatWasGivenUp() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    scene.world.runFor(A_WHILE);
    Host survivor = scene.host(0);
    List<Host> others = cluster.hosts().subList(1, 3);
    survivor.losePower();
    List.of(1, 2).forEach(it -> scene.host(it).stopWith(old.get(it)));
    others.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    Scene.Client operator = scene.new Client();
    operator.allowResumeWithout(survivor);
    operator.call(it -> it.resume(IDS, 5));

    others.forEach(it -> it.stopWith(Drive.Image.EMPTY));
    cluster.hosts().forEach(Host::startIfDown);

    assertThat(scene.finish(scene.new Client().start(it -> it.dictionary(IDS).at(2).size())))
        .isCompletedExceptionally();
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Versions that are committed while the witness is slow, late or away. */
class UnwitnessedVersionTest extends OperatedCluster {
  private final SimWitness witness = cluster.witness;

  UnwitnessedVersionTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    assertThat(load(IDS, "apple")).isEqualTo(1);
    scene.world.runFor(A_WHILE);
  }

  private void commitUnconfirmed() {
    witness.setHealth(Health.HANGING);
    failure(Kind.OUTCOME_UNKNOWN, it -> load(it, IDS, "banana"));
  }

  private void assertThatOnlyTheFirstVersionIsShown() {
    assertThat(scene.finish(scene.new Client().start(it -> it.dictionary(IDS).at(2))))
        .isCompletedExceptionally();
    assertThat(call(it -> it.dictionary(IDS).at(1)).size()).isEqualTo(1);
  }

  @Test
  void aLeaderThatHasNeverReachedTheWitnessShowsOnlyWhatItHad() {
    commitUnconfirmed();
    restore(scene.copyDisks());
    assertThatOnlyTheFirstVersionIsShown();

    witness.setHealth(Health.SOUND);
    assertThat(call(it -> it.dictionary(IDS).at(2)).size()).isEqualTo(2);
  }

  @Test
  void soDoesALoneSurvivor() {
    commitUnconfirmed();
    cluster.hosts().forEach(Host::losePower);
    scene.host(0).startIfDown();
    scene.world.runFor(A_WHILE);

    // It hears neither a leader nor the witness, and so has no lease.
    assertThat(scene.finish(scene.new Client().start(it -> it.dictionary(IDS).at(2))))
        .isCompletedExceptionally();

    witness.setHealth(Health.SOUND);
    assertThatOnlyTheFirstVersionIsShown();
  }

  @Test
  void soDoesADictionaryThatIsStoppedForAnothersLoss() {
    create("other");
    scene.world.runFor(A_WHILE);
    List<Drive.Image> before = scene.copyDisks();
    witness.detainSwaps();
    failure(Kind.OUTCOME_UNKNOWN, it -> load(it, IDS, "banana"));
    List<Drive.Image> unconfirmed = scene.copyDisks();
    cluster.hosts().forEach(Host::losePower);
    witness.endDetention();
    restore(before);
    load("other", "x");
    restore(unconfirmed);
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);

    failure(Kind.HALTED, it -> it.dictionary(IDS).at(2));
    assertThatOnlyTheFirstVersionIsShown();
    run(it -> it.dictionary(IDS).rule());
  }

  @Test
  void aStoppedOneShowsAVersionThatTheWitnessHasGoneBeyond() {
    commitUnconfirmed();
    List<Drive.Image> unnoted = scene.copyDisks();
    witness.setHealth(Health.SOUND);
    assertThat(load(IDS, "cherry")).isEqualTo(3);
    restore(unnoted);

    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(call(it -> it.dictionary(IDS).at(2)).size()).isEqualTo(2);
  }

  @Test
  void noLoadBeginsOnOne() {
    witness.setHealth(Health.HANGING);
    CompletableFuture<Long> banana = scene.new Client().start(it -> load(it, IDS, "banana"));
    scene.world.runFor(Duration.ofSeconds(1));
    CompletableFuture<Long> base =
        scene.new Client()
            .start(it -> it.dictionary(IDS).begin(LoadOptions.defaults()).base().version());
    scene.world.runFor(Duration.ofSeconds(5));
    assertThat(base).isNotDone();

    witness.setHealth(Health.SOUND);
    assertThat(scene.finish(banana)).isCompletedWithValue(2L);
    assertThat(scene.finish(base)).isCompletedWithValue(2L);
  }

  private void losePowerAsAWriteLands() {
    CompletableFuture<Long> banana = scene.new Client().start(it -> load(it, IDS, "banana"));
    int writes = witness.writes();
    assertThat(scene.world.runUntil(() -> witness.writes() > writes, Scene.LIMIT)).isTrue();
    cluster.hosts().forEach(Host::losePower);
    assertThat(scene.finish(banana)).isCompletedExceptionally();
  }

  @Test
  void aWriteThatNobodyWasToldOfStopsTheFoldersFromBeforeIt() {
    List<Drive.Image> old = scene.copyDisks();
    losePowerAsAWriteLands();
    restore(old);

    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
  }

  @Test
  void aWriteThatLandsAfterAnotherHistoryWasConfirmedStopsNothing() {
    List<Drive.Image> old = scene.copyDisks();
    List<Runnable> late = witness.detainSwaps();
    CompletableFuture<Long> banana = scene.new Client().start(it -> load(it, IDS, "banana"));
    assertThat(scene.world.runUntil(() -> !late.isEmpty(), Scene.LIMIT)).isTrue();
    cluster.hosts().forEach(Host::losePower);
    assertThat(scene.finish(banana)).isCompletedExceptionally();
    witness.endDetention();
    restore(old);
    assertThat(load(IDS, "cherry")).isEqualTo(2);

    late.forEach(Runnable::run);
    restore(scene.copyDisks());
    assertThat(load(IDS, "banana")).isEqualTo(3);
    assertThat(load(IDS, "cherry")).isEqualTo(2);
  }

  @Test
  void aVoterThatWasGivenUpBehindACutShowsNoVersionThatWasGivenUp() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    scene.world.runFor(A_WHILE);
    for (int other : List.of(1, 2)) {
      cluster.network.cut(scene.host(0).name(), scene.host(other).name());
      cluster.network.cut(scene.host(other).name(), scene.host(0).name());
      scene.host(other).stopWith(old.get(other));
    }
    cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    Scene.Client operator =
        scene.new Client(List.of(scene.host(1).address(), scene.host(2).address()));
    operator.allowResumeWithout(scene.host(0));
    operator.call(it -> it.resume(IDS, 5));
    scene.world.runFor(Duration.ofSeconds(2));

    Scene.Client reader = scene.new Client(scene.host(0).address());
    assertThat(reader.call(it -> it.dictionary(IDS).at(2)).size()).isEqualTo(5);
  }

  @Test
  void aLeaderThatAloneCannotWriteACommittedVersionHandsOver() {
    witness.unmountOn(cluster.leader().orElseThrow());
    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  @Test
  void soDoesOneThatCanStillReadIt() {
    witness.makeReadOnlyOn(cluster.leader().orElseThrow());
    assertThat(call(Permacode::status).problems()).anyMatch(it -> it.contains("read-only"));

    scene.world.runFor(Scene.LIMIT);

    assertThat(load(IDS, "banana")).isEqualTo(2);
    assertThat(witness.files().keySet()).noneMatch(it -> it.endsWith(".trial"));
  }

  @Test
  void butNotIfNoVoterCanWriteIt() {
    Host leader = cluster.leader().orElseThrow();
    long term = leader.leadingTerm();
    cluster.hosts().forEach(witness::makeReadOnlyOn);
    call(Permacode::status);

    scene.world.runFor(Scene.LIMIT.multipliedBy(2));

    assertThat(leader.leadingTerm()).isEqualTo(term);
    assertThat(call(it -> it.dictionary(IDS).latest()).version()).isEqualTo(1);
  }

  @Test
  void aSlowWitnessCostsOnlyTime() {
    witness.slowDown(Duration.ofMillis(400));
    create("new");
    call(it -> importPair(it, "new", "apple", 1));
    call(it -> it.resume("new"));
    erase("apple");
    run(it -> it.rename("new", "newer"));
    assertThat(call(Permacode::status).problems()).isEmpty();
    List<Drive.Image> old = scene.copyDisks();
    call(it -> it.drop("newer"));
    restore(old);
    assertThat(stateOf("newer")).isEqualTo(State.STOPPED);
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.permacode.backup.Watcher;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.io.File;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A resume lifts only what it was asked to, and one that is refused changes nothing. */
class HoldsAndStopsTest extends OperatedCluster {
  HoldsAndStopsTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
  }

  @Test
  void aRestoreThatIsNotResumedDeletesNoFilesOfAStoppedDictionary() {
    load(IDS, "apple");
    backUp(IDS);
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    List<Drive.Image> newest = scene.copyDisks();
    restoreCatalogs(old);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    failure(Kind.INVALID, it -> it.resume(IDS));
    scene.world.runFor(Scene.LIMIT);

    restoreCatalogs(newest);
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  @Test
  void norDoesAWholeCopyThatIsStoppedToo() {
    load(IDS, "apple");
    backUp(IDS);
    call(it -> restoreBackup(it, "next", 2, Watcher.NONE));
    create("other");
    List<Drive.Image> old = scene.copyDisks();
    load("other", "x");
    List<Drive.Image> newest = scene.copyDisks();
    restoreCatalogs(old);
    call(it -> it.drop(IDS));
    scene.world.runFor(A_WHILE);

    restoreCatalogs(newest);
    call(it -> it.resume(IDS, 1));
    assertThat(load(IDS, "apple")).isEqualTo(1);
  }

  @Test
  void theResumeOfAStopLeavesAHoldHoweverOftenItIsRun() {
    create("other");
    call(it -> importPair(it, IDS, "apple", 1));
    List<Drive.Image> old = scene.copyDisks();
    load("other", "x");
    restore(old);

    for (int run = 0; run < 2; run++) {
      call(it -> it.resume(IDS, 1));
      assertThat(stateOf(IDS)).isEqualTo(State.HELD);
    }
    call(it -> importPair(it, IDS, "banana", 2));
    call(it -> it.resume(IDS, 5));
    assertThat(load(IDS, "cherry")).isEqualTo(6);
  }

  @Test
  void neitherTheEndOfAHoldNorItsRepeatGivesUpTheWitness() {
    create("other");
    call(it -> importPair(it, IDS, "apple", 1));
    for (int run = 0; run < 2; run++) {
      cluster.witness.setHealth(Health.UNMOUNTED);
      assertThat(failure(Kind.UNAVAILABLE, it -> it.resume(IDS, 5))).contains("witness");
      cluster.witness.setHealth(Health.SOUND);
      assertThat(load("other", "x")).isEqualTo(1);
      call(it -> it.resume(IDS, 5));
    }
    assertThat(load(IDS, "banana")).isEqualTo(6);
  }

  @Test
  void aLostWitnessCanBeGivenUpWhileEveryDictionaryIsHeld() {
    call(it -> importPair(it, IDS, "apple", 1));
    cluster.witness.files().clear();
    call(Permacode::resumeWithNothingLost);
    assertThat(stateOf(IDS)).isEqualTo(State.HELD);
    call(it -> it.resume(IDS));
    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  @Test
  void aResumeThatTheWitnessRefusesGivesNoVoterUp() {
    load(IDS, "apple");
    leaveAloneAVoterThatMisses(() -> load(IDS, "banana"));

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");

    restore(scene.copyDisks());
    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  @Test
  void norDoesOneThatFollowsATryWhichTimedOutLongAgo() {
    load(IDS, "apple");
    Map<String, byte[]> earlier = Map.copyOf(cluster.witness.files());
    leaveAloneAVoterThatMisses(() -> load(IDS, "banana"));
    Map<String, byte[]> later = Map.copyOf(cluster.witness.files());
    cluster.witness.files().clear();
    cluster.witness.files().putAll(earlier);
    cluster.witness.setHealth(SimWitness.Health.HANGING);
    failure(Kind.UNAVAILABLE, it -> it.resume(IDS, 1));
    scene.world.runFor(A_WHILE);
    cluster.witness.setHealth(SimWitness.Health.SOUND);
    scene.world.runFor(A_WHILE);
    cluster.witness.files().putAll(later);

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");
  }

  @Test
  void oneThatALostRuleRefusesHasGivenThemUp() {
    leaveAloneAVoterThatMisses(
        () -> call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5))));
    Throwable refusal =
        scene.finish(scene.new Client().start(it -> it.resume(IDS, 0))).exceptionNow();
    assertThat(refusal).hasMessageContaining("--max-new 5");

    assertThat(cluster.leader()).isPresent();
  }

  private void leaveAloneAVoterThatMisses(Runnable change) {
    scene.world.runFor(A_WHILE);
    scene.host(0).losePower();
    change.run();
    cluster.hosts().forEach(Host::losePower);
    scene.host(0).startIfDown();
    scene.world.runFor(A_WHILE);
    scene.new Client().allowResumeWithout(scene.host(1), scene.host(2));
  }

  @Test
  void anAlterOfAHeldDictionaryReachesItsReaders() {
    call(it -> importPair(it, IDS, "7", 1));
    for (int run = 0; run < 2; run++) {
      call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER)));
      assertThat(call(it -> it.dictionary(IDS).latest().find(Strings.of(List.of("007")))).array())
          .containsExactly(1);
      assertThat(call(it -> it.dictionary(IDS).latest()).version()).isEqualTo(2);
      restore(scene.copyDisks());
    }
    assertThat(stateOf(IDS)).isEqualTo(State.HELD);
    call(it -> importPair(it, IDS, "08", 2));
    erase("7");
    backUp(IDS);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    call(it -> it.resume(IDS));
    assertThat(load(IDS, "8")).isEqualTo(2);
  }

  @Test
  void theAdminOfSomeDictionariesDoesNotGiveTheWitnessUp() {
    cluster.witness.setHealth(Health.UNMOUNTED);
    SimProcess admin = cluster.newClient("admin");
    CatalogClient catalog =
        new CatalogClient(
            admin, cluster.network.transportFor(admin), List.of(scene.host(0).address()));
    CatalogRequest.Resume word = new CatalogRequest.Resume(IDS, 1, 0, false, false).limited();
    CompletableFuture<Throwable> refusal = new CompletableFuture<>();
    admin.execute(() -> refusal.complete(catchThrowable(() -> catalog.call(word, A_WHILE))));

    assertThat(scene.finish(refusal).join()).hasMessageContaining("admin of the whole cluster");
  }

  private void failToRestoreAndLoseTheWitness() {
    load(IDS, "apple");
    backUp(IDS);
    call(it -> it.drop(IDS));
    assertThat(backup.toFile().listFiles((_, name) -> name.endsWith(".strings")))
        .allMatch(File::delete);
    assertThat(catchThrowable(() -> restoreBackupAs(IDS))).isNotNull();
    assertThat(stateOf(IDS)).isEqualTo(State.RESTORING);
    scene.world.runFor(A_WHILE);
    cluster.witness.files().clear();
  }

  @Test
  void anUnfinishedRestoreBarsNoNewWitness() {
    create("live");
    failToRestoreAndLoseTheWitness();
    assertThat(call(Permacode::resumeWithNothingLost)).containsOnlyKeys("live");
    assertThat(load("live", "x")).isEqualTo(1);
  }

  @Test
  void andCanBeDroppedWithoutOne() {
    failToRestoreAndLoseTheWitness();
    call(it -> it.drop(IDS));
    create("live");
    call(Permacode::resumeWithNothingLost);
    assertThat(load("live", "x")).isEqualTo(1);
  }

  @Test
  void anErasureIsNotDoneWhileADroppedOriginalKeepsTheValue() {
    load(IDS, "secret");
    backUp(IDS);
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    restore(old);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);

    assertThat(catchThrowable(() -> erase("secret"))).hasMessageContaining("has not been resumed");
    call(it -> it.resume(IDS, 2));
    erase("secret");
    assertThat(isOnAnyDisk("secret")).isFalse();
  }

  @Test
  void aRepeatedResumeUnderTheOldRuleLeavesTheHoldToo() {
    load(IDS, "apple");
    backUp(IDS);
    call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(6)));
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    List<Drive.Image> old = scene.copyDisks();
    call(it -> importPair(it, IDS, "banana", 2));
    restore(old);

    for (int run = 0; run < 2; run++) {
      call(it -> it.resumeUnderOldRule(IDS, 2));
      assertThat(stateOf(IDS)).isEqualTo(State.HELD);
    }
    call(it -> it.resume(IDS));
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }
}

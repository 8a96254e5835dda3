package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.WitnessState;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.SimWitness;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the witness adds, and what it costs when it is out of reach. No client remembers. */
class WitnessTest extends ScriptedCluster {
  private final SimWitness witness = cluster.witness;

  WitnessTest() {
    super(new Scene(1, 4, 3, 1, 1 << 30, true));
    assertThat(load(IDS, "apple")).isEqualTo(1);
  }

  private long latest() {
    return call(it -> it.dictionary(IDS).latest().version());
  }

  @Test
  void itsHeadsRefuseTooLowAWord() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    load(IDS, "cherry");
    restore(old);
    assertThat(failure(Kind.INVALID, Permacode::resumeWithNothingLost)).contains("up to 3");
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("up to 3");
    call(it -> it.resume(IDS, 3));
    restore(scene.copyDisks());
    assertThat(load(IDS, "date")).isEqualTo(4);
  }

  @Test
  void aLostVersionThatAddedNoCodeIsStillLost() {
    call(it -> it.resume(IDS, 1));
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "apple");
    restore(old);
    assertThat(failure(Kind.INVALID, Permacode::resumeWithNothingLost)).contains("a version 3");
  }

  @Test
  void theNewestFoldersCanBePutBack() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    List<Drive.Image> newest = scene.copyDisks();
    restore(old);
    failure(Kind.HALTED, it -> load(it, IDS, "cherry"));
    restore(newest);
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  /** Returns disks on which cherry has code 2, unconfirmed. The cluster goes on from before. */
  private List<Drive.Image> putAsideAnUnconfirmedLoad() {
    List<Drive.Image> old = scene.copyDisks();
    witness.setHealth(Health.HANGING);
    failure(Kind.OUTCOME_UNKNOWN, it -> load(it, IDS, "cherry"));
    List<Drive.Image> putAside = scene.copyDisks();
    cluster.hosts().forEach(Host::losePower);
    witness.setHealth(Health.SOUND);
    restore(old);
    return putAside;
  }

  @Test
  void aResumeKeepsNoCodeThatAnotherHistoryHasConfirmed() {
    List<Drive.Image> putAside = putAsideAnUnconfirmedLoad();
    assertThat(load(IDS, "banana")).isEqualTo(2);
    List<Drive.Image> confirmed = scene.copyDisks();
    restore(putAside);

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2)))
        .contains("After version 1 they gave code 2");
    failure(Kind.INVALID, it -> it.resume(IDS, 1000));
    failure(Kind.INVALID, Permacode::resumeWithNothingLost);
    failure(Kind.HALTED, it -> load(it, IDS, "cherry"));
    failure(Kind.HALTED, it -> it.dictionary(IDS).at(2));
    assertThat(this.<Long>call(it -> it.dictionary(IDS).at(1).size())).isEqualTo(1);

    restore(confirmed);
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  @Test
  void norOneThatWasConfirmedAndHasBeenRetiredSince() {
    List<Drive.Image> old = scene.copyDisks();
    List<Drive.Image> putAside = putAsideAnUnconfirmedLoad();
    assertThat(load(IDS, "banana")).isEqualTo(2);
    List<Drive.Image> confirmed = scene.copyDisks();
    restore(old);
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "date")).isEqualTo(3);

    restore(putAside);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 3))).contains("gave code 2");

    restore(confirmed);
    call(it -> it.resume(IDS, 3));
    assertThat(load(IDS, "banana")).isEqualTo(2);
    assertThat(load(IDS, "cherry")).isEqualTo(4);
  }

  @Test
  void norOneOfAnotherDictionaryOfItsName() {
    List<Drive.Image> old = scene.copyDisks();
    create("twice");
    witness.setHealth(Health.HANGING);
    failure(Kind.OUTCOME_UNKNOWN, it -> load(it, "twice", "cherry"));
    List<Drive.Image> putAside = scene.copyDisks();
    cluster.hosts().forEach(Host::losePower);
    witness.setHealth(Health.SOUND);
    restore(old);
    call(it -> it.resume(IDS, 1));
    create("twice");
    assertThat(load("twice", "banana")).isEqualTo(1);

    restore(putAside);
    assertThat(failure(Kind.INVALID, it -> it.resume("twice", 1))).contains("gave code 1");
  }

  @Test
  void theResumeOfAnotherDictionaryConfirmsNoFork() {
    create("other");
    List<Drive.Image> putAside = putAsideAnUnconfirmedLoad();
    assertThat(load(IDS, "banana")).isEqualTo(2);
    List<Drive.Image> confirmed = scene.copyDisks();
    restore(putAside);
    call(it -> it.resume("other", 0));
    assertThat(load("other", "date")).isEqualTo(1);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("gave code 2");

    restore(confirmed);
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  @Test
  void aConfirmedLoadThatARestoreReopensIsNotAbandoned() {
    List<Drive.Image> newest = restoreFromMidLoad();
    scene.world.runFor(cluster.settings.abandonAfter().multipliedBy(2));
    assertThatTheNewestCatalogRecoversIt(newest);
  }

  @Test
  void aConfirmedLoadThatARestoreReopensIsNotWithdrawn() {
    List<CatalogRequest.Report> reports = new ArrayList<>();
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof CatalogRequest.Report report) {
              reports.add(report);
            }
          }
        });
    List<Drive.Image> newest = restoreFromMidLoad();
    CatalogRequest.Report last = reports.getLast();
    SimProcess writer = cluster.newClient("writer");
    CatalogClient catalog =
        new CatalogClient(
            writer, cluster.network.transportFor(writer), List.of(scene.host(0).address()));
    writer.execute(
        () -> {
          try {
            catalog.call(new CatalogRequest.Withdraw(last.writer(), last.phase(), ""), A_WHILE);
          } catch (PermacodeException e) {
            e.rethrowUnless(Kind.UNAVAILABLE);
          }
        });
    scene.world.runFor(A_WHILE.multipliedBy(2));
    assertThatTheNewestCatalogRecoversIt(newest);
  }

  /** The snapshots have a load staged and open. It is confirmed, and the witness then fails. */
  private List<Drive.Image> restoreFromMidLoad() {
    long packs = durablePacks();
    CompletableFuture<Long> banana = scene.new Client().start(it -> load(it, IDS, "banana"));
    assertThat(scene.world.runUntil(() -> durablePacks() >= packs + 2, Scene.LIMIT)).isTrue();
    List<Drive.Image> midLoad = scene.copyDisks();
    assertThat(scene.finish(banana)).isCompletedWithValue(2L);
    List<Drive.Image> newest = scene.copyDisks();
    witness.setHealth(Health.FAILING);
    restore(midLoad);
    return newest;
  }

  private long durablePacks() {
    return cluster.hosts().stream()
        .flatMap(host -> host.drive().durableImage().files().keySet().stream())
        .filter(file -> file.endsWith(StoredFile.SUFFIX))
        .count();
  }

  private void assertThatTheNewestCatalogRecoversIt(List<Drive.Image> newest) {
    witness.setHealth(Health.SOUND);
    restoreCatalogs(newest);
    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  @Test
  void aRestoreThatLosesNothingNeedsNoOperator() {
    List<Drive.Image> old = scene.copyDisks();
    restore(scene.copyDisks());
    restore(old);
    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  @Test
  void theResumeOfOneDictionaryKeepsWhatAnotherHasLost() {
    create("other");
    List<Drive.Image> old = scene.copyDisks();
    load("other", "banana");
    restore(old);
    call(it -> it.resume(IDS, 1));
    restore(scene.copyDisks());
    assertThat(load(IDS, "cherry")).isEqualTo(2);

    restore(old);
    assertThat(failure(Kind.INVALID, it -> it.resume("other", 0))).contains("up to 1");
  }

  @Test
  void aDictionaryThatIsMadeAgainGoesOnAboveTheLostOnesCodes() {
    List<Drive.Image> old = scene.copyDisks();
    create("lost");
    load("lost", "banana");
    restore(old);
    assertThat(failure(Kind.HALTED, it -> load(it, IDS, "cherry"))).contains("'lost'");
    call(it -> it.resume(IDS, 1));
    restore(scene.copyDisks());
    create("lost");
    failure(Kind.HALTED, it -> load(it, "lost", "cherry"));
    assertThat(load(IDS, "cherry")).isEqualTo(2);
    failure(Kind.INVALID, it -> it.resume("lost", 0));
    call(it -> it.resume("lost", 1));
    assertThat(load("lost", "cherry")).isEqualTo(2);
  }

  @Test
  void aLostAlterShows() {
    create("numbers");
    List<Drive.Image> old = scene.copyDisks();
    call(it -> it.dictionary("numbers").alter(rule -> rule.withKind(ValueKind.INTEGER)));
    restore(old);
    assertThat(failure(Kind.INVALID, it -> it.resume("numbers", 0))).contains("lost an alter");
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILING", "HANGING", "UNMOUNTED"})
  void aPowerCutNeedsNoOperatorThoughTheWitnessIsLate(Health health) {
    witness.setHealth(health);
    restore(scene.copyDisks());
    assertThat(failure(Kind.UNAVAILABLE, it -> load(it, IDS, "banana"))).contains("witness");
    assertThat(this.<Long>call(it -> it.dictionary(IDS).at(1).size())).isEqualTo(1);
    witness.setHealth(Health.SOUND);
    assertThat(load(IDS, "banana")).isEqualTo(2);
    scene.awaitStatus(status -> status.problems().isEmpty());
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILING", "HANGING", "UNMOUNTED"})
  void whileItIsAwayLoadsWaitAndReadsUseWhatItHas(Health health) {
    scene.world.runFor(A_WHILE);
    witness.setHealth(health);
    CompletableFuture<Long> waiting = scene.new Client().start(it -> load(it, IDS, "banana"));
    scene.world.runFor(Duration.ofSeconds(5));
    ClusterStatus status = call(Permacode::status);
    assertThat(status.dictionaries().getFirst().version()).isEqualTo(2);
    assertThat(status.ready()).isFalse();
    assertThat(status.witness())
        .isEqualTo(health == Health.UNMOUNTED ? WitnessState.MISSING : WitnessState.DOWN);
    assertThat(status.problems().getFirst()).startsWith("Loads wait for the witness.");
    assertThat(latest()).isEqualTo(1);
    List<CompletableFuture<Long>> guesses =
        cluster.hosts().stream()
            .map(host -> scene.new Client(host.address()))
            .map(client -> client.start(it -> it.dictionary(IDS).at(2).size()))
            .toList();
    scene.world.runFor(Duration.ofSeconds(5));
    assertThat(waiting).isNotDone();
    assertThat(guesses).noneMatch(CompletableFuture::isDone);

    witness.setHealth(Health.SOUND);
    assertThat(scene.finish(waiting)).isCompletedWithValue(2L);
    assertThat(latest()).isEqualTo(2);
  }

  @Test
  void aVersionThatItLacksIsNotTheLatest() {
    scene.world.runFor(A_WHILE);
    witness.setHealth(Health.FAILING);
    CompletableFuture<Long> waiting = scene.new Client().start(it -> load(it, IDS, "banana"));
    scene.world.runFor(Duration.ofSeconds(5));

    assertThat(call(Permacode::status).dictionaries().getFirst().version()).isEqualTo(2);
    assertThat(latest()).isEqualTo(1);
    assertThat(waiting).isNotDone();
  }

  @Test
  void aVersionWhoseFailedWriteHasLandedIsShownByNoVoterWhileItIsNotTheLatest() {
    scene.world.runFor(A_WHILE);
    witness.cutOffWriters();
    assertThat(scene.new Client().start(it -> load(it, IDS, "banana"))).isNotDone();
    scene.world.runFor(Duration.ofSeconds(2));
    assertThat(witness.newestVersion(call(it -> it.dictionary(IDS).id()))).isEqualTo(2);

    List<CompletableFuture<Long>> guesses =
        cluster.hosts().stream()
            .map(host -> scene.new Client(host.address()))
            .map(client -> client.start(it -> it.dictionary(IDS).at(2).size()))
            .toList();
    scene.world.runFor(Duration.ofSeconds(2));

    assertThat(guesses).noneMatch(CompletableFuture::isDone);
    assertThat(latest()).isEqualTo(1);
  }

  @Test
  void aVoterWithNoLeaderShowsOnlyWhatItHas() {
    scene.world.runFor(A_WHILE);
    witness.setHealth(Health.HANGING);
    failure(Kind.OUTCOME_UNKNOWN, it -> load(it, IDS, "banana"));
    int leader = cluster.hosts().indexOf(cluster.leader().orElseThrow());
    scene.host(leader).losePower();
    scene.host((leader + 1) % 3).losePower();
    scene.world.runFor(A_WHILE);

    failure(Kind.UNAVAILABLE, it -> it.dictionary(IDS).at(2));

    // Only now can it get a lease.
    witness.setHealth(Health.SOUND);
    failure(Kind.UNAVAILABLE, it -> it.dictionary(IDS).at(2));
    assertThat(this.<Long>call(it -> it.dictionary(IDS).at(1).size())).isEqualTo(1);
  }

  @Test
  void aLeaderThatAloneHasLostItHandsOverAndIsNamed() {
    Host blind = cluster.leader().orElseThrow();
    witness.unmountOn(blind);
    scene.world.runFor(Scene.LIMIT.multipliedBy(2));
    assertThat(load(IDS, "banana")).isEqualTo(2);
    assertThat(call(Permacode::status).problems())
        .singleElement()
        .asString()
        .contains(blind.address() + ": Its witness /witness is not the cluster's");
  }

  /** The next could not say what is latest. */
  @ParameterizedTest
  @EnumSource(names = {"FAILING", "HANGING", "UNMOUNTED"})
  void noLeaderHandsOverWhileAllHaveLostIt(Health health) {
    witness.setHealth(health);
    scene.world.runFor(Scene.LIMIT.multipliedBy(2));
    assertThat(latest()).isEqualTo(1);
  }

  @Test
  void repairGoesOnWithoutIt() {
    witness.setHealth(Health.FAILING);
    Host holder =
        cluster.hosts().stream()
            .filter(host -> !host.drive().packs().isEmpty())
            .filter(host -> !cluster.leader().orElseThrow().equals(host))
            .findFirst()
            .orElseThrow();
    holder.stopWith(Drive.Image.EMPTY);
    holder.startIfDown();
    assertThat(scene.world.runUntil(() -> !holder.drive().packs().isEmpty(), Scene.LIMIT)).isTrue();
  }

  @Test
  void onlyAResumeReplacesOneThatIsLost() {
    create("other");
    witness.files().clear();
    restore(scene.copyDisks());
    failure(Kind.UNAVAILABLE, it -> load(it, IDS, "banana"));
    assertThat(witness.files()).isEmpty();
    assertThat(call(Permacode::resumeWithNothingLost)).containsOnlyKeys(IDS, "other");

    List<Drive.Image> old = scene.copyDisks();
    assertThat(load(IDS, "banana")).isEqualTo(2);
    restore(old);
    failure(Kind.HALTED, it -> load(it, IDS, "cherry"));
  }

  @Test
  void theWordOnOneDictionaryDoesNotVouchForAnother() {
    create("other");
    witness.files().clear();
    call(it -> it.resume(IDS, 1));
    failure(Kind.HALTED, it -> load(it, "other", "banana"));
  }

  @Test
  void aDamagedEntryVouchesForNothing() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    cluster.hosts().forEach(Host::losePower);
    witness.files().values().stream().filter(it -> it.length > 0).forEach(it -> it[0] ^= 1);
    restore(old);
    failure(Kind.UNAVAILABLE, it -> load(it, IDS, "cherry"));
  }

  @Test
  void aRestoreAtNewAddressesIsHeldToTheOriginalsHeads() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    cluster.hosts().forEach(Host::retire);
    Scene.Client operator = startAt("m", old);
    assertThat(scene.finish(operator.start(Permacode::resumeWithNothingLost)).exceptionNow())
        .hasMessageContaining("up to 2");
    operator.call(it -> it.resume(IDS, 2));
    assertThat(operator.<Long>call(it -> load(it, IDS, "cherry"))).isEqualTo(3);
  }

  @Test
  void andToADictionaryThatItLacksWhole() {
    List<Drive.Image> old = scene.copyDisks();
    create("lost");
    load("lost", "banana");
    cluster.hosts().forEach(Host::retire);
    Scene.Client operator = startAt("m", old);
    assertThat(scene.finish(operator.start(Permacode::resumeWithNothingLost)).exceptionNow())
        .hasMessageContaining("'lost'");
    operator.call(it -> it.resume(IDS, 1));
    operator.call(it -> it.create("lost", DictionaryOptions.defaults().withShards(1)));
    assertThat(scene.finish(operator.start(it -> load(it, "lost", "cherry"))).exceptionNow())
        .hasMessageContaining("codes up to 1");
  }

  @Test
  void aBackupFromBeforeAMoveIsHeldToWhatFollowedIt() {
    List<Drive.Image> old = scene.copyDisks();
    cluster.hosts().forEach(Host::retire);
    Scene.Client moved = startAt("m", old);
    moved.call(Permacode::resumeWithNothingLost);
    assertThat(moved.<Long>call(it -> load(it, IDS, "banana"))).isEqualTo(2);
    cluster.hosts().forEach(Host::retire);
    startAt("n", old);
    failure(Kind.HALTED, it -> load(it, IDS, "cherry"));
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  /** The other history's own disks all say that it is the only one. */
  @Test
  void ofTwoHistoriesThatBothRunOnlyOneConfirmsACode() {
    for (int round = 0; round < 8; round++) {
      Scene first = new Scene(round, 3, 3, 1, 1 << 30, true);
      first.world.allowLoggedErrors(true);
      Scene second = first.twin();
      // So that both have committed, and come to it at the same moment.
      first.cluster.witness.setHealth(Health.HANGING);
      first.world.after(A_WHILE, () -> first.cluster.witness.setHealth(Health.SOUND));
      List<CompletableFuture<Long>> loads =
          List.of(
              first.new Client().start(it -> load(it, IDS, "apple")),
              second.new Client().start(it -> load(it, IDS, "banana")));
      assertThat(loads.stream().map(first::finish).toList())
          .anyMatch(CompletableFuture::isCompletedExceptionally);
    }
  }

  @Test
  void loadsThatCommitTogetherShareAWrite() {
    List<String> names = IntStream.range(0, 12).mapToObj(each -> "d" + each).toList();
    names.forEach(this::create);
    Scene.Client client = scene.new Client();
    List<Dictionary> all = names.stream().map(n -> client.call(it -> it.dictionary(n))).toList();
    int before = witness.writes();
    assertThat(all.stream().map(each -> client.start(_ -> scene.load(each))).toList())
        .allSatisfy(load -> assertThat(scene.finish(load)).isCompleted());
    assertThat(witness.writes() - before).isBetween(1, names.size() / 2);
  }

  @Test
  void initBesideAKnownClusterNeedsTheTokenOfThisStart() {
    List<Drive.Image> empty = cluster.hosts().stream().map(_ -> Drive.Image.EMPTY).toList();
    restore(empty);
    String token = call(Permacode::initUnlessKnown).orElseThrow();
    assertThat(failure(Kind.EXISTS, it -> init(it, ""))).contains("init --confirm " + token);
    restore(empty);
    failure(Kind.EXISTS, it -> init(it, token));
    assertThat(cluster.leader()).isEmpty();

    call(it -> init(it, it.initUnlessKnown().orElseThrow()));
    restore(scene.copyDisks());
    assertThat(call(Permacode::initUnlessKnown)).isEmpty();
  }

  private static boolean init(Permacode client, String token) {
    client.init(token);
    return true;
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.core.wire.Codec;
import dev.permacode.records.Frame;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessRecord;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The witness forgets nothing and infers nothing, and what it can't read is not absent. */
class WitnessMemoryTest extends OperatedCluster {
  WitnessMemoryTest() {
    super(new Scene(1, 4, 3, 1, 1 << 30, true));
    assertThat(load(IDS, "7")).isEqualTo(1);
  }

  private void damage(List<String> names) {
    names.forEach(name -> cluster.witness.files().get(name)[0] ^= 1);
  }

  private void replaceWith(String next) {
    run(it -> it.rename(IDS, "old"));
    run(it -> it.rename(next, IDS));
  }

  @Test
  void aLostClustersDamagedEntryRefusesTheResumeOfARestoreAndNoLoad() {
    backUp(IDS);
    load(IDS, "banana");
    cluster.hosts().forEach(Host::losePower);
    List<String> lostClusters = records();
    damage(lostClusters);
    foundAnotherCluster();
    restoreBackupAs(IDS);

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS))).contains(lostClusters.getFirst());
    create("other");
    assertThat(load("other", "x")).isEqualTo(1);
    cluster.witness.files().keySet().removeAll(lostClusters);
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  @Test
  void theDamagedEntryOfAMoveKeepsOlderFoldersFromGoingOn() {
    List<Drive.Image> old = scene.copyDisks();
    cluster.hosts().forEach(Host::retire);
    List<String> originals = records();
    Scene.Client moved = startAt("m", old);
    moved.call(Permacode::resumeWithNothingLost);
    moved.call(it -> load(it, IDS, "banana"));
    cluster.hosts().forEach(Host::retire);
    damage(records().stream().filter(it -> !originals.contains(it)).toList());
    startAt("n", old);

    assertThat(failure(Kind.UNAVAILABLE, it -> load(it, IDS, "cherry"))).contains("damaged");
  }

  @Test
  void aCopyThatWasNeverResumedHidesNoRuleOfItsOriginal() {
    backUp(IDS);
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER)));
    for (int copy = 0; copy < 2; copy++) {
      call(it -> it.drop(IDS));
      restoreBackupAs(IDS);
      for (long limit : List.of(5, 6)) {
        call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(limit)));
      }
      assertThat(failure(Kind.INVALID, it -> it.resume(IDS))).contains("--as integer");
    }
  }

  @Test
  void theDropOfAStoppedDictionaryKeepsTheRuleThatOnlyNodesRemembered() {
    OperatedCluster bare = new OperatedCluster(new Scene(1, 3, 1, 1, 1 << 30, false)) {};
    bare.backup = backup;
    bare.load(IDS, "7");
    bare.backUp(IDS);
    List<Drive.Image> old = bare.scene.copyDisks();
    bare.call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER)));
    bare.restoreCatalogs(old);
    bare.call(it -> it.drop(IDS));
    bare.restoreBackupAs(IDS);

    assertThat(bare.failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("--as integer");
    bare.call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER)));
    bare.call(it -> it.resume(IDS, 1));
    bare.call(it -> it.resume(IDS));
    assertThat(bare.load(IDS, "007")).isEqualTo(1);
  }

  @Test
  void aCopyStopsItsRunningOriginalOnlyOnceItIsResumed() {
    create("other");
    Scene.Client copy = startAt("m", scene.copyDisks());
    assertThat(load(IDS, "banana")).isEqualTo(2);
    copy.call(it -> it.resume(IDS, 2));
    assertThat(copy.<Long>call(it -> load(it, IDS, "cherry"))).isEqualTo(3);

    assertThat(scene.finish(scene.new Client().start(it -> load(it, IDS, "date"))))
        .isCompletedExceptionally();
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(copy.<Long>call(it -> load(it, IDS, "date"))).isEqualTo(4);

    List.copyOf(cluster.hosts()).subList(4, 8).forEach(Host::retire);
    call(it -> it.resume("other", 0));
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 4))).contains("backup --stopped");
    saveDropAndRestoreTheStopped(IDS);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 3))).contains("up to 4");
    call(it -> it.resume(IDS, 4));
    assertThat(load(IDS, "banana")).isEqualTo(2);
    assertThat(load(IDS, "date")).isEqualTo(5);
  }

  @Test
  void aRehearsalAtTheStandbysAddressesHidesNothingFromARealRestore() {
    List<Host> originals = List.copyOf(cluster.hosts());
    startAt("m", scene.copyDisks()).call(Permacode::resumeWithNothingLost);
    cluster.hosts().stream().filter(it -> !originals.contains(it)).toList().forEach(Host::retire);
    call(it -> it.resume(IDS, 1));
    load(IDS, "banana");
    List<Drive.Image> friday = scene.copyDisks();
    assertThat(load(IDS, "cherry")).isEqualTo(3);
    cluster.hosts().forEach(Host::retire);

    Scene.Client standby = startAt("m", friday);
    assertThat(scene.finish(standby.start(it -> it.resume(IDS, 2))).exceptionNow())
        .hasMessageContaining("up to 3");
    standby.call(it -> it.resume(IDS, 3));
    assertThat(standby.<Long>call(it -> load(it, IDS, "date"))).isEqualTo(4);
  }

  @Test
  void aLostDictionaryOutlastsTheOneThatTookItsName() {
    List<Drive.Image> old = scene.copyDisks();
    create("lost");
    load("lost", "apple");
    backUp("lost");
    load("lost", "banana");
    restore(old);
    call(it -> it.resume(IDS, 1));
    create("lost");
    call(it -> it.resume("lost", 2));
    call(it -> it.drop("lost"));
    restoreBackupAs("lost");

    assertThat(failure(Kind.INVALID, it -> it.resume("lost"))).contains("up to 2");
  }

  @Test
  void aNameThatARestoreGivesBackGoesOnAboveAllOfItsCodes() {
    create("next");
    List<Drive.Image> old = scene.copyDisks();
    replaceWith("next");
    List.of("apple", "banana", "cherry").forEach(value -> load(IDS, value));
    for (int time = 0; time < 2; time++) {
      restore(old);
      call(it -> it.resume("next", 3));
      assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 3");
    }
    call(it -> it.resume(IDS, 3));

    replaceWith("next");
    assertThat(load(IDS, "date")).isEqualTo(4);
  }

  @Test
  void soDoesANewDictionaryUnderANameThatARestoreHasFreed() {
    List<Drive.Image> old = scene.copyDisks();
    run(it -> it.rename(IDS, "users"));
    restore(old);
    call(it -> it.resume(IDS, 1));
    create("users");

    failure(Kind.HALTED, it -> load(it, "users", "apple"));
    call(it -> it.resume("users", 1));
    assertThat(load("users", "apple")).isEqualTo(2);
  }

  @Test
  void andOneUnderANameThatAResumedHistoryWentOnUsing() {
    List<Drive.Image> old = scene.copyDisks();
    run(it -> it.rename(IDS, "users"));
    List<Drive.Image> renamed = scene.copyDisks();
    restore(old);
    call(it -> it.resume(IDS, 1));
    assertThat(load(IDS, "apple")).isEqualTo(2);

    restore(renamed);
    call(it -> it.resume("users", 2));
    create(IDS);

    failure(Kind.HALTED, it -> load(it, IDS, "banana"));
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "banana")).isEqualTo(3);
  }

  @Test
  void aDroppedRestoreOfAnotherHistoryStopsItsRelative() {
    backUp(IDS);
    run(it -> it.drop(IDS));
    List<Drive.Image> without = scene.copyDisks();
    restoreBackupAs(IDS);
    call(it -> it.resume(IDS, 1));
    List<Drive.Image> first = scene.copyDisks();
    restore(without);
    restoreBackupAs(IDS);
    call(it -> it.resume(IDS, 1));
    assertThat(load(IDS, "apple")).isEqualTo(2);
    run(it -> it.drop(IDS));

    restore(first);

    failure(Kind.HALTED, it -> load(it, IDS, "banana"));
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "banana")).isEqualTo(3);
  }

  @Test
  void aLaterDictionaryOfItsNameForksNoWitnessedVersion() {
    List<Drive.Image> old = scene.copyDisks();
    create("next");
    call(it -> it.dictionary("next").load(Strings.of(List.of("apple", "banana"))));
    replaceWith("next");
    restore(old);

    assertThat(call(it -> it.dictionary(IDS).at(1)).size()).isEqualTo(1);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  @Test
  void theHoldOfAnImportThatWasKilledComesBackAfterARestore() {
    List<Drive.Image> old = scene.copyDisks();
    AtomicBoolean sendsPairs = new AtomicBoolean();
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof CatalogRequest.Begin) {
              sendsPairs.set(true);
            }
          }
        });
    Scene.Client importer = scene.new Client();
    assertThat(importer.start(it -> importPair(it, IDS, "apple", 2))).isNotDone();
    assertThat(scene.world.runUntil(sendsPairs::get, Scene.LIMIT)).isTrue();
    importer.kill();
    restore(old);

    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    call(it -> it.resume(IDS, 1));
    assertThat(stateOf(IDS)).isEqualTo(State.HELD);
    call(it -> importPair(it, IDS, "apple", 2));
    call(it -> it.resume(IDS));
    assertThat(load(IDS, "banana")).isEqualTo(3);
  }

  @Test
  void theDropOfTheLastOpenDictionaryIsWitnessed() {
    create("idle");
    List<Drive.Image> monday = scene.copyDisks();
    load(IDS, "apple");
    restore(monday);
    call(it -> it.resume(IDS, 2));
    List<Drive.Image> tuesday = scene.copyDisks();
    call(it -> it.drop(IDS));
    restore(tuesday);

    assertThat(failure(Kind.HALTED, it -> load(it, IDS, "banana"))).contains("drop");
  }

  @Test
  void theLossOfEveryDictionaryIsToldAndStopsTheNext() {
    foundAnotherCluster();
    scene.awaitStatus(status -> status.nodes().size() == 4 && status.problems().isEmpty());
    List<Drive.Image> empty = scene.copyDisks();
    create("lost");
    load("lost", "apple");
    backUp("lost");
    List<Drive.Image> newest = scene.copyDisks();
    restore(empty);
    restore(scene.copyDisks());

    assertThat(call(Permacode::status).problems()).anyMatch(it -> it.contains("'lost'"));
    create("new");
    failure(Kind.HALTED, it -> load(it, "new", "x"));
    restore(newest);
    assertThat(load("lost", "banana")).isEqualTo(2);

    restore(empty);
    restoreBackupAs("lost");
    call(it -> it.resume("lost", 2));
    call(it -> it.resume("lost"));
    assertThat(load("lost", "cherry")).isEqualTo(3);
    scene.awaitStatus(status -> status.problems().isEmpty());
  }

  @Test
  void ifTheWitnessIsLostNodesTellOfALostErasureThatFollowedAResume() {
    OperatedCluster bare = new OperatedCluster(new Scene(1, 3, 1, 1, 1 << 30, false)) {};
    bare.call(it -> importPair(it, IDS, "secret", 1));
    bare.call(it -> it.resume(IDS));
    bare.scene.world.runFor(A_WHILE);
    List<Drive.Image> old = bare.scene.copyDisks();
    bare.erase("secret");
    bare.restore(old.subList(0, 1));

    assertThat(bare.stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(bare.failure(Kind.INVALID, Permacode::resumeWithNothingLost)).contains("erasure");
    assertThat(bare.failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("--erase-again");
    bare.call(it -> it.resumeToEraseAgain(IDS, OptionalLong.of(1), false));
    bare.erase("secret");
    assertThat(bare.load(IDS, "apple")).isEqualTo(2);
  }

  @Test
  void aLostHoldPassesToTheDictionaryThatHasTheName() {
    List<Drive.Image> old = scene.copyDisks();
    call(it -> it.drop(IDS));
    create(IDS);
    call(it -> importPair(it, IDS, "apple", 2));
    restore(old);

    call(it -> it.resume(IDS, 2));
    assertThat(stateOf(IDS)).isEqualTo(State.HELD);
    call(it -> it.resume(IDS));
    assertThat(load(IDS, "banana")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreIntoAnEmptiedCatalogTakesTheImportOfLaterCodes(boolean isMoreLost) {
    call(it -> it.drop(IDS));
    List<Drive.Image> empty = scene.copyDisks();
    create("lost");
    load("lost", "apple");
    backUp("lost");
    load("lost", "banana");
    if (isMoreLost) {
      create("other");
    }
    restore(empty);
    restoreBackupAs("lost");
    assertThat(stateOf("lost")).isEqualTo(isMoreLost ? State.STOPPED : State.HELD);
    if (isMoreLost) {
      call(it -> it.resume("lost", 1));
    }

    assertThat(failure(Kind.INVALID, it -> it.resume("lost"))).contains("up to 2");
    call(it -> importPair(it, "lost", "banana", 2));
    call(it -> it.resume("lost"));
    assertThat(load("lost", "banana")).isEqualTo(2);
  }

  @Test
  void aCopyThatFormat4SetApartCountsOnlyOnceItsAddressesAreRestoredAgain() {
    List<Drive.Image> monday = scene.copyDisks();
    List<Host> originals = List.copyOf(cluster.hosts());
    originals.forEach(Host::losePower);
    List<String> before = records();
    Scene.Client drill = startAt("m", monday);
    drill.call(Permacode::resumeWithNothingLost);
    drill.call(it -> load(it, IDS, "drill"));
    cluster.hosts().stream().filter(it -> !originals.contains(it)).toList().forEach(Host::retire);
    TreeMap<String, byte[]> drills = new TreeMap<>();
    records().stream()
        .filter(it -> !before.contains(it))
        .map(it -> turnIntoAnEntry(it, entry -> entry))
        .toList()
        .forEach(it -> drills.put(it, cluster.witness.files().remove(it)));
    originals.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    assertThat(load(IDS, "banana")).isEqualTo(2);
    originals.forEach(Host::losePower);
    setApartAsFormat4Did(Long.parseUnsignedLong(drills.firstKey().substring(0, 16), 16));
    cluster.witness.files().putAll(drills);

    for (long code = 3; code <= 4; code++) {
      restore(scene.copyDisks());
      assertThat(load(IDS, "value-" + code)).isEqualTo(code);
    }
    cluster.witness.files().keySet().removeAll(drills.keySet());
    startAt("m", scene.copyDisks()).call(it -> it.resume(IDS, 4));
    call(Permacode::status);
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
  }

  private void setApartAsFormat4Did(long relative) {
    for (String name : records()) {
      turnIntoAnEntry(
          name, own -> new WitnessEntry(own.dictionaries(), own.lost(), new long[] {relative}));
    }
  }

  @Test
  void anEarlierReleaseFindsAnEntryThatItCannotRead() {
    assertThat(cluster.witness.files().entrySet())
        .filteredOn(it -> it.getKey().endsWith(".entry"))
        .isNotEmpty()
        .map(it -> Frame.decode(WitnessRecord.class, it.getValue(), it.getKey()))
        .allMatch(marker -> Codec.levelOf(WitnessRecord.class, marker) == 6);
  }

  @Test
  void theRestoreOfALostDictionaryKeepsItsImportsHold() {
    List<Drive.Image> old = scene.copyDisks();
    create("lost");
    load("lost", "apple");
    backUp("lost");
    call(it -> importPair(it, "lost", "banana", 2));
    restore(old);
    call(it -> it.resume(IDS, 1));
    restoreBackupAs("lost");

    assertThat(failure(Kind.INVALID, it -> it.resume("lost", 1))).contains("up to 2");
    finishMovingInAfterCode2(this, "lost");
  }

  /** With a witness that doesn't last: imports code 1, takes a step, and goes on from a backup. */
  private OperatedCluster restoredAfterAnImportAnd(Consumer<OperatedCluster> step) {
    OperatedCluster bare = new OperatedCluster(new Scene(1, 3, 1, 1, 1 << 30, false)) {};
    bare.backup = backup;
    bare.call(it -> importPair(it, IDS, "apple", 1));
    step.accept(bare);
    bare.backUp(IDS);
    bare.call(it -> it.drop(IDS));
    bare.restoreBackupAs(IDS);
    return bare;
  }

  @Test
  void soDoesThatOfABackupFromTheMoveWithNoWitness() {
    finishMovingInAfterCode2(restoredAfterAnImportAnd(_ -> {}), IDS);
  }

  @Test
  void evenIfAResumeThatLiftedAStopFollowsTheImport() {
    OperatedCluster bare =
        restoredAfterAnImportAnd(
            first -> {
              first.scene.world.runFor(A_WHILE);
              List<Drive.Image> old = first.scene.copyDisks();
              first.create("lost");
              first.scene.world.runFor(A_WHILE);
              first.restoreCatalogs(old);
              assertThat(first.stateOf(IDS)).isEqualTo(State.STOPPED);
              first.call(it -> it.resume(IDS, 1));
              assertThat(first.stateOf(IDS)).isEqualTo(State.HELD);
            });

    finishMovingInAfterCode2(bare, IDS);
  }

  @Test
  void butNotIfTheMoveWasFinishedAndAStringLoaded() {
    OperatedCluster bare =
        restoredAfterAnImportAnd(
            first -> {
              first.call(it -> it.resume(IDS));
              first.load(IDS, "banana");
            });

    bare.call(it -> it.resume(IDS, 5));

    assertThat(bare.load(IDS, "cherry")).isEqualTo(6);
  }

  private static void finishMovingInAfterCode2(OperatedCluster in, String name) {
    for (int time = 0; time < 2; time++) {
      in.call(it -> it.resume(name, 2));
      assertThat(in.stateOf(name)).isEqualTo(State.HELD);
    }
    in.call(it -> importPair(it, name, "cherry", 3));
    in.call(it -> it.resume(name));
    assertThat(in.load(name, "date")).isEqualTo(4);
  }

  @Test
  void aHistoryThatWasResumedAtOtherAddressesKeepsItsNameToo() {
    List<Drive.Image> old = scene.copyDisks();
    run(it -> it.rename(IDS, "users"));
    List<Drive.Image> renamed = scene.copyDisks();
    cluster.hosts().forEach(Host::retire);
    Scene.Client elsewhere = startAt("m", old);
    elsewhere.call(it -> it.resume(IDS, 1));
    elsewhere.call(it -> load(it, IDS, "apple"));
    cluster.hosts().forEach(Host::retire);

    startAt("n", renamed).call(it -> it.resume("users", 2));
    create(IDS);

    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "banana")).isEqualTo(3);
    assertThat(load("users", "banana")).isEqualTo(3);
  }

  @Test
  void aRenameAfterThatHistoryWasGivenUpFreesTheName() {
    List<Drive.Image> old = scene.copyDisks();
    cluster.hosts().forEach(Host::retire);
    Scene.Client elsewhere = startAt("m", old);
    elsewhere.call(it -> it.resume(IDS, 1));
    elsewhere.call(it -> load(it, IDS, "apple"));
    cluster.hosts().forEach(Host::retire);
    startAt("n", old).call(it -> it.resume(IDS, 2));

    create("next");
    replaceWith("next");

    assertThat(load(IDS, "banana")).isEqualTo(1);
  }
}

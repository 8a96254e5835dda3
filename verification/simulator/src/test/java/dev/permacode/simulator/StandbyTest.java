package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.backup.Backup;
import dev.permacode.backup.BackupRun;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Summary;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.WitnessRecord;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.store.LocalFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A second cluster on the same witness, whose restore catches up until it is promoted. */
class StandbyTest extends OperatedCluster {
  private static final String SECRET = "Qz7#xW2!kP9$";

  StandbyTest() {
    super(new Scene(1, 4, 3, 5, 1 << 30, true));
  }

  private static Map<Long, @Nullable String> contents(Permacode client) {
    return contentsOf(client.dictionary(IDS).latest());
  }

  private Summary catchUp(Scene.Client standby) {
    backUp(IDS);
    return standby.call(it -> restoreBackup(it, IDS));
  }

  private static State state(Permacode client) {
    return client.list().getFirst().state();
  }

  private static void assertRefused(Scene.Client at, Function<Permacode, ?> work, String why) {
    at.call(it -> assertThatThrownBy(() -> work.apply(it)).hasMessageContaining(why));
  }

  /** A follower waits out that kind, as it must between a {@code replace} and its resume. */
  @Test
  void itTellsOfNoLastErasureUntilItIsResumed() {
    load(IDS, "ann");
    backUp(IDS);
    Scene.Client standby = startAStandby();

    standby.call(
        it ->
            assertThatThrownBy(() -> it.dictionary(IDS).lastErasure())
                .hasFieldOrPropertyWithValue("kind", PermacodeException.Kind.HALTED));
    long resumed = standby.call(it -> it.resume(IDS)).version();
    assertThat(standby.<Long>call(it -> it.dictionary(IDS).lastErasure())).isEqualTo(resumed);
  }

  @Test
  void itRefusesEvenAnErasureThatFindsNothing() {
    load(IDS, "ann");
    backUp(IDS);

    assertRefused(
        startAStandby(),
        it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {Codes.NONE})),
        "has not been resumed");
  }

  @Test
  void itCatchesUpWithNoVersionFromBeforeAnErasure() {
    load(IDS, SECRET);
    backUp(IDS);
    Scene.Client standby = startAStandby();
    load(IDS, "bob");
    erase(SECRET);
    backUp(IDS);
    Backup earlier = Backup.open(new LocalFile(backup), OptionalLong.of(2));

    assertRefused(
        standby, it -> RestoreRun.restore(it, earlier, IDS, 3, Watcher.NONE), "later version");

    assertThat(standby.call(StandbyTest::state)).isEqualTo(State.HELD);
    standby.call(it -> restoreBackup(it, IDS));
  }

  @Test
  void itGainsOnlyTheLaterVersionsWithTheirRulesAndErasures() {
    call(it -> loadMany(it, IDS, "old", 500));
    load(IDS, SECRET);
    backUp(IDS);
    Scene.Client standby = startAStandby();

    call(it -> loadMany(it, IDS, "new", 20));
    call(it -> importPair(it, IDS, "imported", 600));
    call(it -> it.resume(IDS));
    call(it -> it.dictionary(IDS).alter(rule -> rule.withNulls(List.of("none"))));
    erase(SECRET);
    scene.world.runFor(A_WHILE);
    assertThat(standby.call(StandbyTest::contents)).containsEntry(501L, null);
    assertThat(isOnAnyDisk(SECRET)).isTrue();

    assertThat(catchUp(standby).strings()).isEqualTo(21);
    assertThat(standby.call(StandbyTest::contents)).isEqualTo(call(StandbyTest::contents));
    Function<Permacode, List<?>> history =
        it ->
            List.of(
                it.dictionary(IDS).versions(),
                it.dictionary(IDS).latest().mark(),
                it.dictionary(IDS).latest().rule());
    assertThat(standby.call(history)).isEqualTo(call(history));
    scene.world.runFor(A_WHILE);
    assertThat(isOnAnyDisk(SECRET)).isFalse();

    // This alter makes no version.
    call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(50)));
    catchUp(standby);
    standby.call(it -> it.resume(IDS));
    assertThat(standby.<Long>call(it -> load(it, IDS, "promoted"))).isEqualTo(601);
    assertRefused(
        scene.new Client(), it -> load(it, IDS, "too late"), "Another cluster has gone on");
  }

  @Test
  void aSwitchUnderAHoldLosesNoCodeAndCanBeUndone() {
    load(IDS, "apple");
    backUp(IDS);
    Scene.Client standby = startAStandby();
    load(IDS, "banana");
    run(it -> it.hold(IDS));
    catchUp(standby);
    standby.call(it -> it.resume(IDS));
    assertThat(standby.<Long>call(it -> load(it, IDS, "cherry"))).isEqualTo(3);
    assertRefused(scene.new Client(), it -> it.resume(IDS), "Another cluster has gone on");

    call(it -> it.drop(IDS));
    standby.call(it -> BackupRun.backUp(it, IDS, new LocalFile(backup), Watcher.NONE));
    restoreBackupAs(IDS);
    standby.call(it -> load(it, IDS, "date"));
    call(it -> it.resume(IDS, 10));
    call(it -> it.resume(IDS));
    assertThat(load(IDS, "elder")).isEqualTo(11);
    assertRefused(standby, it -> load(it, IDS, "fig"), "Another cluster has gone on");
  }

  @Test
  void anOriginalThatBecomesTheStandbyKeepsNoErasedValue() {
    load(IDS, SECRET);
    backUp(IDS);
    Scene.Client standby = startAStandby();
    standby.call(it -> it.resume(IDS));
    scene.world.runFor(A_WHILE);
    assertRefused(scene.new Client(), it -> load(it, IDS, "late"), "Another cluster has gone on");
    call(it -> it.drop(IDS));

    standby.call(it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {1})));
    standby.call(it -> BackupRun.backUp(it, IDS, new LocalFile(backup), Watcher.NONE));
    restoreBackupAs(IDS);
    scene.world.runFor(A_WHILE);
    assertThat(isOnAnyDisk(SECRET)).isFalse();
  }

  @Test
  void aSwitchBackIsRefusedUntilEveryFormerOriginalIsDropped(@TempDir Path second) {
    create("other");
    load("other", "x");
    call(it -> BackupRun.backUp(it, "other", new LocalFile(second), Watcher.NONE));
    load(IDS, "apple");
    backUp(IDS);
    Scene.Client standby = startAStandby();
    Backup ofOther = Backup.open(new LocalFile(second), OptionalLong.empty());
    standby.call(it -> RestoreRun.restore(it, ofOther, "other", 3, Watcher.NONE));
    standby.call(it -> it.resume(IDS));
    standby.call(it -> it.resume("other"));
    standby.call(it -> BackupRun.backUp(it, IDS, new LocalFile(backup), Watcher.NONE));

    call(it -> it.drop(IDS));
    assertRefused(scene.new Client(), it -> restoreBackup(it, IDS), "drop these here: other.");
    call(it -> it.drop("other"));
    restoreBackupAs(IDS);
    standby.call(it -> load(it, IDS, "banana"));
    standby.call(it -> BackupRun.backUp(it, IDS, new LocalFile(backup), Watcher.NONE));
    restoreBackupAs(IDS);
    assertThat(call(StandbyTest::contents)).containsValues("apple", "banana");
  }

  @Test
  void aHeldOriginalHasNoLatestVersionOnceItIsTakenOver() {
    load(IDS, "apple");
    backUp(IDS);
    Scene.Client standby = startAStandby();
    run(it -> it.hold(IDS));
    // A write would keep the standby from evicting the original.
    List<WitnessRecord> before = records().stream().map(this::recordIn).toList();
    assertThat(call(StandbyTest::contents)).hasSize(1);
    assertThat(records().stream().map(it -> recordIn(it).nonce()))
        .isEqualTo(before.stream().map(WitnessRecord::nonce).toList());

    standby.call(it -> it.resume(IDS));
    standby.call(it -> load(it, IDS, "banana"));
    assertRefused(scene.new Client(), StandbyTest::contents, "Another cluster has gone on");
  }

  @Test
  void anErasureThatFindsNothingIsRefusedOnceTheOriginalIsTakenOver() {
    load(IDS, "apple");
    backUp(IDS);
    Scene.Client standby = startAStandby();
    load(IDS, "banana");
    standby.call(StandbyTest::promote);
    standby.call(it -> load(it, IDS, SECRET));
    assertRefused(
        scene.new Client(),
        it -> {
          Snapshot latest = it.dictionary(IDS).latest();
          return latest.erase(latest.find(Strings.of(List.of(SECRET))));
        },
        "Another cluster has gone on");
  }

  @Test
  void theBytesOfAnErasureGoByItsDeadlineThereToo() {
    load(IDS, SECRET);
    backUp(IDS);
    Scene.Client standby = startAStandby();
    run(
        it ->
            it.dictionary(IDS)
                .latest()
                .erase(new Codes(new long[] {1}), Duration.ofMinutes(10))
                .awaitHidden());
    catchUp(standby);
    assertThat(isOnAnyDisk(SECRET)).isTrue();
    scene.world.runFor(Duration.ofMinutes(10));
    assertThat(isOnAnyDisk(SECRET)).isFalse();
  }

  @Test
  void whileItCatchesUpItServesWhatItHadWholeAndNothingElseChangesIt() {
    load(IDS, "apple");
    load(IDS, SECRET);
    backUp(IDS);
    Scene.Client standby = startAStandby();
    load(IDS, "banana");
    erase(SECRET);
    backUp(IDS);
    standby.call(it -> restoreOnlyRecords(it, IDS));
    restore(scene.copyDisks());

    assertThat(standby.call(StandbyTest::state)).isEqualTo(State.CATCHING_UP);
    assertThat(standby.call(StandbyTest::contents))
        .hasSize(2)
        .containsEntry(1L, "apple")
        .containsEntry(2L, null);
    assertRefused(standby, it -> it.dictionary(IDS).at(3), "being restored");
    assertRefused(standby, it -> it.resume(IDS), "being restored");
    assertRefused(standby, it -> importPair(it, IDS, "cherry", 9), "being restored");
    assertRefused(
        standby, it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5)), "being restored");

    load(IDS, "cherry");
    catchUp(standby);
    assertThat(standby.call(StandbyTest::contents)).isEqualTo(call(StandbyTest::contents));
  }

  /** The standby has the records of "banana" and of the erasure, and none of their effects. */
  private Scene.Client loseRegionAndWitnessInACatchUp() {
    load(IDS, "apple");
    load(IDS, SECRET);
    backUp(IDS);
    Scene.Client standby = startAStandby();
    load(IDS, "banana");
    erase(SECRET);
    backUp(IDS);
    load(IDS, "never backed up");
    standby.call(it -> restoreOnlyRecords(it, IDS));
    loseRegionAndWitness();
    return standby;
  }

  private void loseRegionAndWitness() {
    IntStream.range(0, 4).forEach(it -> scene.host(it).losePower());
    cluster.witness.files().clear();
    scene.world.runFor(A_WHILE);
  }

  @Test
  void oneThatLosesTheWitnessInACatchUpFinishesItAndIsPromoted() {
    Scene.Client standby = loseRegionAndWitnessInACatchUp();
    assertThat(standby.call(Permacode::resumeAllToEraseAgain).get(IDS).version()).isEqualTo(2);
    assertThat(standby.call(StandbyTest::contents)).hasSize(2).containsEntry(2L, null);
    assertRefused(standby, it -> it.resume(IDS, 100), "being restored");

    standby.call(it -> restoreBackup(it, IDS));
    assertRefused(standby, it -> load(it, IDS, "too early"), "held");
    standby.call(it -> it.resume(IDS, 100));
    assertThat(standby.<Long>call(it -> load(it, IDS, "promoted"))).isEqualTo(101);
    assertThat(standby.call(StandbyTest::contents).values())
        .containsExactly("apple", null, "banana", "promoted");
    assertThat(lists()).hasSize(1);
  }

  @Test
  void itTakesOneWitnessAfterAnotherAmongCrashes() {
    Random random = new Random(2);
    load(IDS, SECRET);
    backUp(IDS);
    Scene.Client standby = startAStandby();
    call(it -> importPair(it, IDS, "imported", 50));
    call(it -> it.resume(IDS));
    erase(SECRET);
    backUp(IDS);
    standby.call(
        it -> {
          it.rename(IDS, "spare");
          return true;
        });
    standby.call(it -> restoreOnlyRecords(it, "spare"));
    loseRegionAndWitness();
    for (int round = 0; round < 12; round++) {
      CompletableFuture<?> word = standby.start(Permacode::resumeAllToEraseAgain);
      crashOneSoon(random, 4);
      scene.finish(word).join();
      if (round == 6) {
        standby.call(it -> restoreBackup(it, "spare"));
      }
      Map<Long, @Nullable String> contents =
          standby.call(it -> contentsOf(it.dictionary("spare").latest()));
      assertThat(contents).hasSize(round < 6 ? 1 : 2).containsEntry(1L, null);
      assertRefused(standby, it -> load(it, "spare", "too early"), "");
      cluster.witness.files().clear();
    }
    standby.call(Permacode::resumeWithNothingLost);
    standby.call(it -> it.resume("spare", 100));
    standby.call(it -> it.resume("spare"));
    assertThat(standby.<Long>call(it -> load(it, "spare", "promoted"))).isEqualTo(101);
  }

  @Test
  void withTheBackupLostTooItIsRestoredFromItsOwn(@TempDir Path other) {
    Scene.Client standby = loseRegionAndWitnessInACatchUp();
    standby.call(Permacode::resumeAllToEraseAgain);
    backup = other;
    standby.call(it -> BackupRun.backUp(it, IDS, new LocalFile(backup), Watcher.NONE));
    standby.call(it -> it.drop(IDS));
    standby.call(it -> restoreBackup(it, IDS));

    assertRefused(standby, StandbyTest::contents, "erasure");
    assertRefused(standby, it -> it.resume(IDS), "wide margin");
    assertRefused(standby, it -> it.resume(IDS, 2), "up to 3");
    assertRefused(standby, it -> it.resume(IDS, 100), "--erase-again");
    standby.call(it -> it.resumeToEraseAgain(IDS, OptionalLong.of(100), false));
    assertThat(standby.<Long>call(it -> load(it, IDS, "promoted"))).isEqualTo(101);
  }

  @Test
  void aWordAboveSomeCodeOfAnotherDictionaryStillStopsIt() {
    load(IDS, "apple");
    backUp(IDS);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    create("other");
    cluster.witness.files().clear();
    call(it -> it.resume("other", 5));
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
  }

  @Test
  void switchesWithNoNewStringRetireNoCode() {
    load(IDS, "apple");
    backUp(IDS);
    Scene.Client standby = startAStandby();
    Scene.Client serving = scene.new Client();
    for (int round = 0; round < 4; round++) {
      serving.call(
          it -> {
            it.hold(IDS);
            return BackupRun.backUp(it, IDS, new LocalFile(backup), Watcher.NONE);
          });
      standby.call(it -> restoreBackup(it, IDS));
      standby.call(it -> it.resume(IDS));
      assertRefused(serving, it -> it.resume(IDS), "Another cluster has gone on");
      serving.call(it -> it.drop(IDS));
      Scene.Client next = standby;
      standby = serving;
      serving = next;
    }
    assertThat(serving.<Long>call(it -> load(it, IDS, "banana"))).isEqualTo(2);
  }

  @Test
  void oneThatHasGoneItsOwnWayIsLeftAsItIs() {
    load(IDS, "apple");
    backUp(IDS);
    Scene.Client standby = startAStandby();
    load(IDS, "banana");
    backUp(IDS);

    standby.call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5)));
    assertRefused(standby, it -> restoreBackup(it, IDS), "an alter that the backup lacks");
    standby.call(it -> importPair(it, IDS, "banana", 2));
    assertRefused(standby, it -> restoreBackup(it, IDS), "version 2 is not one of the backup's");
    assertThat(standby.call(StandbyTest::state)).isEqualTo(State.HELD);
  }

  @Test
  void aPromotionAmongLoadsAndCrashesGivesNoCodeThatTheOriginalHasGiven() {
    Random random = new Random(1);
    Map<Long, String> given = new TreeMap<>();
    backUp(IDS);
    Scene.Client standby = startAStandby();
    Scene.Client serving = scene.new Client();
    for (int round = 0; round < 6; round++) {
      for (int hour = 0; hour < 2; hour++) {
        give(serving, "hour-" + round + "-" + hour, given);
        serving.call(it -> BackupRun.backUp(it, IDS, new LocalFile(backup), Watcher.NONE));
        CompletableFuture<Summary> restore = standby.start(it -> restoreBackup(it, IDS));
        crashOneSoon(random);
        scene.finish(restore).join();
        assertThat(standby.call(StandbyTest::contents)).isEqualTo(given);
      }

      String prefix = "racing-" + round + "-";
      CompletableFuture<Boolean> racing = serving.start(it -> loadUntilStopped(it, prefix, given));
      scene.world.runFor(Duration.ofMillis(random.nextInt(100)));
      CompletableFuture<Version> promotion = standby.start(StandbyTest::promote);
      crashOneSoon(random);
      scene.finish(promotion).join();
      scene.finish(racing).join();
      long first = give(standby, "promoted-" + round, given);
      assertThat(given.keySet()).allMatch(code -> code <= first);

      // The original becomes the standby, and the codes that were retired decode no more.
      given.keySet().retainAll(standby.call(StandbyTest::contents).keySet());
      serving.call(it -> it.drop(IDS));
      Scene.Client next = standby;
      standby = serving;
      serving = next;
    }
  }

  private static long give(Scene.Client at, String value, Map<Long, String> given) {
    long code = at.call(it -> load(it, IDS, value));
    assertThat(given.put(code, value)).isNull();
    return code;
  }

  private static boolean loadUntilStopped(
      Permacode client, String prefix, Map<Long, String> given) {
    try {
      for (int count = 0; ; count++) {
        assertThat(given.put(load(client, IDS, prefix + count), prefix + count)).isNull();
        client.context().scheduler().sleep(Duration.ofMillis(200));
      }
    } catch (PermacodeException stopped) {
      return true;
    }
  }

  /** Names the least code that passes, so that only the witness keeps the two apart. */
  private static Version promote(Permacode client) {
    for (long after = client.dictionary(IDS).latest().size(); ; ) {
      try {
        client.resume(IDS, after);
        // One that lost a race with the original was stopped, and may still be held.
        return client.resume(IDS);
      } catch (PermacodeException refused) {
        Matcher highest = Pattern.compile("up to (?:code )?(\\d+)").matcher(refused.getMessage());
        assertThat(highest.find()).as(refused.getMessage()).isTrue();
        after = Long.parseLong(highest.group(1));
      }
    }
  }

  private void crashOneSoon(Random random) {
    crashOneSoon(random, 0);
  }

  /** The standby's hosts are those from 4 on. */
  private void crashOneSoon(Random random, int firstHost) {
    scene.world.runFor(Duration.ofMillis(random.nextInt(300)));
    Host victim = scene.host(firstHost + random.nextInt(8 - firstHost));
    victim.losePower();
    scene.world.runFor(Duration.ofMillis(random.nextInt(3000)));
    victim.startIfDown();
  }
}

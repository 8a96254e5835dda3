package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A standby takes over, and gives bob code 3. No drop, replacement or new witness lets another
 * string have that code.
 */
class KnownCodesTest extends OperatedCluster {
  private final List<Host> originals = cluster.hosts();
  private List<Host> standbys = List.of();
  private Scene.Client standby = scene.new Client();

  KnownCodesTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
  }

  /** The original confirms a version that the standby's backup lacks. */
  private void takeOver() {
    create("other");
    load(IDS, "first");
    backUp(IDS);
    standby = startAStandby();
    standbys = cluster.hosts().stream().filter(it -> !originals.contains(it)).toList();
    load(IDS, "second");
    standby.call(it -> it.resume(IDS, 2));
  }

  private void takeOverWhileALoadReachesTheOriginal() {
    takeOver();
    assertThat(scene.finish(scene.new Client().start(it -> load(it, IDS, "ann"))))
        .isCompletedExceptionally();
    giveBobHisCode();
  }

  private void giveBobHisCode() {
    assertThat(standby.<Long>call(it -> load(it, IDS, "bob"))).isEqualTo(3);
  }

  private void changeTheWitness() {
    cluster.hosts().forEach(Host::losePower);
    cluster.witness.files().clear();
    cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
  }

  private void assertThatOnlyARestoreAboveBobGoesOn() {
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 3))).contains("backup --stopped");
    failure(Kind.HALTED, it -> it.dictionary(IDS).at(3));

    saveDropAndRestoreTheStopped(IDS);

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("up to 3");
    call(it -> it.resume(IDS, 3));
    assertThat(load(IDS, "second")).isEqualTo(2);
    assertThat(load(IDS, "ann")).isEqualTo(4);
  }

  @Test
  void notOnceTheStandbyHasDroppedIt() {
    takeOverWhileALoadReachesTheOriginal();

    standby.call(it -> it.drop(IDS));

    assertThatOnlyARestoreAboveBobGoesOn();
  }

  @Test
  void norOnceItsRecordHasBeenMovedAway() {
    String own = records().getFirst();
    takeOverWhileALoadReachesTheOriginal();

    standbys.forEach(Host::retire);
    cluster.witness.files().keySet().removeIf(it -> it.endsWith("-record") && !it.equals(own));

    assertThatOnlyARestoreAboveBobGoesOn();
  }

  @Test
  void norOnANewWitness() {
    changeTheWitnessOfBoth(true);
  }

  @Test
  void norBeforeTheStandbyHasWrittenThere() {
    changeTheWitnessOfBoth(false);
  }

  private void changeTheWitnessOfBoth(boolean isTheStandbyFirst) {
    takeOverWhileALoadReachesTheOriginal();
    changeTheWitness();

    if (isTheStandbyFirst) {
      standby.call(Permacode::resumeWithNothingLost);
    }
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 3))).contains("can't be resumed");
    assertThat(call(Permacode::resumeWithNothingLost)).containsOnlyKeys("other");
    standby.call(Permacode::resumeWithNothingLost);

    assertThatOnlyARestoreAboveBobGoesOn();
  }

  @Test
  void norIfTheOriginalNeverHeardOfTheTakeover() {
    takeOver();
    originals.forEach(cluster.witness::cutOff);
    loadWhileTheWitnessGoes();
    giveBobHisCode();
    changeTheWitness();
    standby.call(Permacode::resumeWithNothingLost);
    cluster.witness.endCutOffs();
    scene.world.runFor(A_WHILE);

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 3))).contains("can't be resumed");
  }

  /** The leader has yet to notice that it is cut off, so the load commits. */
  private void loadWhileTheWitnessGoes() {
    failure(Kind.OUTCOME_UNKNOWN, it -> load(it, IDS, "ann"));
  }

  @Test
  void aWordThatNothingIsLostOpensNoOriginalThatWasTakenOver() {
    takeOver();
    call(Permacode::status);
    giveBobHisCode();
    changeTheWitness();

    assertThat(call(Permacode::resumeWithNothingLost)).containsOnlyKeys("other");

    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(failure(Kind.HALTED, Permacode::resumeWithNothingLost)).contains("Another cluster");
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("this witness first");
    standby.call(Permacode::resumeWithNothingLost);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("up to 3");
  }

  private void keepAStandbyThatLacksCode2() {
    load(IDS, "first");
    backUp(IDS);
    standby = startAStandby();
    load(IDS, "second");
    changeTheWitness();
    standby.call(Permacode::resumeWithNothingLost);
  }

  private void assertThatAPlainResumeOfTheStandbyIsRefused(String advice) {
    assertThat(scene.finish(standby.start(it -> it.resume(IDS))))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining(advice);
  }

  @Test
  void aStandbyOnANewWitnessNeedsACodeWhileItsOriginalHasNotWrittenThere() {
    keepAStandbyThatLacksCode2();
    originals.forEach(Host::retire);

    assertThatAPlainResumeOfTheStandbyIsRefused("wide margin");

    standby.call(it -> it.resume(IDS, 10));
    assertThat(standby.<Long>call(it -> load(it, IDS, "bob"))).isEqualTo(11);
  }

  @Test
  void evenIfItsBackupEndsInAResume() {
    load(IDS, "first");
    call(it -> it.resume(IDS, 5));
    backUp(IDS);
    standby = startAStandby();
    load(IDS, "second");
    changeTheWitness();
    standby.call(Permacode::resumeWithNothingLost);

    assertThatAPlainResumeOfTheStandbyIsRefused("wide margin");
  }

  @Test
  void soDoesARestoreInPlaceOfAnOriginalThatWasTakenOver() {
    takeOver();
    call(Permacode::status);
    giveBobHisCode();
    changeTheWitness();
    call(Permacode::resumeWithNothingLost);
    saveDropAndRestoreTheStopped(IDS);

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS))).contains("wide margin");
  }

  @Test
  void andThatOriginalsRecordIsNoWordOnItsSuccessorsCodes() {
    takeOver();
    Scene.Client third = startAt("k", Collections.nCopies(4, Drive.Image.EMPTY));
    restoreInANewCluster(third);
    call(Permacode::status);
    giveBobHisCode();
    call(it -> it.drop(IDS));
    changeTheWitness();
    standby = third;
    standby.call(Permacode::resumeWithNothingLost);
    call(Permacode::resumeWithNothingLost);

    assertThatAPlainResumeOfTheStandbyIsRefused("wide margin");
  }

  @Test
  void aForkedDictionaryCanBeSavedWhileTheWitnessIsMissing() {
    takeOverWhileALoadReachesTheOriginal();
    call(it -> it.drop("other"));
    changeTheWitness();
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 100))).contains("backup --stopped");

    saveDropAndRestoreTheStopped(IDS);

    call(it -> it.resume(IDS, 100));
    call(it -> it.resume(IDS));
    assertThat(load(IDS, "second")).isEqualTo(2);
    assertThat(load(IDS, "ann")).isEqualTo(101);
  }

  @Test
  void onceThatHasItSwitchesOverAsUsual() {
    keepAStandbyThatLacksCode2();
    call(Permacode::resumeWithNothingLost);
    assertThatAPlainResumeOfTheStandbyIsRefused("up to 2");

    backUp(IDS);
    standby.call(it -> restoreBackup(it, IDS));
    standby.call(it -> it.resume(IDS));

    assertThat(standby.<Long>call(it -> load(it, IDS, "bob"))).isEqualTo(3);
  }

  @Test
  void anOriginalOnOldDisksGoesOnOnlyAboveItsStandby() {
    load(IDS, "first");
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "second");
    backUp(IDS);
    standby = startAStandby();
    changeTheWitness();
    standby.call(Permacode::resumeWithNothingLost);

    restore(old);

    assertThat(failure(Kind.INVALID, Permacode::resumeWithNothingLost)).contains("up to 2");
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "bob")).isEqualTo(3);
  }

  @Test
  void aNewWitnessLearnsOfADroppedRestore() {
    takeOver();
    giveBobHisCode();
    standby.call(it -> it.create("other", DictionaryOptions.defaults().withShards(1)));
    standby.call(it -> it.drop(IDS));
    changeTheWitness();
    standby.call(Permacode::resumeWithNothingLost);

    call(Permacode::status);

    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("up to 3");
  }

  @Test
  void aNewWitnessLearnsOfTheCodesThatAStopTellsOf() {
    takeOver();
    giveBobHisCode();
    call(Permacode::status);
    standbys.forEach(Host::retire);
    changeTheWitness();
    call(Permacode::resumeWithNothingLost);

    Scene.Client third = startAt("k", Collections.nCopies(4, Drive.Image.EMPTY));
    restoreInANewCluster(third);

    assertThat(scene.finish(third.start(it -> it.resume(IDS, 2))).exceptionNow())
        .hasMessageContaining("up to 3");
  }
}

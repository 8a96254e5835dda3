package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each history counts its own alters, so more of them don't make another's rule an old one. */
class RulesOfOtherHistoriesTest extends OperatedCluster {
  RulesOfOtherHistoriesTest() {
    super(new Scene(1, 4, 3, 1, 1 << 30, true));
    load(IDS, "7");
  }

  private void alterKind() {
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER)));
  }

  private void alterMaxNew(long... limits) {
    for (long limit : limits) {
      call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(limit)));
    }
  }

  private void replaceByItsBackup() {
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
  }

  private void loseARestoreWithAKind(List<Drive.Image> old) {
    backUp(IDS);
    replaceByItsBackup();
    call(it -> it.resume(IDS));
    alterKind();
    restore(old);
  }

  @Test
  void altersOfAStoppedOriginalHideNoRuleOfItsRestore() {
    loseARestoreWithAKind(scene.copyDisks());

    alterMaxNew(5, 6);

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("--as integer");
  }

  @Test
  void twoLostRulesAreNamedTogether() {
    List<Drive.Image> old = scene.copyDisks();
    alterMaxNew(5);
    loseARestoreWithAKind(old);

    alterMaxNew(5);
    alterKind();

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("restores differ");
    call(it -> it.resumeUnderOldRule(IDS, 1));
    assertThat(load(IDS, "007")).isEqualTo(1);
  }

  @Test
  void theBackupOfAHeldRestoreHidesNoRuleOfItsOriginal() {
    backUp(IDS);
    alterKind();
    replaceByItsBackup();
    alterMaxNew(5, 6);

    backUp(IDS);
    replaceByItsBackup();

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS))).contains("--as integer");
  }

  private Scene.Client moveAndResume(List<Drive.Image> disks) {
    cluster.hosts().forEach(Host::retire);
    Scene.Client moved = startAt("m", disks);
    moved.call(Permacode::resumeWithNothingLost);
    return moved;
  }

  @Test
  void lostAltersThatUndidEachOtherStopNothingAtALaterOne() {
    List<Drive.Image> old = scene.copyDisks();
    alterMaxNew(5, Rule.NO_LIMIT);
    Scene.Client moved = moveAndResume(old);

    moved.call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(7)));

    assertThat(moved.<Long>call(it -> load(it, IDS, "8"))).isEqualTo(2);
  }

  @Test
  void aMoveLosesNothingThoughAnEarlierRestoreLostADictionary() {
    List<Drive.Image> old = scene.copyDisks();
    create("scratch");
    restore(old);
    call(it -> it.resume(IDS, 1));

    assertThat(moveAndResume(scene.copyDisks()).<Long>call(it -> load(it, IDS, "8"))).isEqualTo(2);
  }

  @Test
  void aMovedRestoreIsNotItsOwnRival() {
    backUp(IDS);
    replaceByItsBackup();
    call(it -> it.resume(IDS));

    assertThat(moveAndResume(scene.copyDisks()).<Long>call(it -> load(it, IDS, "8"))).isEqualTo(2);
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Watcher;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that takes its lease from the witness hides and refuses all that its leader would. */
class WitnessLeasesTest extends OperatedCluster {
  private static final Codes ANN = new Codes(new long[] {1});

  WitnessLeasesTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    load(IDS, "ann");
  }

  private static Strings decodeAnn(Permacode client) {
    return client.dictionary(IDS).at(1).decode(ANN);
  }

  /** It has forgotten all that a leader told it. */
  private void restartOneVoterAlone() {
    scene.world.runFor(A_WHILE);
    cluster.hosts().forEach(Host::losePower);
    scene.host(2).startIfDown();
    scene.world.runFor(A_WHILE);
  }

  private void startAll() {
    cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
  }

  private void forgetWhatTheLeaderMarked() {
    cluster.witness.files().keySet().removeIf(name -> name.endsWith(".missed"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreRefusesWhileItsOriginalsListIsLostAndDecodesOnceThatIsWaived(boolean isElsewhere) {
    backUp(IDS);
    erase("ann");
    if (isElsewhere) {
      foundAnotherCluster();
    } else {
      call(it -> it.drop(IDS));
    }
    cluster.witness.files().keySet().removeAll(lists());
    restoreBackupAs(IDS);
    restartOneVoterAlone();
    forgetWhatTheLeaderMarked();
    assertThat(failure(Kind.UNAVAILABLE, WitnessLeasesTest::decodeAnn)).contains("--erase-again");

    startAll();
    call(it -> it.resumeToEraseAgain(IDS, OptionalLong.empty(), false));
    restartOneVoterAlone();
    assertThat(call(WitnessLeasesTest::decodeAnn).text(0)).isEqualTo("ann");
  }

  /** No leader and no catalog of the standby has heard of the erasure. */
  @Test
  void aStandbyGoesByItsOriginalsRecord() {
    backUp(IDS);
    List<Host> main = List.copyOf(cluster.hosts());
    Scene.Client standby = startAStandby();
    List<Host> others = cluster.hosts().stream().filter(it -> !main.contains(it)).toList();
    Snapshot pinned = standby.call(it -> it.dictionary(IDS).at(1));
    others.subList(0, 2).forEach(Host::losePower);
    erase("ann");
    main.forEach(Host::losePower);
    cluster.witness.files().keySet().removeAll(lists());
    scene.world.runFor(A_WHILE);
    assertThat(scene.finish(standby.start(_ -> pinned.decode(ANN)))).isCompletedExceptionally();
  }

  private void restoreAndPutBackAWitnessFromBeforeTheErasure() {
    backUp(IDS);
    Map<String, byte[]> before = Map.copyOf(cluster.witness.files());
    erase("ann");
    foundAnotherCluster();
    restoreBackupAs(IDS);
    scene.world.runFor(A_WHILE);
    cluster.hosts().forEach(Host::losePower);
    cluster.witness.files().keySet().removeAll(lists());
    cluster.witness.files().putAll(before);
  }

  @Test
  void aVoterGoesByTheListsThatItsOwnCatalogHasNoted() {
    restoreAndPutBackAWitnessFromBeforeTheErasure();
    restartOneVoterAlone();
    assertThat(failure(Kind.UNAVAILABLE, WitnessLeasesTest::decodeAnn)).contains("--erase-again");
  }

  @Test
  void aLeaderTellsTheWitnessOfThemSoThatNoOtherCatalogIsNeeded() {
    restoreAndPutBackAWitnessFromBeforeTheErasure();
    startAll();
    foundAnotherCluster();
    restoreBackupAs(IDS);
    assertThat(failure(Kind.UNAVAILABLE, WitnessLeasesTest::decodeAnn)).contains("--erase-again");
  }

  private void eraseAndRestoreOnAnotherWitness() {
    backUp(IDS);
    erase("ann");
    cluster.hosts().forEach(Host::losePower);
    cluster.witness.files().clear();
    restore(cluster.hosts().stream().map(_ -> Drive.Image.EMPTY).toList());
    run(Permacode::initUnlessKnown);
    restoreBackupAs(IDS);
  }

  @Test
  void neitherAGrownCopyNorAnEarlierDrillPassesForTheOriginal() {
    eraseAndRestoreOnAnotherWitness();
    call(it -> restoreBackup(it, "next", 4, Watcher.NONE));
    assertThat(failure(Kind.UNAVAILABLE, WitnessLeasesTest::decodeAnn)).contains("has never had");
    call(it -> it.drop("next"));

    call(it -> it.resume(IDS));
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    assertThat(failure(Kind.UNAVAILABLE, WitnessLeasesTest::decodeAnn)).contains("has never had");
  }

  @Test
  void aStandbyOfARestoreThatHasGoneOnNeedsNoWord(@TempDir Path later) {
    eraseAndRestoreOnAnotherWitness();
    call(it -> it.resume(IDS));
    backup = later;
    backUp(IDS);
    assertThat(startAStandby().call(WitnessLeasesTest::decodeAnn).text(0)).isEqualTo("ann");
  }

  @Test
  void norDoesOneOfACopyThatHasWaivedAList(@TempDir Path later) {
    restoreAndPutBackAWitnessFromBeforeTheErasure();
    startAll();
    call(it -> it.resumeToEraseAgain(IDS, OptionalLong.empty(), false));
    backup = later;
    backUp(IDS);
    assertThat(startAStandby().call(WitnessLeasesTest::decodeAnn).text(0)).isEqualTo("ann");
  }

  /** 0.7.0 left no mark in the witness that a standby took. */
  @Test
  void norDoesAStandbyThatTookANewWitness() {
    backUp(IDS);
    foundAnotherCluster();
    restoreBackupAs(IDS);
    cluster.witness.files().clear();
    call(Permacode::resumeWithNothingLost);
    cluster.witness.files().keySet().removeIf(name -> name.startsWith("erasures/"));
    scene.world.runFor(A_WHILE);
    assertThat(call(WitnessLeasesTest::decodeAnn).text(0)).isEqualTo("ann");
  }

  @Test
  void aRestoreOnAnotherWitnessDecodesNothingUntilItsResume() {
    eraseAndRestoreOnAnotherWitness();
    assertThat(failure(Kind.UNAVAILABLE, WitnessLeasesTest::decodeAnn)).contains("has never had");
    assertThat(call(Permacode::status).problems()).anyMatch(it -> it.contains("has never had"));
    restartOneVoterAlone();
    assertThat(failure(Kind.UNAVAILABLE, WitnessLeasesTest::decodeAnn)).contains("has never had");

    startAll();
    call(it -> it.resume(IDS));
    assertThat(call(WitnessLeasesTest::decodeAnn).text(0)).isEqualTo("ann");
    erase("ann");
    assertThat(call(WitnessLeasesTest::decodeAnn).isNull(0)).isTrue();
  }

  @Test
  void aStoppedDictionarysOldNameEndsAtANodeThatHearsOnlyTheWitness() {
    changeAStoppedName(false);
  }

  @Test
  void soDoesItAfterADrop() {
    changeAStoppedName(true);
  }

  private void changeAStoppedName(boolean isDropped) {
    StaleNode story = new StaleNode(1);
    List<Drive.Image> old = story.scene.copyDisks();
    story.run(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5)));
    story.restore(old);
    Host stale =
        story.cluster.hosts().stream()
            .filter(it -> it.leadingTerm() == 0)
            .findFirst()
            .orElseThrow();
    List<Host> others = story.cluster.hosts().stream().filter(it -> !it.equals(stale)).toList();
    story.cutOff(stale.name(), others);
    story.leaveClientsOnly(List.of(stale));
    assertThat(openAt(story, stale)).isCompleted();

    story.leaveClientsOnly(others);
    if (isDropped) {
      story.call(it -> it.drop(IDS));
    } else {
      story.run(it -> it.rename(IDS, "old"));
    }
    story.leaveClientsOnly(List.of(stale));
    assertThat(openAt(story, stale)).isCompletedExceptionally();
  }

  private static CompletableFuture<?> openAt(StaleNode story, Host node) {
    return story.scene.finish(
        story.scene.new Client(node.address()).start(it -> it.dictionary(IDS)));
  }
}

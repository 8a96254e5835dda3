package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An original, and a restore of its backup in another cluster on the same witness. */
class RivalsTest extends OperatedCluster {
  private final List<Host> originals = cluster.hosts();
  private final String originalsRecord = records().getFirst();
  private final Scene.Client standby = startAt("m", Collections.nCopies(4, Drive.Image.EMPTY));

  RivalsTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
  }

  @BeforeEach
  void restoreBesideTheOriginal() {
    create("other");
    load(IDS, "apple");
    backUp(IDS);
    restoreInANewCluster(standby);
    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  private String restoresRecord() {
    return records().stream().filter(it -> !it.equals(originalsRecord)).findFirst().orElseThrow();
  }

  private long loadIntoTheRestore(String value) {
    return standby.call(it -> load(it, IDS, value));
  }

  private void failToLoadIntoTheOriginal() {
    assertThat(scene.finish(scene.new Client().start(it -> load(it, IDS, "date"))))
        .isCompletedExceptionally();
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(scene.finish(scene.new Client().start(it -> it.dictionary(IDS).at(3))))
        .isCompletedExceptionally();
    assertThat(call(it -> it.dictionary(IDS).at(2)).size()).isEqualTo(2);
  }

  @Test
  void theOriginalConfirmsNoCodeThatTheRestoreHasGiven() {
    standby.call(it -> it.resume(IDS, 2));
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);

    failToLoadIntoTheOriginal();

    assertThat(load("other", "x")).isEqualTo(1);
    assertThat(loadIntoTheRestore("date")).isEqualTo(4);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 4))).contains("drop this one");
    call(it -> it.drop(IDS));
    assertThat(load("other", "y")).isEqualTo(2);
    assertThat(loadIntoTheRestore("elder")).isEqualTo(5);
  }

  private void outrunTheOriginalsReadsWithLoadsInto(String name) {
    originals.forEach(it -> cluster.witness.slowDownOn(it, Duration.ofMillis(300)));
    assertThat(
            standby.start(
                it ->
                    IntStream.range(0, 10_000)
                        .mapToLong(row -> load(it, name, "row-" + row))
                        .sum()))
        .isNotDone();
    scene.world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void norWhileTheRestoreIsTooBusyToBeRead() {
    standby.call(it -> it.resume(IDS, 2));
    outrunTheOriginalsReadsWithLoadsInto(IDS);

    assertThat(scene.finish(scene.new Client().start(it -> load(it, IDS, "date"))))
        .isCompletedExceptionally();
  }

  @Test
  void aBusyNeighbourThatIsNoRivalHoldsNothingUp() {
    standby.call(it -> it.create("unrelated", DictionaryOptions.defaults().withShards(1)));
    outrunTheOriginalsReadsWithLoadsInto("unrelated");

    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  @Test
  void norOneThatItIsAboutToGive() {
    standby.call(it -> it.resume(IDS, 2));

    failToLoadIntoTheOriginal();

    assertThat(load("other", "x")).isEqualTo(1);
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);
  }

  @Test
  void itsDropTellsOfNoCodeThatItNeverConfirmed() {
    standby.call(it -> it.resume(IDS, 2));
    failToLoadIntoTheOriginal();

    call(it -> it.drop(IDS));
    load("other", "x");

    // An erasure has the leader read every record afresh.
    standby.call(it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {1})));
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);
  }

  @Test
  void norOneThatALeaderWroteJustBeforeItDied() {
    List<Runnable> late = cluster.witness.detainSwaps();
    Scene.Client writer = scene.new Client();
    assertThat(writer.start(it -> it.dictionary(IDS).load(Strings.of(List.of("date", "elder")))))
        .isNotDone();
    assertThat(scene.world.runUntil(() -> !late.isEmpty(), Scene.LIMIT)).isTrue();
    originals.forEach(Host::losePower);
    writer.kill();
    cluster.witness.endDetention();
    standby.call(it -> it.resume(IDS, 2));
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);

    late.forEach(Runnable::run);
    originals.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);

    failToLoadIntoTheOriginal();
  }

  @Test
  void theResumeOfTheOriginalStopsTheRestore() {
    standby.call(it -> it.resume(IDS, 2));
    failToLoadIntoTheOriginal();

    call(it -> it.resume(IDS, 3));

    assertThat(load(IDS, "date")).isEqualTo(3);
    assertThat(scene.finish(standby.start(it -> load(it, IDS, "cherry"))))
        .isCompletedExceptionally();
  }

  @Test
  void itAnswersForTheRestoresRuleAndErasures() {
    standby.call(it -> it.resume(IDS, 2));
    standby.call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5)));
    standby.call(it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {1})));

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("--max-new 5");
    call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5)));

    call(it -> it.resume(IDS, 2));
    assertThat(call(it -> it.dictionary(IDS).latest().decode(new Codes(new long[] {1}))).isNull(0))
        .isTrue();
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  @Test
  void theOriginalGoesOnAboveARehearsalThatWasDropped() {
    standby.call(it -> it.resume(IDS, 2));
    loadIntoTheRestore("cherry");
    loadIntoTheRestore("elder");
    standby.call(it -> it.drop(IDS));

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 3))).contains("up to 4");
    call(it -> it.resume(IDS, 4));
    assertThat(load(IDS, "fig")).isEqualTo(5);
  }

  @Test
  void aRestoreThatImportsTheLaterCodesStopsNothingUntilItsResume() {
    standby.call(it -> importPair(it, IDS, "banana", 2));
    assertThat(load(IDS, "cherry")).isEqualTo(3);
    standby.call(it -> importPair(it, IDS, "cherry", 3));

    standby.call(it -> it.resume(IDS));

    assertThat(loadIntoTheRestore("date")).isEqualTo(4);
    assertThat(call(Permacode::status).problems()).anyMatch(it -> it.contains("Another cluster"));
    assertThat(loadIntoTheRestore("elder")).isEqualTo(5);
  }

  @Test
  void aHeldOriginalThatFindsNoRecordVouchesForNothing() {
    run(it -> it.hold(IDS));
    standby.call(it -> it.resume(IDS, 2));
    standby.call(it -> it.resume(IDS));
    loadIntoTheRestore("cherry");

    cluster.witness.setHealth(Health.UNMOUNTED);

    assertThat(failure(Kind.UNAVAILABLE, it -> it.dictionary(IDS).latest())).contains("witness");
    failure(Kind.UNAVAILABLE, it -> it.dictionary(IDS).at(2).erase(new Codes(new long[0])));
  }

  private void addUnreadableRecordOf(String owner) {
    String name = owner + "-record";
    cluster.witness.files().put(name, cluster.witness.files().get(records().getFirst()));
    cluster.witness.makeUnreadable(name);
  }

  @Test
  void aNeighboursUnreadableRecordHoldsNothingUp() {
    addUnreadableRecordOf("0123456789abcdef");
    assertThat(call(Permacode::status).problems()).isEmpty();

    assertThat(scene.finish(scene.new Client().start(it -> load(it, IDS, "cherry"))))
        .isCompletedWithValue(3L);
  }

  @Test
  void aRivalsUnreadableRecordIsNotPassedOver() {
    standby.call(it -> it.resume(IDS, 2));
    cluster.witness.makeUnreadable(restoresRecord());

    assertThat(scene.finish(scene.new Client().start(it -> load(it, IDS, "cherry"))))
        .isCompletedExceptionally();
  }

  @Test
  void norIsADamagedOneEvenByALeaderThatNeverReadIt() {
    originals.forEach(Host::losePower);
    standby.call(it -> it.resume(IDS, 2));
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);
    scene.world.runFor(A_WHILE);
    cluster.hosts().forEach(Host::losePower);
    cluster.witness.files().put(restoresRecord(), new byte[100]);
    originals.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);

    failure(Kind.HALTED, it -> load(it, IDS, "date"));
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2)))
        .contains(restoresRecord(), "damaged");
    assertThat(load("other", "x")).isEqualTo(1);
  }

  /** The original commits at each step of the takeover in turn. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14})
  void aLoadThatRacesWithTheResumeLeavesOneOfThemGoingOn(int step) {
    originals.forEach(it -> cluster.witness.slowDownOn(it, Duration.ZERO));
    cluster.witness.slowDown(Duration.ofMillis(50));
    CompletableFuture<Long> restored =
        standby.start(
            it -> {
              it.resume(IDS, 2);
              return load(it, IDS, "cherry");
            });
    scene.world.runFor(Duration.ofMillis(150).multipliedBy(step));
    CompletableFuture<Long> original = scene.new Client().start(it -> load(it, IDS, "date"));

    assertThat(List.of(scene.finish(restored), scene.finish(original)))
        .filteredOn(it -> !it.isCompletedExceptionally())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 40, 60, 80, 100, 150, 200})
  void ofTwoThatAreResumedAtOnceAtMostOneGivesTheNextCode(int millisApart) {
    cluster.witness.slowDown(Duration.ofMillis(20));
    CompletableFuture<?> first = standby.start(it -> it.resume(IDS, 5));
    scene.world.runFor(Duration.ofMillis(millisApart));
    var _ = scene.finish(scene.new Client().start(it -> it.resume(IDS, 5)));
    var _ = scene.finish(first);
    List<CompletableFuture<Long>> loads =
        List.of(
            standby.start(it -> load(it, IDS, "cherry")),
            scene.new Client().start(it -> load(it, IDS, "date")));

    assertThat(loads.stream().map(scene::finish).toList())
        .filteredOn(it -> !it.isCompletedExceptionally())
        .hasSize(1);
  }

  @Test
  void eachResumeHasAnOwnerFileOfItsOwn() {
    standby.call(it -> it.resume(IDS, 2));
    call(it -> it.resume(IDS, 2));

    assertThat(cluster.witness.files().keySet())
        .filteredOn(it -> it.startsWith("owners/"))
        .map(it -> it.substring(it.length() - 8))
        .containsExactly("01.owner", "02.owner");
  }

  @Test
  void aResumeThatIsTooFarFromABusyOriginalIsRefusedUntilThatDropsItsCopy() {
    standby.call(it -> it.create("unrelated", DictionaryOptions.defaults().withShards(1)));
    originals.forEach(it -> cluster.witness.slowDownOn(it, Duration.ZERO));
    cluster.witness.slowDown(Duration.ofMillis(100));
    keepTheOriginalBusy();

    assertThat(scene.finish(standby.start(it -> it.resume(IDS, 2))))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("commits too often");
    assertThat(standby.<Long>call(it -> load(it, "unrelated", "x"))).isEqualTo(1);

    call(it -> it.drop(IDS));
    standby.call(it -> it.resume(IDS, 2));
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);
  }

  /** Returns once the resume has passed its checks, and is on its way into the log. */
  private CompletableFuture<?> startResume(Scene.Client operator, long after) {
    AtomicBoolean isProposed = new AtomicBoolean();
    cluster.observe(
        new Observer() {
          @Override
          public void proposed(Command command) {
            isProposed.compareAndSet(false, command instanceof Command.Resume);
          }
        });
    CompletableFuture<?> resume = operator.start(it -> it.resume(IDS, after));
    assertThat(scene.world.runUntil(isProposed::get, Scene.LIMIT)).isTrue();
    return resume;
  }

  @Test
  void aRivalThatGetsBusyAsAResumeCommitsStopsOnlyThatDictionary() {
    standby.call(it -> it.create("unrelated", DictionaryOptions.defaults().withShards(1)));
    originals.forEach(it -> cluster.witness.slowDownOn(it, Duration.ZERO));
    CompletableFuture<?> resume = startResume(standby, 2);
    cluster.witness.slowDown(Duration.ofMillis(100));
    Scene.Client busy = keepTheOriginalBusy();

    assertThat(scene.finish(resume))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("commits too often");
    assertThat(standby.<Long>call(it -> load(it, "unrelated", "x"))).isEqualTo(1);

    busy.kill();
    standby.call(it -> it.resume(IDS, 3));
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(4);
  }

  @Test
  void aResumeThatIsStoppedBeforeItsEvictionsConfirmsNoEarlierCode() {
    CompletableFuture<?> resume = startToTakeBack();
    // The leader hands over only to a voter that reaches the witness, so it now makes all its
    // tries.
    originals.stream().filter(it -> it.leadingTerm() == 0).forEach(cluster.witness::cutOff);
    outrun(resume);
    cluster.witness.endCutOffs();

    assertThatOnlyTheRestoreGoesOn();
  }

  @Test
  void aResumeThatIsOutrunIsStoppedThoughTheLeadMayMove() throws Exception {
    // A slow witness moves the lead this often under some draws, and not under others.
    for (int seconds = 6; seconds < 60; seconds += 6) {
      scene.world.after(
          Duration.ofSeconds(seconds),
          () -> originals.stream().filter(it -> it.leadingTerm() > 0).forEach(Host::handOverLead));
    }
    outrun(startToTakeBack());

    KnownIssue.expectFailure(
        "handovers-keep-an-outrun-resume-going", this::assertThatOnlyTheRestoreGoesOn);
  }

  private CompletableFuture<?> startToTakeBack() {
    standby.call(it -> it.create("unrelated", DictionaryOptions.defaults().withShards(1)));
    standby.call(it -> it.resume(IDS, 2));
    failToLoadIntoTheOriginal();
    return startResume(scene.new Client(), 3);
  }

  private void outrun(CompletableFuture<?> resume) {
    outrunTheOriginalsReadsWithLoadsInto("unrelated");
    assertThat(scene.finish(resume)).isCompletedExceptionally();
    scene.world.runFor(Scene.LIMIT.dividedBy(2));
    originals.forEach(it -> cluster.witness.slowDownOn(it, Duration.ZERO));
  }

  private void assertThatOnlyTheRestoreGoesOn() {
    assertThat(load("other", "x")).isEqualTo(1);
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);
    assertThat(scene.finish(scene.new Client().start(it -> it.dictionary(IDS).at(3))))
        .isCompletedExceptionally();
  }

  @Test
  void norDoesItLetTheNextPassOverAnOriginalThatCannotBeRead() {
    standby.call(it -> it.create("unrelated", DictionaryOptions.defaults().withShards(1)));
    originals.forEach(it -> cluster.witness.slowDownOn(it, Duration.ZERO));
    CompletableFuture<?> resume = startResume(standby, 2);
    cluster.witness.slowDown(Duration.ofMillis(100));
    // After its owner file, and before the original is read again.
    int writes = cluster.witness.writes();
    assertThat(scene.world.runUntil(() -> cluster.witness.writes() > writes, A_WHILE)).isTrue();
    assertThat(load(IDS, "cherry")).isEqualTo(3);
    var _ = scene.finish(resume);
    assertThat(standby.<State>call(it -> it.list().getFirst().state())).isEqualTo(State.STOPPED);
    cluster.witness.slowDown(Duration.ZERO);
    cluster.witness.makeUnreadable(originalsRecord);

    assertThat(scene.finish(standby.start(it -> it.resume(IDS, 3)))).isCompletedExceptionally();
    assertThat(load(IDS, "date")).isEqualTo(4);
  }

  private Scene.Client keepTheOriginalBusy() {
    Scene.Client busy = scene.new Client();
    assertThat(
            busy.start(
                it ->
                    IntStream.range(0, 10_000)
                        .mapToLong(row -> load(it, "other", "row-" + row))
                        .sum()))
        .isNotDone();
    return busy;
  }

  @Test
  void anOriginalThatIsBusyWithAnotherDictionaryIsEvicted() {
    Scene.Client busy = keepTheOriginalBusy();

    standby.call(it -> it.resume(IDS, 2));

    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);
    // It finds out at its next write.
    assertThat(load("other", "x")).isPositive();
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    busy.kill();
  }

  @Test
  void ofTwoThatWereResumedAfterOneCodeAtMostOneGivesTheNext() {
    standby.call(it -> it.resume(IDS, 5));
    call(it -> it.resume(IDS, 5));

    List<CompletableFuture<Long>> loads =
        List.of(
            standby.start(it -> load(it, IDS, "cherry")),
            scene.new Client().start(it -> load(it, IDS, "date")));

    assertThat(loads.stream().map(scene::finish).toList())
        .anyMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aBusyClustersDroppedRestoreIsNotMissed() {
    originals.forEach(Host::losePower);
    standby.call(it -> it.create("unrelated", DictionaryOptions.defaults().withShards(1)));
    standby.call(it -> it.resume(IDS, 2));
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);
    standby.call(it -> it.drop(IDS));
    outrunTheOriginalsReadsWithLoadsInto("unrelated");
    originals.forEach(Host::startIfDown);

    assertThat(scene.finish(scene.new Client().start(it -> load(it, IDS, "date"))))
        .isCompletedExceptionally();
  }

  @Test
  void aFailbackAtTheSameCodeStopsTheRestore() {
    standby.call(it -> it.resume(IDS, 2));
    call(it -> it.resume(IDS, 2));
    standby.call(Permacode::status);

    assertThat(scene.finish(standby.start(it -> load(it, IDS, "cherry"))))
        .isCompletedExceptionally();
    assertThat(load(IDS, "date")).isEqualTo(3);
  }

  @Test
  void orLeavesItsNextLoadUnconfirmed() {
    standby.call(it -> it.resume(IDS, 2));
    call(it -> it.resume(IDS, 2));

    assertThat(scene.finish(standby.start(it -> load(it, IDS, "cherry"))))
        .isCompletedExceptionally();
    assertThat(load(IDS, "date")).isEqualTo(3);
  }

  @Test
  void aFailoverAtTheCodeOfTheOriginalsLastResumeStopsItAndCanBeUndone() {
    call(it -> it.resume(IDS, 5));
    standby.call(it -> it.resume(IDS, 5));

    assertThat(call(Permacode::status).problems()).anyMatch(it -> it.contains("Another cluster"));
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 5))).contains("up to 6");
    call(it -> it.resume(IDS, 6));
    assertThat(scene.finish(standby.start(it -> load(it, IDS, "cherry"))))
        .isCompletedExceptionally();
    assertThat(load(IDS, "date")).isEqualTo(7);
  }

  @Test
  void aClusterWhoseOnlyDictionaryHasMovedAwayCanCreateAnother() {
    call(it -> it.drop("other"));
    standby.call(it -> it.resume(IDS, 2));
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);
    call(Permacode::status);

    create("fresh");
    call(it -> it.resume("fresh", 0));

    assertThat(load("fresh", "x")).isEqualTo(1);
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(loadIntoTheRestore("date")).isEqualTo(4);
  }

  @Test
  void theLaterResumeKeepsItsTurnThroughARestart() {
    standby.call(it -> it.resume(IDS, 2));
    call(it -> it.resume(IDS, 2));
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);

    assertThat(scene.finish(standby.start(it -> load(it, IDS, "cherry"))))
        .isCompletedExceptionally();
    assertThat(load(IDS, "date")).isEqualTo(3);
  }

  @Test
  void aRivalWhoseRecordIsGoneStopsOnlyThatDictionary() {
    standby.call(it -> it.resume(IDS, 2));
    cluster.hosts().stream().filter(it -> !originals.contains(it)).forEach(Host::losePower);
    cluster.witness.files().remove(restoresRecord());

    assertThat(load("other", "x")).isEqualTo(1);
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("wide margin");
    call(it -> it.resume(IDS, 10));
    assertThat(load(IDS, "cherry")).isEqualTo(11);
  }

  @Test
  void soDoesOneThatGivesTheCodeJustAsAResumeCommits() {
    CompletableFuture<?> resume = startToTakeBack();
    originals.forEach(it -> cluster.witness.slowDownOn(it, Duration.ofMillis(500)));

    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);

    originals.forEach(it -> cluster.witness.slowDownOn(it, Duration.ZERO));
    assertThat(scene.finish(resume)).isCompletedExceptionally();
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(load("other", "x")).isEqualTo(1);
  }
}

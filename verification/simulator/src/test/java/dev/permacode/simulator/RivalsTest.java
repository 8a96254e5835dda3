package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An original, and a restore of its backup in another cluster on the same witness. */
class RivalsTest extends OperatedCluster {
  private final List<Host> originals = cluster.hosts();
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
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 4))).contains("drop it there");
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
  void norOneThatALeaderWroteJustBeforeItDied() {
    List<String> before = entries();
    Scene.Client writer = scene.new Client();
    assertThat(writer.start(it -> it.dictionary(IDS).load(Strings.of(List.of("date", "elder")))))
        .isNotDone();
    assertThat(scene.world.runUntil(() -> !before.containsAll(entries()), Scene.LIMIT)).isTrue();
    originals.forEach(Host::losePower);
    writer.kill();
    Map<String, byte[]> late = new TreeMap<>();
    entries().stream()
        .filter(it -> !before.contains(it))
        .forEach(it -> late.put(it, cluster.witness.files().remove(it)));
    standby.call(it -> it.resume(IDS, 2));
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);

    cluster.witness.files().putAll(late);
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
    failToLoadIntoTheOriginal();

    standby.call(it -> it.drop(IDS));

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 3))).contains("up to 4");
    call(it -> it.resume(IDS, 4));
    assertThat(load(IDS, "fig")).isEqualTo(5);
  }

  @Test
  void itDoesSoWhileTheEntryFromBeforeTheDropIsStillThere() {
    standby.call(it -> it.resume(IDS, 2));
    loadIntoTheRestore("cherry");
    failToLoadIntoTheOriginal();
    Map<String, byte[]> before = Map.copyOf(cluster.witness.files());
    standby.call(it -> it.drop(IDS));
    scene.world.runFor(Duration.ofSeconds(1));
    cluster.witness.files().putAll(before);

    call(it -> it.resume(IDS, 3));

    assertThat(load(IDS, "fig")).isEqualTo(4);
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

  private void addUnreadableEntryOf(String owner) {
    String name = "%s-%016x-%016x.entry".formatted(owner, 1, 1);
    cluster.witness.files().put(name, cluster.witness.files().get(entries().getFirst()));
    cluster.witness.makeUnreadable(name);
  }

  @Test
  void aNeighboursUnreadableEntryHoldsNothingUp() {
    addUnreadableEntryOf("0123456789abcdef");

    assertThat(scene.finish(scene.new Client().start(it -> load(it, IDS, "cherry"))))
        .isCompletedWithValue(3L);
  }

  @Test
  void aRivalsUnreadableEntryIsNotPassedOver() {
    List<String> before = entries();
    standby.call(it -> it.resume(IDS, 2));
    entries().stream().filter(it -> !before.contains(it)).forEach(cluster.witness::makeUnreadable);

    assertThat(scene.finish(scene.new Client().start(it -> load(it, IDS, "cherry"))))
        .isCompletedExceptionally();
  }

  @Test
  void norIsADamagedOneEvenByALeaderThatNeverReadIt() {
    originals.forEach(Host::losePower);
    Map<String, byte[]> before = new TreeMap<>(cluster.witness.files());
    standby.call(it -> it.resume(IDS, 2));
    assertThat(loadIntoTheRestore("cherry")).isEqualTo(3);
    scene.world.runFor(A_WHILE);
    cluster.hosts().forEach(Host::losePower);
    cluster
        .witness
        .files()
        .replaceAll((name, bytes) -> before.containsKey(name) ? bytes : new byte[bytes.length]);
    originals.forEach(Host::startIfDown);

    assertThat(failure(Kind.UNAVAILABLE, it -> load(it, IDS, "date"))).contains("damaged");
  }

  /** Takes the files away whose names pass, as a listing does with those that come or go. */
  private Map<String, byte[]> hide(Predicate<String> names) {
    Map<String, byte[]> hidden = new TreeMap<>(cluster.witness.files());
    hidden.keySet().removeIf(names.negate());
    cluster.witness.files().keySet().removeAll(hidden.keySet());
    return hidden;
  }

  private List<String> flags() {
    return cluster.witness.files().keySet().stream()
        .filter(it -> it.endsWith(".contested"))
        .toList();
  }

  private Predicate<String> ofTheOriginal() {
    String prefix = flags().getFirst().substring(0, 16);
    return name -> name.startsWith(prefix);
  }

  private boolean runUntilAnEntryIsWritten() {
    List<String> before = entries();
    return scene.world.runUntil(() -> !before.containsAll(entries()), A_WHILE);
  }

  @Test
  void aRestoreLooksForItsOriginalAgainOnceItHasFlaggedItself() {
    Predicate<String> theirs = ofTheOriginal();
    assertThat(load(IDS, "cherry")).isEqualTo(3);
    scene.world.runFor(A_WHILE);
    originals.forEach(Host::losePower);
    Map<String, byte[]> hidden = hide(theirs);
    assertThat(standby.start(it -> it.resume(IDS, 2))).isNotDone();

    assertThat(scene.world.runUntil(() -> !flags().isEmpty(), Scene.LIMIT)).isTrue();
    cluster.witness.files().putAll(hidden);
    runUntilAnEntryIsWritten();
    assertThat(hide(theirs)).isNotEmpty();

    assertThat(scene.finish(standby.start(it -> load(it, IDS, "date")))).isCompletedExceptionally();
  }

  @Test
  void anOriginalThatMeetsItsRestoreInMidRoundFlagsItselfBeforeItConfirms() {
    Map<String, byte[]> hidden = hide(ofTheOriginal().negate());
    cluster.hosts().stream().filter(it -> !originals.contains(it)).forEach(Host::losePower);
    scene.world.runFor(A_WHILE);
    cluster.witness.files().remove(flags().getFirst());
    CompletableFuture<Long> code = scene.new Client().start(it -> load(it, IDS, "cherry"));

    assertThat(runUntilAnEntryIsWritten()).isTrue();
    cluster.witness.files().putAll(hidden);

    assertThat(scene.finish(code)).isCompletedWithValue(3L);
    assertThat(flags()).hasSize(1);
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
  void anOriginalFlagsItselfBeforeItsRestoreIsResumed() {
    assertThat(cluster.witness.files().keySet()).anyMatch(it -> it.endsWith(".contested"));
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
  void aRivalWhoseEntryIsGoneHoldsUpNoOtherDictionary() throws Exception {
    List<String> before = entries();
    standby.call(it -> it.resume(IDS, 2));
    scene.world.runFor(Duration.ofSeconds(1));
    cluster.hosts().stream().filter(it -> !originals.contains(it)).forEach(Host::losePower);
    entries().stream()
        .filter(it -> !before.contains(it))
        .forEach(it -> cluster.witness.files().remove(it));
    CompletableFuture<Long> other =
        scene.finish(scene.new Client().start(it -> load(it, "other", "x")));

    KnownIssue.expectFailure(
        "unread-rival-holds-up-all-loads", () -> assertThat(other).isCompleted());
  }
}

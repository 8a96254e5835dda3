package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Import;
import dev.permacode.client.Origin;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An erasure belongs to the value: every copy hides it under any code, and hides no other. */
class ValueErasuresTest extends ErasingCluster {
  private static final String PERSON = "zoe.quill@example.org";
  private static final String LOWER = "0f8fad5b-d9cb-469f-a165-70867728950e";
  private static final String UPPER = LOWER.toUpperCase(Locale.ROOT);

  ValueErasuresTest() {
    super(4);
    alterTo(ValueKind.BYTES);
  }

  private void alterTo(ValueKind kind) {
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(kind)));
  }

  private @Nullable String decode(long code) {
    return call(it -> it.dictionary(IDS).latest().decode(new Codes(new long[] {code}))).text(0);
  }

  private void goBackToTheBackup() {
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
  }

  private void resumeAfter(long code) {
    call(it -> it.resume(IDS, code));
    call(it -> it.resume(IDS));
  }

  private long erasures() {
    return call(it -> it.dictionary(IDS).versions()).stream()
        .filter(it -> it.kind() == Version.Kind.ERASE)
        .count();
  }

  private void loseTheLoadAndTheErasureOf(String value) {
    load(IDS, "1");
    backUp(IDS);
    load(IDS, value);
    erase(value);
    goBackToTheBackup();
    resumeAfter(2);
  }

  /** At once, and when the leader has found it too. */
  private void assertThatALoadLeavesItErased(String value) {
    long code = load(IDS, value);
    assertThat(decode(code)).isNull();
    scene.world.runFor(A_WHILE.multipliedBy(2));
    assertThat(isOnAnyDisk(value)).isFalse();
    assertThat(load(IDS, value)).isEqualTo(code);
    assertThat(decode(code)).isNull();
  }

  @Test
  void aLostValueStaysErasedWhenItIsLoadedAgain() {
    loseTheLoadAndTheErasureOf(PERSON);
    assertThat(decode(load(IDS, "cy"))).isEqualTo("cy");
    assertThatALoadLeavesItErased(PERSON);
  }

  @Test
  void soItDoesInABackupOnAnotherWitness() {
    loseTheLoadAndTheErasureOf(PERSON);
    backUp(IDS);
    cluster.hosts().forEach(Host::losePower);
    cluster.witness.files().clear();
    restore(cluster.hosts().stream().map(_ -> Drive.Image.EMPTY).toList());
    run(Permacode::initUnlessKnown);
    restoreBackupAs(IDS);
    call(it -> it.resume(IDS));
    assertThatALoadLeavesItErased(PERSON);
  }

  @Test
  void soDoesOneThatIsErasedBeforeItsHourIsLoadedAgain() {
    load(IDS, "1");
    backUp(IDS);
    load(IDS, PERSON);
    goBackToTheBackup();
    resumeAfter(2);
    eraseThoughAbsent(PERSON);
    assertThatALoadLeavesItErased(PERSON);
  }

  @Test
  void eachNewStringIsSearchedOnceWhoeverLeads() {
    loseTheLoadAndTheErasureOf(PERSON);
    long size = 0;
    // Enough for the catalog to start from a snapshot.
    for (int i = 0; i < 40; i++) {
      size = load(IDS, "more-" + i);
    }
    scene.world.runFor(A_WHILE);
    List<Long> starts = new ArrayList<>();
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof NodeRequest.FindErased it) {
              LongStream.of(it.after()).forEach(starts::add);
            }
          }
        });
    restore(scene.copyDisks());
    assertThatALoadLeavesItErased(PERSON);
    assertThat(starts).hasSize(4).containsOnly(size);
  }

  @Test
  void aStandbyThatIsOnlyBehindSearchesNothing() {
    call(it -> loadMany(it, IDS, "old", 50));
    backUp(IDS);
    erase("old-7");
    goBackToTheBackup();
    List<Request<?>> searches = new ArrayList<>();
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof NodeRequest.FindErased) {
              searches.add(request);
            }
          }
        });
    resumeAfter(100);
    assertThat(decode(load(IDS, "old-7"))).isNull();
    load(IDS, "new");
    scene.world.runFor(A_WHILE);
    assertThat(searches).isEmpty();
  }

  private static Import.Result importUsers(Permacode client, int count) {
    try (Import pairs = client.dictionary(IDS).beginImport(Reading.DEFAULT)) {
      Import.Pairs stream = pairs.newStream(Origin.UNNAMED);
      stream.add(
          Strings.of(IntStream.rangeClosed(1, count).mapToObj(it -> "user" + it).toList()),
          new Codes(LongStream.rangeClosed(1, count).toArray()));
      stream.end();
      pairs.check(false);
      return pairs.commit();
    }
  }

  @Test
  void aResumeErasesAllThatAWideImportHid() {
    resumeAWideImport(false);
  }

  @Test
  void soItDoesByAListOfFormatSix() {
    resumeAWideImport(true);
  }

  private void resumeAWideImport(boolean isOfFormatSix) {
    call(it -> importUsers(it, 50));
    backUp(IDS);
    call(it -> importUsers(it, 100));
    goBackToTheBackup();
    resumeAfter(100);
    List<String> gone = IntStream.rangeClosed(61, 80).mapToObj(it -> "user" + it).toList();
    if (isOfFormatSix) {
      eraseAsFormatSixDid(gone);
    } else {
      eraseThoughAbsent(gone.toArray(String[]::new));
    }
    goBackToTheBackup();
    call(it -> importUsers(it, 400));
    Map<Long, @Nullable String> held = call(it -> contentsOf(it.dictionary(IDS).latest()));
    assertThat(held.values())
        .doesNotContainAnyElementsOf(gone)
        .filteredOn(Objects::isNull)
        .hasSize(20);
    call(it -> it.resume(IDS));
    scene.world.runFor(A_WHILE);
    assertThat(
            this.<Map<Long, @Nullable String>>call(it -> contentsOf(it.dictionary(IDS).latest())))
        .isEqualTo(held);
  }

  @Test
  void itReachesACodeThatAnImportSkipped() {
    eraseBehindAGap(false);
  }

  @Test
  void soItDoesIfTheValueWasLoadedAgain() {
    eraseBehindAGap(true);
  }

  private void eraseBehindAGap(boolean isLoadedAgain) {
    Path older = backup.resolve("older");
    Path newer = backup.resolve("newer");
    backup = older;
    load(IDS, "1");
    backUp(IDS);
    load(IDS, PERSON);
    load(IDS, "cy");
    backup = newer;
    backUp(IDS);
    backup = older;
    goBackToTheBackup();
    call(it -> importPair(it, IDS, "cy", 3));
    call(it -> it.resume(IDS));
    if (isLoadedAgain) {
      load(IDS, PERSON);
    }
    eraseThoughAbsent(PERSON);
    backup = newer;
    goBackToTheBackup();
    assertThat(decode(2)).isNull();
    resumeAfter(4);
    assertThat(decode(2)).isNull();
    assertThat(decode(3)).isEqualTo("cy");
  }

  @Test
  void aKindJoinsTheSpellingsOfTwoHistories() {
    eraseInAnotherSpelling(false);
  }

  @Test
  void soItDoesIfTheLostOneHasCapitals() {
    eraseInAnotherSpelling(true);
  }

  private void eraseInAnotherSpelling(boolean lostOneHasCapitals) {
    String lost = lostOneHasCapitals ? UPPER : LOWER;
    String again = lostOneHasCapitals ? LOWER : UPPER;
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, lost);
    backUp(IDS);
    restore(old);
    call(it -> it.resume(IDS, 1));
    long code = load(IDS, again);
    alterTo(ValueKind.UUID);
    erase(again);
    goBackToTheBackup();
    assertThat(decode(1)).isNull();
    call(it -> it.resumeUnderOldRule(IDS, code));
    assertThat(decode(1)).isNull();
    // This history has no kind, so it must go on watching for the id.
    assertThat(decode(load(IDS, again))).isNull();
  }

  @Test
  void soDoesAKindThatIsGivenOnlyAfterTheErasure() {
    ErasingCluster story = new ErasingCluster(4) {};
    story.load(IDS, "1");
    story.call(it -> it.resume(IDS, 2));
    story.eraseThoughAbsent("007");
    Codes seven = new Codes(new long[] {story.load(IDS, "7")});
    story.scene.world.runFor(A_WHILE);
    assertThat(story.call(it -> it.dictionary(IDS).latest().decode(seven)).text(0)).isEqualTo("7");

    story.call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER)));
    assertThat(story.call(it -> it.dictionary(IDS).latest().decode(seven)).isNull(0)).isTrue();
    story.scene.world.runFor(A_WHILE);
    assertThat(story.call(it -> it.dictionary(IDS).versions()).getLast().kind())
        .isEqualTo(Version.Kind.ERASE);
  }

  @Test
  void withNoKindAnotherSpellingIsAnotherValue() {
    loseTheLoadAndTheErasureOf("007");
    long seven = load(IDS, "7");
    scene.world.runFor(A_WHILE);
    assertThat(decode(seven)).isEqualTo("7");
    assertThat(decode(load(IDS, "007"))).isNull();
  }

  @Test
  void anImportThatPairsAnErasedCodeWithAnotherValueIsRefused() {
    pairAnErasedCodeWith("eve");
  }

  @Test
  void soIsOneWithASpellingThatNoKindJoins() {
    pairAnErasedCodeWith("7");
  }

  private void pairAnErasedCodeWith(String other) {
    load(IDS, "1");
    backUp(IDS);
    load(IDS, "007");
    erase("007");
    goBackToTheBackup();
    assertThat(failure(Kind.INVALID, it -> importPair(it, IDS, other, 2)))
        .contains("erased with another value", "code 2", "--allow-gaps");
    call(it -> importPair(it, IDS, other, 3));
    call(it -> it.resume(IDS));
    assertThat(decode(3)).isEqualTo(other);
  }

  @Test
  void aListWithValuesThatNoTombstoneHasIsWrittenAgainWhole() {
    loseTheLoadAndTheErasureOf("007");
    String name = lists().getFirst();
    byte[] before = cluster.witness.files().remove(name);
    scene.world.runFor(Duration.ofMinutes(1));
    assertThat(cluster.witness.files().get(name)).isNotNull().isEqualTo(before);
  }

  @Test
  void aLargeErasureTakesSeveralListsAndRepeatsAsNone() {
    load(IDS, "1");
    call(it -> it.resume(IDS, 2));
    String[] many = IntStream.range(0, 70_000).mapToObj(it -> "00" + it).toArray(String[]::new);
    for (int times = 0; times < 2; times++) {
      eraseThoughAbsent(many);
      assertThat(erasures()).isEqualTo(2);
    }
    assertThat(decode(load(IDS, "005"))).isNull();
    assertThat(decode(load(IDS, "0069999"))).isNull();
  }

  @Test
  void aLostAlterPassesThoughAnErasedIdIsInASpellingOfItsOwnHere() {
    Stream.of("1", "2", "3", "004", "005").forEach(it -> load(IDS, it));
    backUp(IDS);
    IntStream.range(6, 10).forEach(it -> load(IDS, "00" + it));
    alterTo(ValueKind.INTEGER);
    erase("4");
    goBackToTheBackup();
    alterTo(ValueKind.INTEGER);
    resumeAfter(9);
    assertThat(List.of(load(IDS, "4"), load(IDS, "5"))).containsExactly(4L, 5L);
    assertThat(decode(4)).isNull();
    assertThat(decode(5)).isEqualTo("005");
  }
}

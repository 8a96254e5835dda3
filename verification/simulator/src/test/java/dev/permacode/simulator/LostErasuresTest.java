package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Prints;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import dev.permacode.records.ErasureList;
import dev.permacode.records.Frame;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No restore of a backup or of disks brings an erased value back: every copy hides the witness's
 * lists.
 */
class LostErasuresTest extends ErasingCluster {
  LostErasuresTest() {
    super(1);
    load(IDS, "ann");
    load(IDS, "bob");
  }

  private static final String PERSON = "zoe.quill@example.org";

  private static List<@Nullable String> decode(Permacode client, long version, long... codes) {
    Strings values = client.dictionary(IDS).at(version).decode(new Codes(codes));
    return IntStream.range(0, codes.length).<@Nullable String>mapToObj(values::text).toList();
  }

  private void assertOnlyAnnIsErased(Scene.Client reader) {
    assertThat(reader.<List<@Nullable String>>call(it -> decode(it, 2, 1, 2)))
        .containsExactly(null, "bob");
  }

  private void assertOnlyAnnIsErased() {
    assertOnlyAnnIsErased(scene.new Client());
  }

  private List<Version.Kind> kinds() {
    return call(it -> it.dictionary(IDS).versions()).stream().map(Version::kind).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderBackupHidesALaterErasureAndItsResumeCommitsIt(boolean inAnotherCluster) {
    load(IDS, PERSON);
    backUp(IDS);
    erase("ann");
    erase(PERSON);
    if (inAnotherCluster) {
      foundAnotherCluster();
    } else {
      call(it -> it.drop(IDS));
    }

    restoreBackupAs(IDS);
    assertOnlyAnnIsErased();
    assertThat(kinds()).doesNotContain(Version.Kind.ERASE);
    assertThat(isOnAnyDisk(PERSON)).isTrue();

    call(it -> it.resume(IDS));
    assertThat(kinds()).endsWith(Version.Kind.RESUME, Version.Kind.ERASE, Version.Kind.ERASE);
    assertOnlyAnnIsErased();
    assertThat(load(IDS, "ann")).isOne();
    scene.world.runFor(A_WHILE);
    assertThat(isOnAnyDisk(PERSON)).isFalse();
  }

  @Test
  void aStandbyHidesItsOriginalsErasureWithinALease() {
    backUp(IDS);
    Scene.Client standby = startAStandby();
    assertThat(standby.<List<@Nullable String>>call(it -> decode(it, 2, 1))).containsExactly("ann");
    erase("ann");
    scene.world.runFor(Lease.LONGEST);
    assertOnlyAnnIsErased(standby);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILING", "HANGING", "UNMOUNTED"})
  void andDecodesNothingWhileItCannotReadTheLists(Health trouble) {
    backUp(IDS);
    Scene.Client standby = startAStandby();
    cluster.witness.setHealth(trouble);
    scene.world.runFor(Lease.LONGEST);
    assertThat(scene.finish(standby.start(it -> decode(it, 2, 2))).exceptionNow())
        .hasMessageContaining("witness");
    assertThat(failure(Kind.UNAVAILABLE, it -> decode(it, 2, 2))).contains("has a standby");
  }

  @Test
  void nodesThatCannotReachTheWitnessGetTheListsFromTheLeader() {
    backUp(IDS);
    erase("ann");
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    Host leader = cluster.leader().orElseThrow();
    for (Host other : cluster.hosts()) {
      if (!other.equals(leader)) {
        cluster.witness.unmountOn(other);
      }
    }

    Scene.Client reader = scene.new Client();
    Snapshot own = reader.call(it -> it.dictionary(IDS).at(2));
    Cluster.CLIENT_HOSTS.forEach(client -> cluster.network.cut(client, leader.name()));

    Strings values = reader.call(_ -> own.decode(new Codes(new long[] {1, 2})));
    assertThat(Arrays.asList(values.text(0), values.text(1))).containsExactly(null, "bob");
  }

  @Test
  void aRestoreThatIsNotResumedTakesNoErasure() {
    backUp(IDS);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    assertThat(
            failure(
                Kind.HALTED, it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {1}))))
        .contains("permacode resume");
    assertThat(lists()).isEmpty();
  }

  @Test
  void noCopysErasureIsHiddenByALaterOneOfAnother() {
    load(IDS, "cy");
    backUp(IDS);
    Scene.Client standby = startAStandby();
    standby.call(it -> it.resume(IDS));
    standby.call(it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {1})));
    call(it -> it.resume(IDS, 4));
    erase("cy");
    standby.call(it -> it.drop(IDS));
    standby.call(it -> restoreBackup(it, IDS));
    for (Scene.Client reader : List.of(standby, scene.new Client())) {
      assertThat(reader.<List<@Nullable String>>call(it -> decode(it, 3, 1, 2, 3)))
          .containsExactly(null, "bob", null);
    }
  }

  @Test
  void anImportOfAnErasedPairDoesNotBringItBack() {
    backUp(IDS);
    load(IDS, "cy");
    load(IDS, "dee");
    load(IDS, PERSON);
    erase(PERSON);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    // With a gap, so that its position is not its code.
    long version = call(it -> importPair(it, IDS, PERSON, 5)).version();
    assertThat(this.<List<@Nullable String>>call(it -> decode(it, version, 2, 5)))
        .containsExactly("bob", null);

    call(it -> it.resume(IDS));
    scene.world.runFor(A_WHILE);
    assertThat(isOnAnyDisk(PERSON)).isFalse();
    assertThat(load(IDS, PERSON)).isEqualTo(5);
  }

  @Test
  void aListHitsNoOtherStringThatHasItsCode() {
    backUp(IDS);
    Scene.Client standby = startAStandby();
    load(IDS, "cy");
    // An import that comes after the erasure is refused.
    long version = standby.call(it -> importPair(it, IDS, "dee", 3)).version();
    erase("cy");
    scene.world.runFor(Lease.LONGEST);
    assertThat(standby.<List<@Nullable String>>call(it -> decode(it, version, 3)))
        .containsExactly("dee");
    standby.call(it -> it.resume(IDS));
    assertThat(standby.<List<@Nullable String>>call(it -> decode(it, version, 3)))
        .containsExactly("dee");
  }

  @Test
  void norOneThatAForkedHistoryLoadedUnderIt() {
    List<Drive.Image> old = scene.copyDisks();
    Map<String, byte[]> oldWitness = Map.copyOf(cluster.witness.files());
    load(IDS, "dee");
    backUp(IDS);
    cluster.hosts().forEach(Host::losePower);
    cluster.witness.files().clear();
    cluster.witness.files().putAll(oldWitness);
    restore(old);
    assertThat(load(IDS, "cy")).isEqualTo(3);
    erase("cy");
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    assertThat(this.<List<@Nullable String>>call(it -> decode(it, 3, 3))).containsExactly("dee");
    call(it -> it.resume(IDS, 3));
    assertThat(kinds()).endsWith(Version.Kind.ERASE);
    assertThat(this.<List<@Nullable String>>call(it -> decode(it, 3, 3))).containsExactly("dee");
  }

  @Test
  void aValueIsErasedUnderItsLostCodeToo() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, PERSON);
    load(IDS, "cy");
    backUp(IDS);
    restore(old);
    call(it -> it.resume(IDS, 1L << 40));
    assertThat(load(IDS, PERSON)).isGreaterThan(4);
    erase(PERSON);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    assertThat(this.<List<@Nullable String>>call(it -> decode(it, 4, 3, 4)))
        .containsExactly(null, "cy");

    call(it -> it.resume(IDS, 1L << 41));
    assertThat(this.<List<@Nullable String>>call(it -> decode(it, 4, 3, 4)))
        .containsExactly(null, "cy");
    scene.world.runFor(A_WHILE);
    assertThat(isOnAnyDisk(PERSON)).isFalse();
  }

  @Test
  void manyErasuresShareOneSearchOfTheLostCodes() {
    List<Drive.Image> old = scene.copyDisks();
    call(it -> loadMany(it, IDS, "lost", 500));
    backUp(IDS);
    restore(old);
    call(it -> it.resume(IDS, 1000));
    call(it -> loadMany(it, IDS, "lost", 5));
    IntStream.range(0, 5).forEach(it -> erase("lost-" + it));
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    AtomicLong asked = new AtomicLong();
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof NodeRequest.FindErased) {
              asked.incrementAndGet();
            }
          }
        });

    call(it -> it.resume(IDS, 2000));
    assertThat(asked.get()).isBetween(1L, 2L);
    Collection<@Nullable String> values =
        call(it -> contentsOf(it.dictionary(IDS).latest())).values();
    assertThat(values).filteredOn(Objects::isNull).hasSize(5);
    assertThat(values).doesNotContain("lost-0", "lost-4").contains("lost-5");
  }

  @Test
  void aValueThatOnlyTheLostVersionsHadIsErasedFromTheirBackup() {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, PERSON);
    load(IDS, "cy");
    backUp(IDS);
    restore(old);
    call(it -> it.resume(IDS, 4));
    eraseThoughAbsent(PERSON);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    assertThat(this.<List<@Nullable String>>call(it -> decode(it, 4, 3, 4)))
        .containsExactly(null, "cy");

    call(it -> it.resume(IDS, 4));
    scene.world.runFor(A_WHILE);
    assertThat(isOnAnyDisk(PERSON)).isFalse();
  }

  @Test
  void aRepeatedErasureReachesTheCodesThatWereRetiredSinceTheFirst() {
    retireUpTo(3);
    eraseThoughAbsent(PERSON);
    List<Drive.Image> old = scene.copyDisks();
    assertThat(load(IDS, PERSON)).isEqualTo(4);
    long version = call(it -> it.dictionary(IDS).latest().version());
    backUp(IDS);
    restore(old);
    call(it -> it.resume(IDS, 4));

    eraseThoughAbsent(PERSON);

    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    call(it -> it.resume(IDS, 4));
    assertThat(this.<List<@Nullable String>>call(it -> decode(it, version, 2, 4)))
        .containsExactly("bob", null);
  }

  @Test
  void aListIsWrittenAgainAsItWasThoughMoreCodesAreRetired() {
    retireUpTo(3);
    erase("ann");
    retireUpTo(4);
    String name = lists().getFirst();
    byte[] before = cluster.witness.files().remove(name);

    scene.world.runFor(Duration.ofMinutes(1));

    assertThat(cluster.witness.files().get(name)).isNotNull().isEqualTo(before);
  }

  /** Loses a load that gave this code. */
  private void retireUpTo(long code) {
    List<Drive.Image> old = scene.copyDisks();
    assertThat(load(IDS, "lost-" + code)).isEqualTo(code);
    restore(old);
    call(it -> it.resume(IDS, code));
  }

  @Test
  void aListIsCommittedOverTheGapsOfARetiredImport() {
    long top = 1L << 40;
    backUp(IDS);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    List<Drive.Image> old = scene.copyDisks();
    long version = call(it -> importPair(it, IDS, PERSON, top)).version();
    backUp(IDS);
    restore(old);
    call(it -> it.resume(IDS, top));
    call(it -> it.resume(IDS));
    load(IDS, PERSON);
    erase(PERSON);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);

    call(it -> it.resume(IDS, 2 * top));
    call(it -> it.resume(IDS));
    assertThat(kinds()).contains(Version.Kind.ERASE);
    assertThat(this.<List<@Nullable String>>call(it -> decode(it, version, 2, top)))
        .containsExactly("bob", null);
  }

  @Test
  void aClusterThatStartsWithoutTheWitnessDecodesAndWritesTheListsOnceItIsBack() {
    erase("ann");
    cluster.witness.files().keySet().removeAll(lists());
    cluster.witness.setHealth(Health.FAILING);
    restore(scene.copyDisks());
    assertThat(failure(Kind.UNAVAILABLE, LostErasuresTest::decodeAnn)).contains("witness");

    cluster.witness.setHealth(Health.SOUND);
    assertOnlyAnnIsErased();
    scene.awaitStatus(status -> status.problems().isEmpty());
    assertThat(lists()).hasSize(1);
  }

  @Test
  void statusTellsOfAnErasureUntilTheWitnessHasItsList() {
    erase("ann");
    cluster.witness.files().keySet().removeAll(lists());
    scene.world.runFor(Duration.ofSeconds(2));

    assertThat(call(Permacode::status).problems())
        .singleElement()
        .asString()
        .contains("lacks the lists");
    scene.awaitStatus(status -> status.problems().isEmpty());
    assertThat(lists()).hasSize(1);
  }

  @Test
  void aListHoldsNeitherTheValueNorItsHash() {
    load(IDS, PERSON);
    erase(PERSON);
    DictionarySpec spec = call(it -> it.dictionary(IDS).topology()).layouts().getFirst().spec();
    byte[] file = Objects.requireNonNull(cluster.witness.files().get(lists().getFirst()));
    ErasureList list = Frame.decode(ErasureList.class, file, "It");
    assertThat(list.codes()).containsExactly(3);
    assertThat(list.count()).isOne();
    Prints.Print print = Prints.read(list.values().orElseThrow().prints().getFirst()).exact();
    long hash = spec.hash().of(Strings.of(List.of(PERSON)), 0);
    assertThat(List.of(print.high(), print.low())).doesNotContain(hash);
    assertThat(print.hint()).isNotIn((int) hash, (int) (hash >>> Integer.SIZE));
    assertThat(new String(file, StandardCharsets.ISO_8859_1)).doesNotContain("zoe", "example");
  }

  @Test
  void aNewWitnessGetsEveryListFromTheCatalog() {
    backUp(IDS);
    erase("ann");
    List<String> before = lists();
    cluster.witness.files().clear();
    call(Permacode::resumeWithNothingLost);
    assertThat(lists()).isEqualTo(before).hasSize(1);
    foundAnotherCluster();
    restoreBackupAs(IDS);
    assertOnlyAnnIsErased();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListThatOnlyTheWitnessEntryNamesIsGivenUpOnlyOnAnOperatorsWord(boolean inAnotherCluster) {
    backUp(IDS);
    List<Drive.Image> old = scene.copyDisks();
    erase("ann");
    cluster.hosts().forEach(Host::losePower);
    cluster.witness.files().keySet().removeAll(lists());
    if (inAnotherCluster) {
      foundAnotherCluster();
      restoreBackupAs(IDS);
    } else {
      restore(old);
    }

    failure(Kind.UNAVAILABLE, LostErasuresTest::decodeAnn);
    assertThat(problemsOfDecodes()).singleElement().asString().contains(IDS, "--erase-again");
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("--erase-again");
    call(it -> it.resumeToEraseAgain(IDS, OptionalLong.of(2), false));
    assertThat(problemsOfDecodes()).isEmpty();
    assertThat(call(LostErasuresTest::decodeAnn).text(0)).isEqualTo("ann");
  }

  private List<String> problemsOfDecodes() {
    return call(Permacode::status).problems().stream()
        .filter(it -> it.contains("decodes nothing"))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusTellsOfARestoreThatCannotReadAListUntilItIsPutBack(boolean isDamaged) {
    String name = backUpEraseAndDrop();
    byte[] sound = cluster.witness.files().remove(name);
    if (isDamaged) {
      cluster.witness.files().put(name, new byte[20]);
    }
    restoreBackupAs(IDS);
    failure(Kind.UNAVAILABLE, LostErasuresTest::decodeAnn);
    assertThat(problemsOfDecodes()).singleElement().asString().contains(IDS, "--erase-again");

    cluster.witness.files().put(name, sound);
    scene.world.runFor(Lease.LONGEST);
    assertOnlyAnnIsErased();
    assertThat(problemsOfDecodes()).isEmpty();
  }

  @Test
  void aDecodeWhoseTimeEndsInMidRequestStillTellsOfTheLostList() {
    cluster.witness.files().remove(backUpEraseAndDrop());
    restoreBackupAs(IDS);
    for (int tries = 0; tries < 8; tries++) {
      assertThat(failure(Kind.UNAVAILABLE, LostErasuresTest::decodeAnn))
          .doesNotContainPattern("At \\S+ Node \\S+ did not answer")
          .contains("--erase-again");
    }
  }

  /** Returns the name of the erasure's list. */
  private String backUpEraseAndDrop() {
    backUp(IDS);
    erase("ann");
    call(it -> it.drop(IDS));
    return lists().getFirst();
  }

  @Test
  void aListOfFormatSixThatCannotBeWrittenAgainWholeCountsAsLost() {
    restoreAfterAListIsLost(false);
  }

  @Test
  void evenForANodeThatHearsNoLeader() {
    restoreAfterAListIsLost(true);
  }

  private void restoreAfterAListIsLost(boolean withNoLeader) {
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, PERSON);
    backUp(IDS);
    eraseAsFormatSixDid(List.of("nobody"), 3);
    restore(old);
    call(it -> it.resume(IDS, 3));
    cluster.witness.files().clear();
    call(Permacode::resumeWithNothingLost);
    scene.awaitStatus(status -> status.problems().isEmpty());
    assertThat(lists()).isEmpty();
    // The witness's entry now names a later list.
    erase("ann");

    foundAnotherCluster();
    restoreBackupAs(IDS);
    if (withNoLeader) {
      scene.world.runFor(A_WHILE);
      scene.host(0).losePower();
      scene.host(1).losePower();
      scene.host(2).losePower();
      scene.host(2).startIfDown();
    }
    failure(Kind.UNAVAILABLE, it -> decode(it, 3, 3));
    cluster.hosts().forEach(Host::startIfDown);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 3))).contains("--erase-again");
    call(it -> it.resumeToEraseAgain(IDS, OptionalLong.of(3), false));
    assertOnlyAnnIsErased();
  }

  @Test
  void aDamagedListStopsDecodesUntilItIsWrittenAfresh() {
    backUp(IDS);
    erase("ann");
    String name = lists().getFirst();
    cluster.witness.files().put(name, new byte[20]);
    Scene.Client standby = startAStandby();
    assertThat(scene.finish(standby.start(it -> decode(it, 2, 1))).exceptionNow())
        .hasMessageContaining("is damaged");

    cluster.witness.files().remove(name);
    scene.world.runFor(Duration.ofMinutes(1));
    assertOnlyAnnIsErased(standby);
  }

  @Test
  void aListWhoseLeaderFailedIsCommittedByTheNext() {
    Snapshot latest = call(it -> it.dictionary(IDS).latest());
    Scene.Client admin = scene.new Client();
    var _ =
        admin.start(it -> it.dictionary(IDS).at(latest.version()).erase(new Codes(new long[] {1})));
    assertThat(scene.world.runUntil(() -> !lists().isEmpty(), A_WHILE)).isTrue();
    admin.kill();
    cluster.leader().orElseThrow().losePower();
    scene.world.runFor(A_WHILE);

    assertThat(kinds()).endsWith(Version.Kind.LOAD, Version.Kind.ERASE);
    assertOnlyAnnIsErased();
  }

  @Test
  void aLaterBackupNeedsNothingMore() {
    backUp(IDS);
    erase("ann");
    backUp(IDS);
    for (int times = 0; times < 2; times++) {
      call(it -> it.drop(IDS));
      restoreBackupAs(IDS);
      call(it -> it.resume(IDS));
    }
    assertThat(kinds()).containsOnlyOnce(Version.Kind.ERASE);
  }

  @Test
  void aStoppedDictionaryHidesALostErasureAndItsResumeCommitsIt() {
    List<Drive.Image> old = scene.copyDisks();
    erase("ann");
    restore(old);
    assertOnlyAnnIsErased();
    Codes codes = call(it -> it.dictionary(IDS).at(1).encode(Strings.of(List.of("ann"))));
    assertThat(codes.array()).containsExactly(1);

    call(it -> it.resume(IDS, 2));
    assertThat(kinds()).endsWith(Version.Kind.RESUME, Version.Kind.ERASE);
    assertThat(load(IDS, "cy")).isEqualTo(3);

    List<Drive.Image> resumed = scene.copyDisks();
    load(IDS, "dee");
    restore(resumed);
    call(it -> it.resume(IDS, 4));
    assertOnlyAnnIsErased();
  }

  private static Strings decodeAnn(Permacode client) {
    return client.dictionary(IDS).at(1).decode(new Codes(new long[] {1}));
  }

  @Test
  void itHidesItFromItsNodesStart() {
    List<Drive.Image> old = scene.copyDisks();
    erase("ann");
    IntStream.range(0, old.size()).forEach(each -> scene.host(each).stopWith(old.get(each)));
    cluster.hosts().forEach(Host::startIfDown);

    List<CompletableFuture<Strings>> reads = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      reads.add(scene.new Client().start(LostErasuresTest::decodeAnn));
      scene.world.runFor(Duration.ofMillis(50));
    }

    assertThat(reads).allSatisfy(it -> assertThat(scene.finish(it).join().isNull(0)).isTrue());
  }

  private static Rule alterToIntegers(Permacode client) {
    return client
        .dictionary(IDS)
        .alter(rule -> rule.withKind(ValueKind.INTEGER).withNulls(List.of("ann", "bob")));
  }

  @Test
  void aLostAlterCanBeRepeatedWhileAnErasureIsLostToo() {
    run(it -> it.dictionary(IDS).alter(ValueKind.BYTES));
    load(IDS, "+42");
    load(IDS, "7");
    List<Drive.Image> old = scene.copyDisks();
    call(LostErasuresTest::alterToIntegers);
    erase("7");
    restore(old);

    call(LostErasuresTest::alterToIntegers);

    assertThat(this.<List<@Nullable String>>call(it -> decode(it, 4, 4))).containsOnlyNulls();
    call(it -> it.resume(IDS, 4));
    assertThat(load(IDS, "42")).isEqualTo(3);
    assertThat(load(IDS, "7")).isEqualTo(4);
  }

  @Test
  void alterQuotesNoHiddenValue() {
    run(it -> it.dictionary(IDS).alter(ValueKind.BYTES));
    load(IDS, "\u00a015551234567");
    List<Drive.Image> old = scene.copyDisks();
    erase("\u00a015551234567");
    restore(old);

    assertThat(
            failure(
                Kind.INVALID,
                it -> {
                  it.dictionary(IDS)
                      .alter(
                          rule ->
                              rule.withKind(ValueKind.INTEGER).withNulls(List.of("ann", "bob")));
                  return true;
                }))
        .doesNotContain("15551234567");
  }

  @Test
  void anIdInASpellingOfItsOwnKeepsItsCodeIfAnotherHistoryErasedIt() {
    run(it -> it.dictionary(IDS).alter(ValueKind.BYTES));
    load(IDS, "+42");
    load(IDS, "7");
    load(IDS, "8");
    List<Drive.Image> old = scene.copyDisks();
    UnaryOperator<Rule> toIntegers =
        rule -> rule.withKind(ValueKind.INTEGER).withNulls(List.of("ann", "bob"));
    assertThat(call(it -> it.dictionary(IDS).alter(toIntegers)).strays()).containsExactly(3);
    backUp(IDS);
    restore(old);
    call(it -> it.resumeUnderOldRule(IDS, 5));
    erase("+42");
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
    call(it -> it.resumeUnderOldRule(IDS, 5));

    assertThat(call(it -> it.dictionary(IDS).rule()).kind()).isEqualTo(ValueKind.INTEGER);
    assertThat(load(IDS, "42")).isEqualTo(3);
  }

  @Test
  void encodesGoOnThoughTheyMustReadAnIdInASpellingOfItsOwn() {
    run(it -> it.dictionary(IDS).alter(ValueKind.BYTES));
    load(IDS, "+42");
    load(IDS, "7");
    call(LostErasuresTest::alterToIntegers);
    long version = call(it -> it.dictionary(IDS).latest().version());
    List<Drive.Image> old = scene.copyDisks();
    erase("7");
    restore(old);

    Codes codes = call(it -> it.dictionary(IDS).at(version).encode(Strings.of(List.of("42"))));

    assertThat(codes.array()).containsExactly(3);
  }

  @Test
  void aStoppedDictionaryThatLacksOnlyLoadsStillDecodes() {
    erase("bob");
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "cy");
    restore(old);

    assertThat(call(LostErasuresTest::decodeAnn).text(0)).isEqualTo("ann");
  }

  private CompletableFuture<Strings> decodeAtAVoterThatMissedTheErasure() {
    Host stale = scene.host(0);
    List<Host> others = cluster.hosts().subList(1, 3);
    for (Host other : others) {
      cluster.network.cut(stale.name(), other.name());
      cluster.network.cut(other.name(), stale.name());
    }
    Cluster.CLIENT_HOSTS.forEach(client -> cluster.network.cut(client, stale.name()));
    scene.world.runFor(A_WHILE);
    erase("ann");
    for (String client : Cluster.CLIENT_HOSTS) {
      cluster.network.mend(client, stale.name());
      others.forEach(other -> cluster.network.cut(client, other.name()));
    }
    return scene.finish(
        scene.new Client(stale.address())
            .start(it -> it.dictionary(IDS).at(1).decode(new Codes(new long[] {1}))));
  }

  @Test
  void theWitnessTellsAVoterThatIsCutOffWithItsReader() {
    scene.world.runFor(A_WHILE);
    assertThat(decodeAtAVoterThatMissedTheErasure().join().isNull(0)).isTrue();
  }

  @Test
  void withoutTheWitnessItDecodesNothing() {
    scene.world.runFor(A_WHILE);
    cluster.witness.unmountOn(scene.host(0));
    assertThat(decodeAtAVoterThatMissedTheErasure()).isCompletedExceptionally();
  }
}

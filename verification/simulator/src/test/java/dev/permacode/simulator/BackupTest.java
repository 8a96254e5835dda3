package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Backup;
import dev.permacode.backup.BackupRun;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Summary;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Loaded;
import dev.permacode.client.Mark;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.store.LocalFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups and restores, beside loads and faults. */
class BackupTest extends ScriptedCluster {
  @TempDir Path folder;

  BackupTest() {
    super(new Scene(1, 4, 3, 5, 1 << 30, true));
  }

  private Summary backUp(Permacode client) {
    return BackupRun.backUp(client, IDS, new LocalFile(folder), Watcher.NONE);
  }

  private Summary restoreAs(Permacode client, String name, OptionalLong version) {
    return RestoreRun.restore(
        client, Backup.open(new LocalFile(folder), version), name, 3, Watcher.NONE);
  }

  private Summary restoreNewest(Permacode client) {
    return restoreAs(client, IDS, OptionalLong.empty());
  }

  private Mark mark() {
    return call(it -> it.dictionary(IDS).latest().mark());
  }

  /** Loads new strings, and notes their codes. */
  private static long loadInto(Permacode client, String prefix, Map<String, Long> codes) {
    List<String> rows = IntStream.range(0, 30).mapToObj(row -> prefix + "-" + row).toList();
    Loaded loaded = client.dictionary(IDS).load(Strings.of(rows));
    IntStream.range(0, rows.size()).forEach(i -> codes.put(rows.get(i), loaded.codes().get(i)));
    return loaded.result().size();
  }

  private void crashOneSoon(Random random, int millis) {
    scene.world.runFor(Duration.ofMillis(random.nextInt(millis)));
    Host victim = scene.host(random.nextInt(4));
    victim.losePower();
    scene.world.runFor(Duration.ofMillis(random.nextInt(3000)));
    victim.startIfDown();
  }

  @Test
  void aRequestThatIsLostAfterManyQuickFailuresIsNotAwaitedForMinutes() {
    call(it -> loadInto(it, "a", new TreeMap<>()));
    AtomicBoolean isCopying = new AtomicBoolean();
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof NodeRequest.Salvage && from.name().startsWith("client")) {
              isCopying.set(true);
            }
          }
        });
    CompletableFuture<Summary> backup = scene.new Client().start(this::backUp);
    assertThat(scene.world.runUntil(isCopying::get, Scene.LIMIT)).isTrue();
    cluster.hosts().forEach(host -> host.process().kill());
    scene.world.runFor(Duration.ofSeconds(15));
    assertThat(backup).isNotDone();

    for (Host host : cluster.hosts()) {
      Cluster.CLIENT_HOSTS.forEach(client -> cluster.network.swallow(client, host.name()));
      host.startIfDown();
    }

    assertThat(scene.finish(backup)).isCompletedExceptionally();
  }

  @Test
  void everyCodeSurvivesBackupsAndRestoresAmongLoadsAndCrashes() {
    scene.world.allowLoggedErrors(false);
    Random random = new Random(1);
    Map<String, Long> codes = new TreeMap<>();
    create("other");
    for (int round = 0; round < 15; round++) {
      String prefix = "round-" + round;
      List<CompletableFuture<Long>> loads =
          IntStream.range(0, 3)
              .mapToObj(
                  each -> scene.new Client().start(it -> loadInto(it, prefix + "-" + each, codes)))
              .toList();
      scene.world.runFor(Duration.ofMillis(random.nextInt(60)));
      CompletableFuture<Summary> backup = scene.new Client().start(this::backUp);
      crashOneSoon(random, 20);
      long kept = scene.finish(backup).join().size();
      long highest = loads.stream().mapToLong(it -> scene.finish(it).join()).max().orElseThrow();
      scene.awaitStatus(status -> status.problems().isEmpty());
      call(it -> it.drop(IDS));

      CompletableFuture<Summary> restore = scene.new Client().start(this::restoreNewest);
      CompletableFuture<Long> beside = scene.new Client().start(it -> load(it, "other", prefix));
      crashOneSoon(random, 600);
      assertThat(scene.finish(restore).join().size()).isEqualTo(kept);
      assertThat(scene.finish(beside)).isCompletedWithValue(round + 1L);

      List<String> values = List.copyOf(codes.keySet());
      Codes found = call(it -> it.dictionary(IDS).latest().find(Strings.of(values)));
      assertThat(IntStream.range(0, values.size()).mapToObj(i -> found.array()[i]))
          .containsExactlyElementsOf(
              codes.values().stream().map(code -> code <= kept ? code : 0).toList());
      codes.values().removeIf(code -> code > kept);
      call(it -> it.resume(IDS, highest));
      scene.awaitStatus(status -> status.problems().isEmpty());
    }
    assertThat(codes).hasSizeBetween(30, 15 * 90 - 30);
  }

  /** Stalls a run before it writes, and checks that it leaves the folder as its rivals did. */
  private CompletableFuture<Summary> backUpOvertakenBy(Consumer<Permacode> rivals) {
    List<String> theirs = new ArrayList<>();
    Function<Permacode, Summary> stalled =
        client ->
            BackupRun.backUp(
                client,
                IDS,
                new LocalFile(folder),
                (_, _) -> {
                  rivals.accept(client);
                  theirs.addAll(List.of(folder.toFile().list()));
                });
    CompletableFuture<Summary> outcome = scene.finish(scene.new Client().start(stalled));
    assertThat(folder.toFile().list()).containsExactlyInAnyOrderElementsOf(theirs);
    return outcome;
  }

  private void eraseAndBackUp(Permacode client, String value) {
    Snapshot latest = client.dictionary(IDS).latest();
    latest.erase(latest.find(Strings.of(List.of(value))));
    backUp(client);
  }

  @Test
  void aRestoreCarriesOnWithATryThatBeginsAtTheSameMoment() {
    load(IDS, "apple");
    call(this::backUp);
    call(it -> it.drop(IDS));

    List<CompletableFuture<Summary>> tries =
        IntStream.range(0, 4).mapToObj(_ -> scene.new Client().start(this::restoreNewest)).toList();

    assertThat(tries).allMatch(each -> scene.finish(each).join().size() == 1);
  }

  @Test
  void anOvertakenRunLeavesNoFiles() {
    load(IDS, "apple");
    assertThat(backUpOvertakenBy(it -> eraseAndBackUp(it, "apple"))).isCompletedExceptionally();

    load(IDS, "banana");
    Consumer<Permacode> twoThatAdd =
        it -> {
          backUp(it);
          load(it, IDS, "cherry");
          backUp(it);
        };
    assertThat(backUpOvertakenBy(twoThatAdd)).isCompletedExceptionally();

    // The second rival deletes the first's manifest, which frees the stalled run's number.
    load(IDS, "date");
    Consumer<Permacode> oneThatAddsAndOneThatReplaces =
        it -> {
          backUp(it);
          eraseAndBackUp(it, "date");
        };
    assertThat(backUpOvertakenBy(oneThatAddsAndOneThatReplaces)).isCompletedExceptionally();
    call(it -> it.drop(IDS));
    assertThat(call(this::restoreNewest).size()).isEqualTo(4);
  }

  @Test
  void aRestoreGoesOnAboveItsOriginalsCodesInAHistoryOfItsOwn() {
    call(it -> it.dictionary(IDS).load("first", Strings.of(List.of("apple"))));
    Mark backedUp = mark();
    call(this::backUp);
    load(IDS, "banana");
    Mark later = mark();
    assertThat(failure(Kind.EXISTS, it -> restoreAs(it, "twin", OptionalLong.empty())))
        .contains("already, as 'ids'");
    call(it -> it.drop(IDS));

    call(this::restoreNewest);
    call(this::restoreNewest);
    assertThat(mark()).isEqualTo(backedUp);
    assertThat(failure(Kind.HALTED, it -> load(it, IDS, "cherry"))).contains("restored");
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS))).contains("up to 2");
    call(it -> it.resume(IDS, 2));

    assertThat(load(IDS, "banana")).isEqualTo(3);
    assertThat(mark().mixesWith(backedUp)).isTrue();
    assertThat(mark().mixesWith(later)).isFalse();
    assertThat(
            call(it -> it.dictionary(IDS).load("first", Strings.of(List.of("apple"))))
                .result()
                .version())
        .isEqualTo(1);
  }

  @Test
  void aNewClusterLearnsTheHighestCodeFromTheOldOnesWitness() {
    load(IDS, "apple");
    call(this::backUp);
    load(IDS, "banana");
    call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(6)));
    restore(cluster.hosts().stream().map(_ -> Drive.Image.EMPTY).toList());
    call(
        it -> {
          it.init(it.initUnlessKnown().orElseThrow());
          return true;
        });

    call(this::restoreNewest);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS))).contains("up to 2");
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("The lost rule");
  }

  @Test
  void anOriginalThatComesBackIsHeldToItsRestoresCodes() {
    load(IDS, "apple");
    call(this::backUp);
    List<Drive.Image> old = scene.copyDisks();
    call(it -> it.drop(IDS));
    call(this::restoreNewest);
    call(it -> it.resume(IDS));
    assertThat(load(IDS, "banana")).isEqualTo(2);
    restore(old);

    failure(Kind.HALTED, it -> load(it, IDS, "cherry"));
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");
  }

  @Test
  void aRestoreWithoutAMajorityIsOfNoUseUntilItIsRunAgain() {
    call(it -> scene.load(it.dictionary(IDS)));
    call(this::backUp);
    call(it -> it.drop(IDS));
    Backup backup = Backup.open(new LocalFile(folder), OptionalLong.empty());
    Function<Permacode, Summary> onAllFour =
        it -> RestoreRun.restore(it, backup, IDS, 4, Watcher.NONE);
    scene.host(2).losePower();
    scene.host(3).losePower();

    assertThat(failure(Kind.UNAVAILABLE, onAllFour)).contains("n3:7000", "again");
    assertThat(call(Permacode::list).getFirst().state()).isEqualTo(DictionaryInfo.State.RESTORING);
    failure(Kind.HALTED, it -> it.dictionary(IDS).latest());
    failure(Kind.HALTED, it -> it.dictionary(IDS).at(1));
    failure(Kind.HALTED, it -> it.resume(IDS, 1000));
    failure(Kind.HALTED, it -> load(it, IDS, "apple"));

    restore(scene.copyDisks());
    call(onAllFour);
    assertThat(call(it -> it.dictionary(IDS).verify(1)).problems()).isEmpty();
  }

  @Test
  void anAlterSinceTheBackupMustBeRepeatedOrGivenUp() {
    load(IDS, "7");
    call(this::backUp);
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER)));
    call(it -> it.drop(IDS));

    call(this::restoreNewest);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS))).contains("The lost rule", "integer");
    for (long limit : List.of(5, 6)) {
      call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(limit)));
    }
    failure(Kind.INVALID, it -> it.resume(IDS, 9));
    call(it -> it.resumeUnderOldRule(IDS, 1));
    call(it -> it.drop(IDS));

    call(this::restoreNewest);
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS)))
        .contains("max-new")
        .doesNotContain("integer");
    call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(6)));
    call(it -> it.resume(IDS));
  }

  @Test
  void anEarlierVersionIsRestoredUnderTheNewestRule() {
    load(IDS, "7");
    load(IDS, "8");
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER)));
    call(this::backUp);
    call(it -> it.drop(IDS));

    assertThat(call(it -> restoreAs(it, IDS, OptionalLong.of(1))).size()).isEqualTo(1);
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "007")).isEqualTo(1);
  }

  @Test
  void aRestoreFromBeforeAStrayTakesLoadsOnceItsCodeIsRetired() {
    call(it -> it.dictionary(IDS).alterExactly(rule -> rule.withKind(ValueKind.BYTES)));
    load(IDS, "5");
    load(IDS, "007");
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER)));
    call(this::backUp);
    call(it -> it.drop(IDS));
    call(it -> restoreAs(it, IDS, OptionalLong.of(1)));
    call(it -> it.resume(IDS, 2));

    assertThat(load(IDS, "8")).isEqualTo(3);
  }

  @Test
  void aSecondRestoreVouchesOnlyForStringsThatAreThereAndLoadsThatAreHeld() {
    load(IDS, "apple");
    call(this::backUp);
    call(it -> it.drop(IDS));
    call(this::restoreNewest);
    scene.world.runFor(A_WHILE);
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(host -> host.drive().packs().forEach(host.drive()::loseFile));
    cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);

    assertThat(failure(Kind.UNAVAILABLE, this::restoreNewest)).contains("lack", "drop");
    call(it -> it.drop(IDS));
    call(this::restoreNewest);
    call(it -> it.resume(IDS));
    failure(Kind.EXISTS, this::restoreNewest);
  }

  @Test
  void anUnfinishedRestoreGoesOnToALaterVersionAndNeverBack() {
    load(IDS, "apple");
    load(IDS, "banana");
    call(this::backUp);
    call(it -> it.drop(IDS));
    Backup earlier = Backup.open(new LocalFile(folder), OptionalLong.of(1));
    beginRestoreAndDie(earlier);

    assertThat(call(this::restoreNewest).size()).isEqualTo(2);
    assertThat(failure(Kind.EXISTS, it -> restoreAs(it, IDS, OptionalLong.of(1))))
        .contains("can't go back");
  }

  @Test
  void aRestoreIsNotCarriedOnPastAnErasureFromItsBackup() {
    load(IDS, "apple");
    call(this::backUp);
    Backup before = Backup.open(new LocalFile(folder), OptionalLong.empty());
    call(
        it -> {
          eraseAndBackUp(it, "apple");
          return it.drop(IDS);
        });
    Backup after = Backup.open(new LocalFile(folder), OptionalLong.of(1));

    beginRestoreAndDie(before);
    assertThat(failure(Kind.EXISTS, it -> restoreAs(it, IDS, OptionalLong.of(1))))
        .contains("erased");
    call(it -> it.drop(IDS));
    beginRestoreAndDie(after);
    assertThat(call(it -> restoreAs(it, IDS, OptionalLong.of(1))).size()).isEqualTo(1);
  }

  private void beginRestoreAndDie(Backup backup) {
    Watcher dying =
        (_, _) -> {
          throw PermacodeException.unavailable("It was killed.");
        };
    failure(
        Kind.UNAVAILABLE,
        it ->
            RestoreRun.restore(
                it,
                backup,
                new RestoreRun.Wish(IDS, 3, 0, true),
                LocalCarrier.of(backup.location()),
                dying));
  }

  @Test
  void anErasureFromAHeldRestoreNeedsItsResume() {
    load(IDS, "apple");
    call(this::backUp);
    List<Drive.Image> old = scene.copyDisks();
    load(IDS, "banana");
    restore(old);
    call(it -> it.drop(IDS));
    call(this::restoreNewest);
    Function<Permacode, List<?>> erase =
        it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {1})).awaitGone();

    assertThat(failure(Kind.HALTED, erase)).contains("has not been resumed");
    call(it -> it.resume(IDS, 2));
    assertThat(call(erase)).isEmpty();
  }

  @Test
  void aRestoreFromBeforeAnErasureRefusesAKindThatWouldMissTheErasedId() {
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.BYTES)));
    load(IDS, "+42");
    long before = call(it -> it.dictionary(IDS).latest().version());
    call(
        it -> {
          eraseAndBackUp(it, "+42");
          return it.drop(IDS);
        });
    call(it -> restoreAs(it, IDS, OptionalLong.of(before)));

    assertThat(
            failure(
                Kind.INVALID,
                it -> it.dictionary(IDS).alter(rule -> rule.withKind(ValueKind.INTEGER))))
        .contains("second code");
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.BackupRun;
import dev.permacode.backup.Summary;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Import;
import dev.permacode.client.Origin;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.store.LocalFile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A copy in more shards catches up beside its original, and then takes its place. */
class GrowthTest extends OperatedCluster {
  private static final String COPY = "copy";
  private static final String SECRET = "Qz7#xW2!kP9$";

  GrowthTest() {
    super(new Scene(1, 4, 3, 5, 1 << 30, true));
  }

  private Summary copy(int shards) {
    backUp(IDS);
    return call(it -> restoreBackup(it, COPY, shards, Watcher.NONE));
  }

  private Map<Long, @Nullable String> contents(String name) {
    return call(it -> contentsOf(it.dictionary(name).latest()));
  }

  private List<?> everything(String name) {
    return call(
        it -> {
          Dictionary dictionary = it.dictionary(name);
          assertThat(dictionary.verify(dictionary.latest().version()).problems()).isEmpty();
          List<Version> versions = dictionary.versions();
          return List.of(
              versions,
              dictionary.latest().rule(),
              versions.stream()
                  .map(each -> dictionary.at(each.version()))
                  .map(each -> List.of(each.mark(), contentsOf(each)))
                  .toList());
        });
  }

  private static boolean replace(Permacode client) {
    client.replace(IDS, COPY);
    return true;
  }

  private void importWithGaps(String prefix, long firstCode) {
    run(
        it -> {
          try (Import pairs = it.dictionary(IDS).beginImport(Reading.DEFAULT)) {
            Import.Pairs stream = pairs.newStream(Origin.UNNAMED);
            stream.add(
                Strings.of(IntStream.range(0, 90).mapToObj(row -> prefix + row).toList()),
                new Codes(LongStream.range(0, 90).map(row -> firstCode + 3 * row).toArray()));
            stream.end();
            pairs.check(true);
            pairs.commit();
          }
          it.resume(IDS);
        });
  }

  @Test
  void codesVersionsAndMarksOfEveryKindStayAsTheyWere() {
    importWithGaps("first-", 5);
    call(it -> loadMany(it, IDS, "old", 700));
    erase("old-3");
    erase("first-7");
    copy(15);

    call(it -> loadMany(it, IDS, "new", 9));
    importWithGaps("second-", 2000);
    call(it -> it.dictionary(IDS).alter(rule -> rule.withNulls(List.of("none"))));
    run(
        it -> {
          Snapshot latest = it.dictionary(IDS).latest();
          latest.erase(latest.find(Strings.of(List.of("old-4", "second-8")))).awaitHidden();
        });
    Scene.Client lasting = scene.new Client();
    Dictionary kept = lasting.call(it -> it.dictionary(IDS));
    run(it -> it.hold(IDS));
    assertThat(failure(Kind.HALTED, it -> load(it, IDS, "held"))).contains("permacode hold");
    assertThat(copy(0).strings()).isEqualTo(99);
    List<?> before = everything(IDS);

    call(GrowthTest::replace);
    call(GrowthTest::replace);
    assertThat(call(Permacode::list))
        .singleElement()
        .matches(it -> it.name().equals(IDS) && it.shards() == 15);
    assertThat(everything(IDS)).isEqualTo(before);
    long highest = call(it -> it.resume(IDS)).size();
    assertThat(lasting.<Long>call(_ -> kept.load(Strings.of(List.of("later"))).codes().get(0)))
        .isEqualTo(highest + 1);
    erase("old-4");
    erase("old-5");

    assertThat(
            failure(
                Kind.INVALID, it -> BackupRun.backUp(it, IDS, new LocalFile(backup), Watcher.NONE)))
        .contains("another folder");
    backup = backup.resolve("grown");
    copy(30);
    assertThat(everything(COPY)).isEqualTo(everything(IDS));
  }

  @Test
  void aCopyGivesNoCodeBesideItsOriginal() {
    load(IDS, "apple");
    copy(10);
    assertThat(failure(Kind.INVALID, it -> it.resume(COPY))).contains("permacode replace");
    assertThat(failure(Kind.INVALID, it -> it.resume(COPY, 100))).contains("permacode replace");
    assertThat(failure(Kind.INVALID, it -> importPair(it, COPY, "banana", 2)))
        .contains("permacode replace");
    assertThat(failure(Kind.INVALID, it -> it.dictionary(COPY).alter(rule -> rule.withMaxNew(5))))
        .contains("permacode replace");
    assertThat(failure(Kind.EXISTS, it -> restoreBackup(it, "third", 20, Watcher.NONE)))
        .contains("just one copy");
    assertThat(failure(Kind.EXISTS, it -> restoreBackup(it, COPY, 20, Watcher.NONE)))
        .contains("has 10 shards");
    assertThat(failure(Kind.INVALID, it -> restoreBackup(it, "third", 12, Watcher.NONE)))
        .contains("multiple");
    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  @Test
  void aCopyThatLacksAnythingReplacesNothing() {
    load(IDS, "apple");
    copy(10);
    load(IDS, "banana");
    assertThat(failure(Kind.INVALID, GrowthTest::replace))
        .contains("lacks the original's version 2");
    copy(0);
    call(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5)));
    assertThat(failure(Kind.INVALID, GrowthTest::replace)).contains("rules differ");
    copy(0);

    scene.world.runFor(A_WHILE);
    String prefix = "%016x".formatted(this.<Long>call(it -> it.dictionary(COPY).id()));
    cluster.hosts().forEach(Host::losePower);
    cluster
        .hosts()
        .forEach(
            host ->
                host.drive().packs().stream()
                    .filter(it -> it.contains(prefix))
                    .forEach(host.drive()::loseFile));
    cluster.hosts().forEach(Host::startIfDown);
    assertThat(failure(Kind.INVALID, GrowthTest::replace)).contains("lack some strings");
    assertThat(load(IDS, "apple")).isEqualTo(1);
  }

  @Test
  void anErasureIsNotDoneWhileTheCopyHasItsBytes() {
    load(IDS, SECRET);
    copy(10);
    Function<Permacode, List<?>> erase =
        it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {1})).awaitGone();
    assertThat(failure(Kind.OUTCOME_UNKNOWN, erase)).contains("The copy 'copy'");
    assertThat(contents(COPY)).containsEntry(1L, null);
    assertThat(isOnAnyDisk(SECRET)).isTrue();
    copy(0);
    assertThat(call(erase)).isEmpty();
    assertThat(isOnAnyDisk(SECRET)).isFalse();
  }

  private long purgeDeadline() {
    return call(Permacode::status).dictionaries().stream()
        .mapToLong(it -> it.purgeByMillis())
        .max()
        .orElseThrow();
  }

  @Test
  void aPurgeStaysDueWhileTheCopyHasItsBytes() {
    load(IDS, SECRET);
    copy(10);
    run(
        it ->
            it.dictionary(IDS)
                .latest()
                .erase(new Codes(new long[] {1}), Duration.ofMinutes(2))
                .awaitHidden());
    scene.world.runFor(Duration.ofMinutes(5));
    assertThat(isOnAnyDisk(SECRET)).isTrue();
    assertThat(purgeDeadline()).isPositive();

    copy(0);
    scene.world.runFor(Duration.ofMinutes(1));
    assertThat(isOnAnyDisk(SECRET)).isFalse();
    assertThat(purgeDeadline()).isZero();
  }

  @Test
  void aLoadThatRacesWithTheSwapIsKeptOrRefused() {
    Random random = new Random(1);
    Map<Long, String> given = new TreeMap<>();
    int swaps = 0;
    for (int round = 0, shards = 10; round < 40 && (swaps < 4 || given.isEmpty()); round++) {
      copy(shards);
      String value = "racing-" + round;
      CompletableFuture<Long> load = scene.new Client().start(it -> load(it, IDS, value));
      scene.world.runFor(Duration.ofNanos(random.nextInt(30_000_000)));
      CompletableFuture<Boolean> swap = scene.new Client().start(GrowthTest::replace);
      if (round % 3 == 2) {
        scene.world.runFor(Duration.ofMillis(random.nextInt(20)));
        scene.host(random.nextInt(4)).losePower();
        cluster.hosts().forEach(Host::startIfDown);
      }
      if (!scene.finish(load).isCompletedExceptionally()) {
        assertThat(given.put(load.join(), value)).isNull();
      }
      var _ = scene.finish(swap);
      if (call(Permacode::list).size() == 1) {
        call(it -> it.resume(IDS));
        backup = backup.resolve("next");
        shards *= 2;
        swaps++;
      }
      assertThat(contents(IDS)).containsAllEntriesOf(given);
    }
    assertThat(swaps).isPositive();
    assertThat(given).isNotEmpty();
  }

  @Test
  void aChangeAfterTheLeadersCheckCallsTheSwapOff() {
    load(IDS, "apple");
    copy(10);
    long copy = call(it -> it.dictionary(COPY).id());
    AtomicBoolean isChecked = new AtomicBoolean();
    cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof NodeRequest.Prove prove && prove.dictionary() == copy) {
              isChecked.set(true);
            }
          }
        });
    SimProcess slow = scene.host(3).process();
    slow.pause();
    CompletableFuture<Boolean> swap = scene.new Client().start(GrowthTest::replace);
    assertThat(scene.world.runUntil(isChecked::get, Scene.LIMIT)).isTrue();
    CompletableFuture<?> alter =
        scene.new Client().start(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5)));
    scene.world.runFor(Duration.ofMillis(500));
    assertThat(swap).isNotDone();
    slow.resume();

    assertThat(scene.finish(alter)).isCompleted();
    assertThat(scene.finish(swap)).isCompletedExceptionally();
    assertThat(swap.exceptionNow()).hasMessageContaining("rules differ");
  }

  @Test
  void anOriginalThatComesBackIsHeldToItsCopysCodes() {
    load(IDS, "apple");
    copy(10);
    List<Drive.Image> old = scene.copyDisks();
    call(GrowthTest::replace);
    call(it -> it.resume(IDS));
    assertThat(load(IDS, "banana")).isEqualTo(2);

    restore(old);
    failure(Kind.HALTED, it -> load(it, IDS, "cherry"));
    assertThat(failure(Kind.INVALID, GrowthTest::replace)).contains("stopped");
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }
}

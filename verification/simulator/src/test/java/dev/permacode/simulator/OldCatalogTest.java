package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A catalog goes back in time, or loses its voters, and an operator deals with that. */
class OldCatalogTest {
  private static final Duration A_WHILE = Duration.ofSeconds(8);

  private final Scene scene = new Scene(1, 4, 8, 1 << 30);
  private final List<Host> hosts = scene.cluster.hosts();

  OldCatalogTest() {
    scene.world.allowLoggedErrors(true);
    load();
    scene.world.runFor(A_WHILE);
  }

  private static Dictionary open(Permacode client) {
    return client.dictionary(Cluster.DICTIONARY);
  }

  private long load() {
    return scene.new Client().call(it -> scene.load(open(it)));
  }

  private PermacodeException refused(Kind kind, Function<Permacode, ?> request) {
    CompletableFuture<?> outcome = scene.finish(scene.new Client().start(request));
    assertThat(outcome).isCompletedExceptionally();
    PermacodeException failure = (PermacodeException) outcome.exceptionNow();
    assertThat(failure.kind()).as(failure.getMessage()).isEqualTo(kind);
    return failure;
  }

  /** One image's catalog with another's data. */
  static Drive.Image mix(Drive.Image catalog, Drive.Image data) {
    SortedMap<String, byte[]> files = new TreeMap<>(data.files());
    files.keySet().removeIf(name -> name.startsWith(Host.CATALOG));
    for (Map.Entry<String, byte[]> file : catalog.files().entrySet()) {
      if (file.getKey().startsWith(Host.CATALOG)) {
        files.put(file.getKey(), file.getValue());
      }
    }
    return new Drive.Image(files, catalog.births());
  }

  private void restartWith(List<Drive.Image> catalogs, List<Drive.Image> data) {
    for (int node = 0; node < hosts.size(); node++) {
      hosts.get(node).stopWith(mix(catalogs.get(node), data.get(node)));
    }
    hosts.forEach(Host::startIfDown);
  }

  private List<Drive.Image> durableDisks() {
    return hosts.stream().map(host -> host.drive().durableImage()).toList();
  }

  @Test
  void aVersionIsOnTheNodesDisksBeforeItIsConfirmed() {
    List<Drive.Image> old = scene.copyDisks();
    load();
    load();
    restartWith(old, durableDisks());

    assertThat(refused(Kind.HALTED, it -> scene.load(open(it))))
        .hasMessageContaining("with codes up to 120");
  }

  @Test
  void soIsAnAlter() {
    List<Drive.Image> old = scene.copyDisks();
    scene.new Client()
        .call(
            it -> {
              open(it).alter(rule -> rule.withMaxNew(1000));
              return true;
            });
    restartWith(old, durableDisks());

    assertThat(refused(Kind.HALTED, it -> scene.load(open(it)))).hasMessageContaining("an alter");
    assertThat(
            scene.new Client().call(it -> it.resumeUnderOldRule(Cluster.DICTIONARY, 40)).retired())
        .isZero();
    load();
    hosts.forEach(Host::losePower);
    hosts.forEach(Host::startIfDown);
    load();
  }

  @Test
  void anAlterThatIsRetriedIntoAStoppedCatalogIsConfirmed() {
    List<Runnable> answers = new ArrayList<>();
    scene.cluster.network.setDetainer(
        (request, isReply, delivery) ->
            isReply && Wiretap.kindOf(request).equals("Alter") && answers.add(delivery));
    CompletableFuture<?> alter =
        scene.new Client().start(it -> open(it).alter(rule -> rule.withMaxNew(1000)));
    scene.world.runFor(Duration.ofSeconds(2));
    assertThat(answers).isNotEmpty();
    List<Drive.Image> copies = scene.copyDisks().stream().map(Drive.Image::copied).toList();
    restartWith(copies, copies);
    scene.cluster.network.setDetainer((_, _, _) -> false);

    assertThat(scene.finish(alter)).isCompleted();
    scene.new Client().call(Permacode::resumeWithNothingLost);
    assertThat(scene.new Client().<Long>call(it -> open(it).rule().maxNew())).isEqualTo(1000);
  }

  @Test
  void soMayACreateThatIsRetriedAfterMostVotersLostTheirDisks() {
    scene.cluster.network.setDetainer(
        (request, isReply, _) -> isReply && Wiretap.kindOf(request).equals("Create"));
    CompletableFuture<?> create = scene.new Client().start(it -> it.create("another"));
    scene.world.runFor(Duration.ofSeconds(2));
    hosts.forEach(Host::losePower);
    hosts.subList(1, 3).forEach(host -> host.stopWith(Drive.Image.EMPTY));
    hosts.forEach(Host::startIfDown);
    scene.cluster.network.setDetainer((_, _, _) -> false);

    PermacodeException failure = (PermacodeException) scene.finish(create).exceptionNow();
    scene.new Client().call(it -> it.resume("another", 0));
    assertThat(failure.kind()).isEqualTo(Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void aWriterThatMissedItsCommitIsNotToldByAnOldCatalogThatThereWasNone() {
    List<Drive.Image> old = scene.copyDisks().stream().map(Drive.Image::copied).toList();
    scene.cluster.network.setDetainer(
        (request, isReply, _) -> isReply && Wiretap.kindOf(request).equals("Report"));
    CompletableFuture<?> load = scene.new Client().start(it -> scene.load(open(it)));
    scene.awaitStatus(status -> status.dictionaries().getFirst().version() == 2);
    restartWith(old, durableDisks());
    scene.world.runFor(A_WHILE);
    scene.cluster.network.setDetainer((_, _, _) -> false);

    assertThat(((PermacodeException) scene.finish(load).exceptionNow()).kind())
        .isEqualTo(Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void norIfItAloneRemembersThatTheCatalogIsOld() {
    List<Drive.Image> old = scene.copyDisks();
    load();
    scene.cluster.network.setDetainer(
        (request, isReply, _) -> isReply && Wiretap.kindOf(request).equals("Report"));
    CompletableFuture<?> load = scene.new Client().start(it -> scene.load(open(it)));
    scene.awaitStatus(status -> status.dictionaries().getFirst().version() == 3);
    restartWith(old, old);
    scene.world.runFor(A_WHILE);
    scene.cluster.network.setDetainer((_, _, _) -> false);

    assertThat(((PermacodeException) scene.finish(load).exceptionNow()).kind())
        .isEqualTo(Kind.OUTCOME_UNKNOWN);
  }

  /** Writer and nodes see just what they would if the power had failed before the commit. */
  @Test
  void norAfterARestoreThatNothingShows() {
    List<Drive.Image> old = scene.copyDisks();
    scene.cluster.network.setDetainer(
        (request, isReply, _) -> isReply && Wiretap.kindOf(request).equals("Report"));
    CompletableFuture<?> load = scene.new Client().start(it -> scene.load(open(it)));
    scene.awaitStatus(status -> status.dictionaries().getFirst().version() == 2);
    List<Drive.Image> newest = durableDisks();
    restartWith(old, old);
    scene.cluster.network.setDetainer((request, _, _) -> Wiretap.kindOf(request).equals("Offer"));
    Kind told = ((PermacodeException) scene.finish(load).exceptionNow()).kind();

    restartWith(newest, newest);
    scene.awaitStatus(status -> status.dictionaries().getFirst().version() == 2);
    assertThat(told).isEqualTo(Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void aLoadThatBeganAfterTheSnapshotGoesOn() {
    List<Drive.Image> old = scene.copyDisks();
    Scene.Client writer = scene.new Client();
    Dictionary dictionary = writer.open();
    for (int abandoned = 0; abandoned < 3; abandoned++) {
      Load earlier = writer.call(_ -> dictionary.begin(new LoadOptions("earlier", 0, 1, true)));
      writer.call(
          _ -> {
            earlier.close();
            return true;
          });
    }
    Load load = writer.call(_ -> dictionary.begin(new LoadOptions("open", 0, 1, true)));
    writer.call(
        _ -> {
          RowStream rows = load.newStream();
          rows.add(Strings.of(List.of("sent before the restore")));
          rows.end();
          return true;
        });
    restartWith(old, old);
    scene.world.runFor(A_WHILE);
    AtomicLong begins = new AtomicLong();
    scene.cluster.network.setDetainer(
        (request, isReply, _) -> {
          begins.addAndGet(!isReply && Wiretap.kindOf(request).equals("Begin") ? 1 : 0);
          return false;
        });

    CompletableFuture<?> commit = scene.finish(writer.start(_ -> load.commit()));
    assertThat(begins).hasValueLessThan(5);
    assertThat(commit).isCompleted();
    assertThat(writer.<Long>call(_ -> dictionary.latest().size())).isEqualTo(41);
  }

  @Test
  void electionsAloneAreNotMissed() {
    List<Drive.Image> old = scene.copyDisks();
    for (int round = 0; round < 2; round++) {
      hosts.forEach(Host::handOverLead);
      scene.world.runFor(A_WHILE);
    }
    restartWith(old, durableDisks());
    assertThat(load()).isEqualTo(2);
  }

  /** The voters' old folders can prove every shard that has moved off them since. */
  @Test
  void nothingIsDeletedOnTheWordOfAnOldCatalog() {
    List<Drive.Image> old = scene.copyDisks();
    scene.new Client()
        .call(
            it -> {
              it.drain(hosts.getFirst().address());
              return true;
            });
    scene.awaitStatus(
        status ->
            status.nodes().stream().anyMatch(node -> node.draining() && node.replicas() == 0));
    scene.world.runFor(A_WHILE);
    List<Drive.Image> newest = scene.copyDisks();
    Host spare = hosts.getLast();
    List<String> packs = spare.drive().packs();

    restartWith(old, List.of(old.get(0), old.get(1), old.get(2), newest.get(3)));
    scene.world.runFor(A_WHILE.multipliedBy(3));
    assertThat(spare.drive().packs()).containsAll(packs);
    refused(Kind.HALTED, it -> scene.load(open(it)));

    restartWith(
        newest, List.of(newest.get(0), newest.get(1), newest.get(2), spare.drive().durableImage()));
    assertThat(load()).isEqualTo(2);
  }

  @Test
  void aRefusedResumeGivesNoVoterUp() {
    hosts.getFirst().losePower();
    load();
    scene.world.runFor(A_WHILE);
    hosts.forEach(Host::losePower);
    List.of(hosts.getFirst(), hosts.getLast()).forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    scene.new Client().allowResumeWithout(hosts.get(1), hosts.get(2));
    assertThat(scene.cluster.leader()).isEmpty();

    refused(Kind.NOT_FOUND, it -> it.resume("mistyped", 1000));
    assertThat(refused(Kind.INVALID, it -> it.resume(Cluster.DICTIONARY, 40)))
        .hasMessageContaining("up to 80");

    hosts.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    assertThat(load()).isEqualTo(3);
  }

  @Test
  void aCodeBelowThoseThatSurviveIsRefusedAndGivesNoVoterUp() {
    hosts.forEach(Host::losePower);
    hosts.getFirst().startIfDown();
    scene.world.runFor(A_WHILE);
    scene.new Client().allowResumeWithout(hosts.get(1), hosts.get(2));
    refused(Kind.INVALID, it -> it.resume(Cluster.DICTIONARY, 39));
    hosts.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    assertThat(load()).isEqualTo(2);

    assertThat(refused(Kind.INVALID, it -> it.resume(Cluster.DICTIONARY, 79)))
        .hasMessageContaining("79 is not the highest code")
        .hasMessageNotContaining("80");
  }

  @Test
  void resumeIsRefusedWhileNoNodeHasTheLastVersion() {
    List<Drive.Image> old = scene.copyDisks();
    load();
    scene.world.runFor(A_WHILE);
    restartWith(scene.copyDisks(), old);

    assertThat(refused(Kind.UNAVAILABLE, it -> it.resume(Cluster.DICTIONARY, 1000)))
        .hasMessageContaining("No running node has");
    assertThat(scene.new Client().call(Permacode::status).dictionaries().getFirst().version())
        .isEqualTo(2);
  }

  /** The drill's resume covers the size of the versions that were committed after it. */
  @Test
  void aCopyOfACatalogThatWasResumedInADrillGivesNoLaterVersionUp() {
    List<Drive.Image> real = scene.copyDisks();
    scene.new Client().call(it -> it.resume(Cluster.DICTIONARY, 1_000_000));
    scene.world.runFor(A_WHILE);
    List<Drive.Image> drill = scene.copyDisks().stream().map(Drive.Image::copied).toList();
    restartWith(real, real);
    load();
    scene.world.runFor(A_WHILE);
    List<Drive.Image> newest = scene.copyDisks();

    restartWith(drill, newest);
    scene.world.runFor(A_WHILE.multipliedBy(2));
    refused(Kind.INVALID, Permacode::resumeWithNothingLost);
    restartWith(newest, durableDisks());
    assertThat(load()).isEqualTo(3);
  }

  /** Each history has a resume of its own, and the abandoned one's covers the other's codes. */
  @Test
  void anAbandonedHistoryThatWasResumedTooGivesNoLaterVersionUp() {
    List<Drive.Image> before = scene.copyDisks();
    resumeAfter(1_000_000);
    List<Drive.Image> abandoned = scene.copyDisks();
    restartWith(before, before);
    resumeAfter(100);
    load();
    scene.world.runFor(A_WHILE);
    List<Drive.Image> newest = scene.copyDisks();

    restartWith(abandoned, newest);
    scene.world.runFor(A_WHILE.multipliedBy(2));

    refused(Kind.HALTED, it -> scene.load(open(it)));
    refused(Kind.INVALID, Permacode::resumeWithNothingLost);
    restartWith(newest, durableDisks());
    assertThat(load()).isEqualTo(4);
  }

  @Test
  void oneResumeIsEnoughAfterARestoreThatLosesAnEarlierOne() {
    List<Drive.Image> before = scene.copyDisks();
    resumeAfter(100);
    load();
    scene.world.runFor(A_WHILE);
    restartWith(before, durableDisks());
    refused(Kind.HALTED, it -> scene.load(open(it)));

    resumeAfter(1000);

    load();
    hosts.forEach(Host::losePower);
    hosts.forEach(Host::startIfDown);
    load();
  }

  /** The node that is no voter runs on, with all that it has learnt from the lost history. */
  private void putBackCatalogs(List<Drive.Image> old) {
    List<Drive.Image> data = durableDisks();
    IntStream.range(0, 3)
        .forEach(node -> hosts.get(node).stopWith(mix(old.get(node), data.get(node))));
    hosts.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
  }

  @Test
  void aRunningNodeDropsThePlacementOfALostHistoryThatWasResumedToo() {
    List<Drive.Image> old = scene.copyDisks();
    resumeAfter(100);
    scene.new Client()
        .call(
            it -> {
              it.drain(hosts.getLast().address());
              return true;
            });
    scene.world.runFor(A_WHILE.multipliedBy(3));
    load();
    putBackCatalogs(old);
    resumeAfter(1000);
    scene.world.runFor(A_WHILE);
    hosts.getFirst().losePower();
    assertThat(load()).isEqualTo(3);
  }

  /** Both resumes leap from the backup's last attempt, so the writer meets its number again. */
  @Test
  void aWriterThatSleptThroughASecondRestoreCommitsNothingThatRestsOnTheFirst() {
    List<Drive.Image> old = scene.copyDisks();
    resumeAfter(100);
    scene.new Client().call(it -> open(it).load(Strings.of(List.of("lost"))).result());
    scene.cluster.network.setDetainer((request, _, _) -> Wiretap.kindOf(request).equals("Rebase"));
    LoadOptions hour = new LoadOptions("hour", 0, 1, false);
    CompletableFuture<?> slept =
        scene.new Client()
            .start(
                it -> {
                  Load load = open(it).begin(hour);
                  RowStream rows = load.newStream();
                  rows.add(Strings.of(List.of("lost")));
                  // Every shard then has a file, so the writer need send nothing again.
                  rows.add(Strings.of(IntStream.range(0, 200).mapToObj(i -> "new" + i).toList()));
                  rows.end();
                  return load.commit();
                });
    scene.world.runFor(Duration.ofSeconds(1));
    List<Runnable> reports = new ArrayList<>();
    scene.cluster.network.setDetainer(
        (request, _, delivery) ->
            Wiretap.kindOf(request).endsWith("Report") && reports.add(delivery));
    putBackCatalogs(old);
    long resumed = scene.new Client().call(it -> it.resume(Cluster.DICTIONARY, 1000)).version();
    scene.new Client().call(it -> open(it).begin(hour.withId("another")));
    scene.new Client().call(it -> open(it).begin(hour));
    scene.cluster.network.setDetainer((_, _, _) -> false);
    reports.forEach(Runnable::run);

    Throwable failure = scene.finish(slept).exceptionNow();
    assertThat(scene.new Client().<Long>call(it -> open(it).latest().version())).isEqualTo(resumed);
    assertThat(failure).hasMessageContaining("Run it again");
  }

  @Test
  void andThatOfOneWhichOnlyHadMoreMembers() {
    List<Drive.Image> old = scene.copyDisks();
    Host visitor =
        scene.cluster.addHost(
            new Address("visitor", 7000),
            Drive.Image.EMPTY,
            hosts.subList(0, 3).stream().map(Host::address).toList());
    scene.awaitStatus(status -> status.nodes().size() == 5);
    visitor.retire();
    scene.world.runFor(Duration.ofSeconds(1));
    putBackCatalogs(old);
    scene.new Client().call(it -> it.create("another"));
    hosts.getFirst().losePower();
    assertThat(scene.new Client().<Long>call(it -> scene.load(it.dictionary("another")))).isOne();
  }

  @Test
  void aLostDictionaryWhoseFilesAreDeletedTroublesNoRunningNode() {
    List<Drive.Image> old = scene.copyDisks();
    List<List<String>> packs = hosts.stream().map(host -> host.drive().packs()).toList();
    scene.new Client().call(it -> scene.load(it.create("another")));
    scene.world.runFor(A_WHILE);
    putBackCatalogs(old);
    for (int node = 0; node < hosts.size(); node++) {
      Drive drive = hosts.get(node).drive();
      List<String> kept = packs.get(node);
      drive.packs().stream().filter(name -> !kept.contains(name)).forEach(drive::loseFile);
    }
    scene.world.runFor(A_WHILE);
    resumeAfter(40);
    assertThat(scene.new Client().call(Permacode::status).problems()).isEmpty();
  }

  private void resumeAfter(long code) {
    scene.new Client().call(it -> it.resume(Cluster.DICTIONARY, code));
    scene.world.runFor(A_WHILE);
  }

  @Test
  void aReadOfALostVersionIsNotToldThatThereIsNone() {
    List<Drive.Image> old = scene.copyDisks();
    load();
    restartWith(old, durableDisks());
    scene.world.runFor(A_WHILE);

    assertThat(refused(Kind.HALTED, it -> open(it).at(2)))
        .hasMessageContaining("has seen a version 2");
    assertThat(scene.new Client().<Long>call(it -> open(it).at(1).version())).isOne();
  }

  @Test
  void norIsOneThatWasPinnedBefore() {
    List<Drive.Image> old = scene.copyDisks();
    load();
    Scene.Client reader = scene.new Client();
    Snapshot pinned = reader.call(it -> open(it).latest());
    scene.world.runFor(A_WHILE);
    restartWith(old, durableDisks());
    scene.world.runFor(A_WHILE);

    CompletableFuture<?> read = reader.start(_ -> pinned.encode(Strings.of(List.of("1-1"))));
    assertThat(((PermacodeException) scene.finish(read).exceptionNow()).kind())
        .isEqualTo(Kind.HALTED);
  }

  @Test
  void aDictionaryThatCannotBeResumedKeepsNoOtherFromBeingCreated() {
    List<Drive.Image> old = scene.copyDisks();
    load();
    scene.world.runFor(A_WHILE);
    restartWith(scene.copyDisks().stream().map(Drive.Image::copied).toList(), old);
    scene.world.runFor(A_WHILE);
    refused(Kind.UNAVAILABLE, it -> it.resume(Cluster.DICTIONARY, 1000));

    scene.new Client().call(it -> it.create("another"));

    // It would be lost if newer folders were put back, so it too waits for the operator's word.
    assertThat(refused(Kind.HALTED, it -> scene.load(it.dictionary("another"))))
        .hasMessageContaining("permacode resume another");
    scene.new Client().call(it -> it.resume("another", 0));
    scene.new Client().call(it -> scene.load(it.dictionary("another")));
    refused(Kind.HALTED, it -> open(it).latest());
  }

  @Test
  void theCommandThatTellsWhatGoingBackWouldLoseWorksWhileLoadsAreStopped() {
    List<Drive.Image> copies = scene.copyDisks().stream().map(Drive.Image::copied).toList();
    restartWith(copies, copies);
    scene.world.runFor(A_WHILE);
    assertThat(refused(Kind.HALTED, it -> open(it).versions()))
        .hasMessageContaining("permacode resume --help")
        .satisfies(told -> assertThat(told.getMessage().split(" ")).hasSizeLessThan(75));
    assertThat(scene.new Client().call(Permacode::status).dictionaries().getFirst().version())
        .isOne();
  }

  @Test
  void oneThatCanBeResumedMustBeFirst() {
    List<Drive.Image> copies = scene.copyDisks().stream().map(Drive.Image::copied).toList();
    restartWith(copies, copies);
    scene.world.runFor(A_WHILE);

    refused(Kind.HALTED, it -> it.create("another"));
  }

  /** As the manual has it: every catalog, and later each data folder as it is at one moment. */
  @Test
  void aBackupOfRunningNodesCanBeResumedThoughTheirFilesWereMergedMeanwhile() {
    List<Drive.Image> catalogs = scene.copyDisks().stream().map(Drive.Image::copied).toList();
    List<String> packs = hosts.getFirst().drive().packs();
    List<Drive.Image> data = new ArrayList<>();
    for (Host host : hosts) {
      IntStream.range(0, 4).forEach(_ -> load());
      data.add(host.drive().imageAfterPowerLoss());
    }
    assertThat(hosts.getFirst().drive().packs()).doesNotContainAnyElementsOf(packs);
    restartWith(catalogs, data);
    scene.world.runFor(A_WHILE);

    resumeAfter(1000);

    assertThat(load()).isEqualTo(3);
    assertThat(scene.new Client().call(it -> open(it).verify(3)).problems()).isEmpty();
  }

  @Test
  void aLoneSurvivorThatHoldsTheWitnesssPositionServesReadsWhicheverNodeIsAsked() {
    hosts.forEach(Host::losePower);
    hosts.subList(1, 3).forEach(host -> host.stopWith(Drive.Image.EMPTY));
    hosts.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);

    for (Host asked : hosts.subList(0, 3)) {
      Scene.Client reader = scene.new Client(asked.address());
      assertThat(reader.<Long>call(it -> open(it).at(1).size())).isEqualTo(40);
    }
  }

  @Test
  void theWordOnOneDictionaryOpensNoOther() {
    scene.new Client().call(it -> it.create("another"));
    scene.world.runFor(A_WHILE);
    hosts.forEach(Host::losePower);
    hosts.subList(1, 3).forEach(host -> host.stopWith(Drive.Image.EMPTY));
    hosts.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);

    scene.new Client().call(it -> it.resume("another", 0));
    refused(Kind.HALTED, it -> open(it).latest());
  }

  @Test
  void nobodyCanVouchThatNothingIsLostWhileANodeHasSeenMore() {
    List<Drive.Image> old = scene.copyDisks().stream().map(Drive.Image::copied).toList();
    scene.new Client().call(it -> it.create("another"));
    scene.world.runFor(A_WHILE);
    restartWith(old, durableDisks());
    scene.world.runFor(A_WHILE);

    assertThat(refused(Kind.INVALID, Permacode::resumeWithNothingLost))
        .hasMessageContaining("has seen");
    refused(Kind.HALTED, it -> open(it).latest());
  }

  @Test
  void norOnceAnotherDictionaryHasBeenResumed() {
    scene.new Client().call(it -> it.create("another"));
    scene.world.runFor(A_WHILE);
    List<Drive.Image> old = scene.copyDisks().stream().map(Drive.Image::copied).toList();
    scene.new Client().call(it -> open(it).alter(rule -> rule.withMaxNew(2)));
    scene.world.runFor(A_WHILE);
    restartWith(old, durableDisks());
    scene.world.runFor(A_WHILE);
    assertThat(refused(Kind.INVALID, Permacode::resumeWithNothingLost))
        .hasMessageContaining("has seen an alter");
    scene.new Client().call(it -> it.resume("another", 0));
    scene.world.runFor(A_WHILE);
    refused(Kind.HALTED, it -> open(it).latest());

    assertThat(refused(Kind.INVALID, Permacode::resumeWithNothingLost))
        .hasMessageContaining("--max-new 2");
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that have few replicas, or are on a full node, while nodes come and go. */
class MovedShardsTest {
  private static final String NAME = "few";
  private static final Duration A_WHILE = Duration.ofSeconds(10);
  private static final DictionaryOptions SINGLE =
      DictionaryOptions.defaults().withShards(16).withReplicas(1);

  private Scene scene = new Scene(1, 4, 1, 64 << 20);
  private Host odd = scene.host(3);
  private final Random random = new Random(1);
  private int strings;

  private void create(int replicas) {
    DictionaryOptions options = DictionaryOptions.defaults().withShards(16).withReplicas(replicas);
    scene.new Client().call(it -> it.create(NAME, options));
  }

  /** Long, since a file counts as wasteful only once hundreds of kilobytes are unused. */
  private String longString() {
    byte[] bytes = new byte[600];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private void load(int count) {
    List<String> rows = Stream.generate(this::longString).limit(count).toList();
    strings += count;
    scene.new Client().call(it -> it.dictionary(NAME).load(Strings.of(rows)).result());
    scene.world.runFor(Duration.ofSeconds(2));
  }

  private CompletableFuture<Strings> readAll() {
    Codes all = new Codes(LongStream.rangeClosed(1, strings).toArray());
    return scene.finish(scene.new Client().start(it -> it.dictionary(NAME).latest().decode(all)));
  }

  private void addNodes(int count) {
    IntStream.range(0, count).forEach(_ -> scene.cluster.addHost());
    scene.awaitStatus(
        status -> status.nodes().stream().filter(node -> node.replicas() > 0).count() == 4 + count);
    // Not until no move is left: one onto a full node waits for room.
    scene.world.runFor(A_WHILE.multipliedBy(3));
  }

  private void drain(Host host) {
    scene.new Client()
        .call(
            it -> {
              it.drain(host.address());
              return true;
            });
  }

  /** Returns the odd node's folder, which has the only copies of some shards. */
  private Drive.Image takeAwayTheFolder(boolean startsEmpty) {
    create(1);
    load(100);
    Drive.Image folder = odd.drive().durableImage();
    odd.stopWith(Drive.Image.EMPTY);
    if (startsEmpty) {
      odd.startIfDown();
    }
    scene.world.runFor(A_WHILE);
    return folder;
  }

  /** Returns the disks, whose catalogs are to be restored. */
  private List<Drive.Image> loadAndBackUp(int count) {
    scene.world.allowLoggedErrors(true);
    create(1);
    load(count);
    return scene.copyDisks();
  }

  private CompletableFuture<Strings> readAfterAMove(boolean emptyNodeIsFirst) {
    scene.cluster.addHost(takeAwayTheFolder(emptyNodeIsFirst));
    scene.world.runFor(A_WHILE);
    odd.startIfDown();
    scene.world.runFor(A_WHILE);
    return readAll();
  }

  @Test
  void aMovedFolderKeepsItsShardsWhenAnEmptyNodeTakesItsOldAddress() {
    assertThat(readAfterAMove(false)).isCompleted();
  }

  @Test
  void evenIfTheEmptyNodeStartsFirst() {
    assertThat(readAfterAMove(true)).isCompleted();
    assertThat(odd.isRetired()).as("the empty node has been refused").isTrue();
    load(100);
  }

  @Test
  void butNotOnceThatHasTheOnlyCopyOfSomethingElse() {
    Drive.Image folder = takeAwayTheFolder(true);
    scene.new Client().call(it -> scene.load(it.create("later", SINGLE)));
    assertThat(odd.drive().packs()).isNotEmpty();

    Host real = scene.cluster.addHost(folder);
    scene.world.runFor(A_WHILE.multipliedBy(2));

    assertThat(real.isRetired()).isTrue();
    assertThat(odd.isRetired()).isFalse();
  }

  /** The leader asks the empty node what it has, and then the folder, which is slow to answer. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void norDoesALoadCommitOnItWhileItGivesWay(int slowAnswer) {
    Drive.Image folder = takeAwayTheFolder(true);
    Scene.Client writer = scene.new Client();
    Dictionary later = writer.call(it -> it.create("later", SINGLE));
    scene.world.runFor(A_WHILE);
    Host real = scene.cluster.addHost(folder);
    AtomicInteger asked = new AtomicInteger();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (to.equals(real.process())
                && request instanceof NodeRequest.Identify
                && asked.incrementAndGet() == slowAnswer) {
              to.pause();
              scene.world.after(Duration.ofMillis(900), to::resume);
            }
          }
        });
    assertThat(scene.world.runUntil(() -> asked.get() == slowAnswer, A_WHILE)).isTrue();
    writer.call(_ -> scene.load(later));
    scene.world.runFor(A_WHILE.multipliedBy(2));

    Codes confirmed = new Codes(LongStream.rangeClosed(1, 40).toArray());
    writer.call(_ -> later.latest().decode(confirmed));
  }

  /** The leader stalls with the command in hand, and is elected again before it goes on. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhileTheWordToGiveWayIsHeldUpInAFormerLeader(boolean loadsUnderAnother) {
    Drive.Image folder = takeAwayTheFolder(true);
    Scene.Client writer = scene.new Client();
    Dictionary later = writer.call(it -> it.create("later", SINGLE));
    scene.world.runFor(A_WHILE);
    Host first = scene.cluster.leader().orElseThrow();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    AtomicInteger admits = new AtomicInteger();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void proposed(Command command) {
            if (command instanceof Command.Admit && admits.incrementAndGet() == 1) {
              first.process().join(released);
            }
          }
        });
    Host real = scene.cluster.addHost(folder);
    assertThat(scene.world.runUntil(() -> admits.get() > 0, A_WHILE)).isTrue();
    real.process().pause();

    handOverUntil(leader -> !leader.equals(first));
    handOverUntil(leader -> leader.equals(first) != loadsUnderAnother);
    CompletableFuture<?> load = writer.start(_ -> scene.load(later));
    scene.world.runFor(Duration.ofSeconds(3));
    handOverUntil(first::equals);
    released.complete(true);
    real.process().resume();
    scene.world.runFor(A_WHILE.multipliedBy(2));

    assertThat(load).isCompleted();
    Codes confirmed = new Codes(LongStream.rangeClosed(1, 40).toArray());
    writer.call(_ -> later.latest().decode(confirmed));
  }

  private void handOverUntil(Predicate<Host> wanted) {
    for (int tries = 0; scene.cluster.leader().filter(wanted).isEmpty(); tries++) {
      assertThat(tries).isLessThan(20);
      scene.cluster.leader().ifPresent(Host::handOverLead);
      scene.world.runFor(Duration.ofSeconds(2));
    }
  }

  /** The odd node stops before it lets go, and the new holder then loses its files. */
  private Host loseAShardThatHasJustMoved(int loads, boolean mayFetch) {
    List<Drive.Image> before = loadAndBackUp(100);
    for (int load = 1; load < loads; load++) {
      load(100);
      before = scene.copyDisks();
    }
    drain(odd);
    scene.world.runFor(A_WHILE.multipliedBy(3));
    Host holder = scene.host(2);
    holder.stopWith(OldCatalogTest.mix(holder.drive().durableImage(), before.get(2)));
    odd.stopWith(before.get(3));
    scene.cluster.network.setDetainer(
        (request, _, _) -> !mayFetch && Wiretap.kindOf(request).equals("Salvage"));
    scene.cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE.multipliedBy(6));
    return holder;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 40})
  void aShardThatHasLeftServesARepairBeforeItsFilesAreMerged(int loads) {
    loseAShardThatHasJustMoved(loads, true);

    assertThat(readAll()).isCompleted();
    assertThat(odd.drive().packs()).isEmpty();
  }

  @Test
  void ifItCannotItsFilesAreNamedAndACopyOfThemMendsTheHolder() {
    Host holder = loseAShardThatHasJustMoved(1, false);
    assertThat(scene.new Client().call(Permacode::status).toString()).contains("copy its files");

    Drive.Image own = holder.drive().durableImage();
    SortedMap<String, byte[]> files = new TreeMap<>(own.files());
    odd.drive().packs().forEach(it -> files.put(it, odd.drive().durableImage().files().get(it)));
    holder.stopWith(new Drive.Image(files, own.births()));
    holder.startIfDown();
    scene.world.runFor(A_WHILE);
    assertThat(readAll()).isCompleted();
  }

  /** Stops the voters, and starts them with these catalogs beside the data that they have. */
  private void restartVotersWith(List<Drive.Image> catalogs) {
    for (int node = 0; node < 3; node++) {
      Host voter = scene.host(node);
      voter.stopWith(OldCatalogTest.mix(catalogs.get(node), voter.drive().durableImage()));
    }
    scene.cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE.multipliedBy(2));
  }

  @Test
  void aNodeThatRanOnUnderAnOldCatalogServesItsShardsOnceTheNewestIsBack() {
    List<Drive.Image> old = loadAndBackUp(100);
    addNodes(1);
    load(100);
    List<Drive.Image> newest = scene.copyDisks();
    scene.cluster.hosts().forEach(Host::losePower);
    restartVotersWith(old);
    assertThat(readAll()).isCompletedExceptionally();

    restartVotersWith(newest);

    assertThat(readAll()).isCompleted();
  }

  @Test
  void aMoveThatTheCatalogHasForgottenNeedsNoCopyingByHand() {
    List<Drive.Image> old = loadAndBackUp(8000);
    addNodes(4);
    scene.cluster.hosts().forEach(Host::losePower);

    restartVotersWith(old);

    for (int look = 0; look < 10; look++) {
      assertThat(scene.new Client().call(Permacode::status).toString())
          .doesNotContain("copy its files");
      scene.world.runFor(Duration.ofSeconds(1));
    }
    scene.new Client().call(it -> it.resume(NAME, strings));
    assertThat(readAll()).isCompleted();
  }

  /** One has seen a lost version and given shards away, and the others have those shards. */
  @Test
  void norAnyRestartOfTheNodesThatRanOn() {
    List<Drive.Image> old = loadAndBackUp(8000);
    addNodes(4);
    load(1);
    restartVotersWith(old);
    scene.world.runFor(A_WHILE);

    scene.new Client().call(it -> it.resume(NAME, strings));
    strings--;
    assertThat(readAll()).isCompleted();
  }

  /**
   * The node runs on. It has taken a shard whose slab ends in the lost version, and given away one
   * that it must now fetch.
   */
  @Test
  void aShardThatHasLeftMakesNoLostVersionTheTargetOfARepair() {
    Host node = scene.cluster.addHost();
    scene.world.runFor(A_WHILE);
    List<Drive.Image> old = loadAndBackUp(100);
    load(100);
    drain(odd);
    scene.world.runFor(A_WHILE.multipliedBy(3));
    List<Host> added = Stream.generate(scene.cluster::addHost).limit(3).toList();
    scene.world.runFor(A_WHILE.multipliedBy(3));
    // So that neither shard gets back to its old holder.
    added.forEach(Host::retire);
    odd.drive().leaveRoomFor(0);
    // Each pulse lowers the target again, so only a repair that waits for the catalog sees it.
    scene.cluster.network.setDetainer(
        (request, isReply, delivery) -> {
          boolean isSlow = isReply && Wiretap.kindOf(request).endsWith("History");
          if (isSlow) {
            scene.world.after(Duration.ofMillis(random.nextInt(1000)), delivery);
          }
          return isSlow;
        });
    Set<Long> asked = new TreeSet<>();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (from.equals(node.process()) && request instanceof CatalogRequest.History history) {
              LongStream.of(history.versions()).forEach(asked::add);
            }
          }
        });

    restartVotersWith(old);
    scene.world.runFor(A_WHILE.multipliedBy(4));

    assertThat(asked).as("the versions that it asks for").containsExactly(1L);
  }

  /** Running nodes have every string, and the restored catalog names a holder that is gone. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 12})
  void resumeNeedsNoHolderThatWasReplacedSinceTheBackup(int lostLoads) {
    scene = new Scene(1, 4, 3, 1, 64 << 20, false, A_WHILE);
    odd = scene.host(3);
    List<Drive.Image> old = loadAndBackUp(100);
    IntStream.range(0, lostLoads).forEach(_ -> load(50));
    drain(odd);
    scene.world.runFor(A_WHILE.multipliedBy(3));
    odd.retire();
    restartVotersWith(old);

    scene.new Client().call(it -> it.resume(NAME, strings));

    strings = 100;
    assertThat(readAll()).isCompleted();
  }

  @Test
  void anEmptyNodeAtThatHoldersAddressFetchesItsShards() {
    List<Drive.Image> old = loadAndBackUp(100);
    drain(odd);
    scene.world.runFor(A_WHILE.multipliedBy(3));
    odd.retire();
    restartVotersWith(old);

    scene.cluster.addHost(odd.address(), Drive.Image.EMPTY, List.of(scene.host(0).address()));
    scene.world.runFor(A_WHILE.multipliedBy(2));
    scene.new Client().call(it -> it.resume(NAME, strings));
    assertThat(readAll()).isCompleted();
  }

  @Test
  void aDrainedHolderThatRunsThroughARestoreLetsResumeGoOn() {
    restoreFromBeforeADrain();
    scene.new Client().call(it -> it.resume(NAME, strings));
    strings--;
    assertThat(readAll()).isCompleted();
  }

  @Test
  void itsClusterKeepsEveryStringForTheNewestCatalog() {
    List<Drive.Image> newest = restoreFromBeforeADrain();
    scene.world.runFor(A_WHILE.multipliedBy(3));
    restartVotersWith(newest);
    assertThat(readAll()).isCompleted();
    load(100);
    assertThat(readAll()).isCompleted();
  }

  /** Only the voters are restarted. Returns the disks that they had. */
  private List<Drive.Image> restoreFromBeforeADrain() {
    List<Drive.Image> old = loadAndBackUp(100);
    addNodes(1);
    drain(odd);
    scene.world.runFor(A_WHILE.multipliedBy(3));
    load(1);
    List<Drive.Image> newest = scene.copyDisks();
    restartVotersWith(old);
    return newest;
  }

  @Test
  void retiredCodesKeepNoNodeFromLettingAShardGo() {
    DictionaryOptions single = DictionaryOptions.defaults().withShards(1).withReplicas(1);
    scene.new Client().call(it -> it.create(NAME, single));
    load(100);
    Host holder =
        scene.cluster.hosts().stream()
            .filter(it -> !it.drive().packs().isEmpty())
            .findAny()
            .orElseThrow();
    scene.new Client().call(it -> it.resume(NAME, 100_000_000_000_000L));
    AtomicInteger checks = new AtomicInteger();
    scene.cluster.network.setDetainer(
        (request, _, _) ->
            Wiretap.kindOf(request).equals("Verify") && checks.incrementAndGet() == 1);
    drain(holder);
    scene.world.runFor(A_WHILE.multipliedBy(6));
    assertThat(checks).as("the first got no answer").hasValueGreaterThan(1);
    assertThat(holder.drive().packs()).isEmpty();
  }

  @Test
  void aClusterIsReadyAgainOnceALostDictionaryIsDropped() {
    takeAwayTheFolder(true);
    scene.new Client().call(it -> scene.load(it.create("successor")));
    scene.world.runFor(A_WHILE);
    assertThat(scene.new Client().call(Permacode::status).ready()).isFalse();
    scene.new Client().call(it -> it.drop(NAME));
    scene.awaitStatus(status -> status.ready() && status.problems().isEmpty());
  }

  /** The share of its bytes that a node keeps when added nodes have taken some of its shards. */
  private double shareKept(int replicas, double freeShare, int nodesAdded) {
    create(replicas);
    load(8000);
    double before = packBytes();
    int held = replicasHeld();
    leaveRoomFor((long) (before * freeShare));
    addNodes(nodesAdded);
    scene.world.runFor(A_WHILE);
    assertThat(readAll()).isCompleted();
    assertThat(replicasHeld()).isLessThan(held - 1);
    return packBytes() / before;
  }

  /** Each file that is deleted then gives its room back. */
  private void leaveRoomFor(long bytes) {
    odd.drive().leaveRoomFor(bytes);
    scene.cluster.observe(
        new Observer() {
          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (process.equals(odd.process())
                && operation.equals("delete")
                && odd.drive().packs().contains(file)) {
              odd.drive().leaveRoomFor(odd.drive().freeBytes() + odd.drive().size(file));
            }
          }
        });
  }

  private int replicasHeld() {
    return scene.new Client()
        .call(Permacode::status).nodes().stream()
            .filter(node -> node.address().equals(odd.address().toString()))
            .mapToInt(node -> node.replicas())
            .sum();
  }

  private int packBytes() {
    return odd.drive().packs().stream().mapToInt(odd.drive()::size).sum();
  }

  @Test
  void aFullNodeFreesTheShardsThatHaveLeftIt() {
    assertThat(shareKept(3, 0.01, 4)).isLessThan(0.75);
  }

  @Test
  void oneWithRoomToRewriteDoesSoWithASingleReplica() {
    assertThat(shareKept(1, 0.75, 4)).isLessThan(0.75);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFullOneDoesSoWithFewerThanThree(int replicas) {
    assertThat(shareKept(replicas, 0.01, 4)).isLessThan(0.75);
  }

  @Test
  void aFullOneDoesSoWhenOnlyAFewHaveLeft() {
    assertThat(shareKept(3, 0.01, 1)).isLessThan(0.95);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullOneThatHasMissedALoadDoesSoAndCatchesUp(boolean lacksItsFirstFile) {
    create(3);
    load(200);
    String first = odd.drive().packs().getFirst();
    load(8000);
    int before = packBytes();
    leaveRoomFor(0);
    load(500);
    if (lacksItsFirstFile) {
      odd.drive().loseFile(first);
      odd.losePower();
      odd.startIfDown();
    }
    addNodes(4);
    scene.world.runFor(A_WHILE.multipliedBy(3));

    assertThat(packBytes()).isLessThan(before * 3 / 4);
    scene.awaitStatus(status -> status.nodes().stream().allMatch(it -> it.replicasBehind() == 0));
    assertThat(readAll()).isCompleted();
  }

  @Test
  void aMoveThatIsStuckDoesNotKeepItFull() {
    create(3);
    load(8000);
    int before = packBytes();
    leaveRoomFor(before / 100);
    IntStream.range(0, 4).forEach(_ -> scene.cluster.addHost());
    scene.cluster.observe(
        new Observer() {
          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (process.equals(scene.host(7).process())
                && operation.equals("sync")
                && file.contains(StoredFile.SUFFIX)) {
              process.sleep(Duration.ofHours(1));
            }
          }
        });
    scene.world.runFor(A_WHILE.multipliedBy(7));

    assertThat(scene.host(7).drive().packs()).isEmpty();
    assertThat(packBytes()).isLessThan(before * 19 / 20);
    assertThat(readAll()).isCompleted();
  }

  @Test
  void lostReplicasThatDoNotFitLeaveRoomForLoads() {
    create(3);
    load(16_000);
    int stored = packBytes();
    scene.cluster.hosts().forEach(host -> host.drive().leaveRoomFor(stored / 4));
    scene.world.runFor(A_WHILE.multipliedBy(2));
    odd.losePower();
    drain(odd);
    scene.world.runFor(A_WHILE.multipliedBy(3));

    load(100);

    assertThat(readAll()).isCompleted();
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Erasure;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open bugs with a witness that is slow, full or away, each beside a case that works. */
class WitnessStallsTest extends OperatedCluster {
  private static final Codes ANN = new Codes(new long[] {1});

  WitnessStallsTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
  }

  @BeforeEach
  void loadOne() {
    load(IDS, "ann");
    scene.world.runFor(A_WHILE);
  }

  private Host leader() {
    return cluster.leader().orElseThrow();
  }

  private List<Host> followers() {
    return cluster.hosts().stream().filter(it -> it.leadingTerm() == 0).toList();
  }

  private CompletableFuture<Long> latest() {
    return scene.finish(scene.new Client().start(it -> it.dictionary(IDS).latest().version()));
  }

  private void pause(Host voter) {
    voter.process().pause();
    scene.world.runFor(Duration.ofSeconds(6));
    voter.process().resume();
    scene.world.runFor(A_WHILE);
  }

  @Test
  void theLatestOutlastsAnElectionWhileTheWitnessIsDown() throws Exception {
    cluster.witness.setHealth(Health.FAILING);
    pause(followers().getFirst());
    assertThat(latest()).isCompletedWithValue(1L);

    pause(leader());

    CompletableFuture<Long> latest = latest();
    KnownIssue.expectFailure(
        "witness-outage-stops-reads", () -> assertThat(latest).isCompletedWithValue(1L));
  }

  @Test
  void andTheLossOfAFollower() throws Exception {
    cluster.witness.setHealth(Health.FAILING);
    scene.world.runFor(A_WHILE);
    assertThat(latest()).isCompletedWithValue(1L);

    followers().getFirst().losePower();
    scene.world.runFor(A_WHILE);

    CompletableFuture<Long> latest = latest();
    KnownIssue.expectFailure(
        "witness-outage-stops-reads", () -> assertThat(latest).isCompletedWithValue(1L));
  }

  private CompletableFuture<Codes> pinnedReadFromTheLastVoter() {
    scene.host(0).losePower();
    scene.host(1).losePower();
    scene.world.runFor(A_WHILE);
    return scene.finish(
        scene.new Client().start(it -> it.dictionary(IDS).at(1).find(Strings.of(List.of("ann")))));
  }

  @Test
  void oneVoterAndTheWitnessServePinnedReads() {
    assertThat(pinnedReadFromTheLastVoter()).isCompleted();
  }

  @Test
  void alsoIfTheWitnessTakesNoWrites() throws Exception {
    cluster.hosts().forEach(cluster.witness::makeReadOnlyOn);

    CompletableFuture<Codes> read = pinnedReadFromTheLastVoter();

    KnownIssue.expectFailure("witness-outage-stops-reads", () -> assertThat(read).isCompleted());
  }

  private void streamInto(String name, int producers) {
    create(name);
    for (int producer = 0; producer < producers; producer++) {
      Scene.Client client = scene.new Client();
      String prefix = producer + "-";
      Duration pause = Duration.ofMillis(50 + 100 * producer);
      var _ =
          client.start(
              it -> {
                Dictionary events = it.dictionary(name);
                for (int call = 0; call < 10_000; call++) {
                  events.getOrAssign(Strings.of(List.of(prefix + call)));
                  client.process.sleep(pause);
                }
                return true;
              });
    }
  }

  /** Of twelve, one after another. */
  private int erasuresThatFailWithAFarWitness() {
    cluster.witness.slowDown(Duration.ofMillis(250));
    scene.world.runFor(A_WHILE);
    int failed = 0;
    for (int i = 0; i < 12; i++) {
      CompletableFuture<Erasure> erasure =
          scene.new Client().start(it -> it.dictionary(IDS).latest().erase(ANN));
      failed += scene.finish(erasure).isCompletedExceptionally() ? 1 : 0;
    }
    return failed;
  }

  @Test
  void erasuresPassWithAFarWitness() {
    assertThat(erasuresThatFailWithAFarWitness()).isZero();
  }

  @Test
  void alsoBesideAStream() throws Exception {
    streamInto("events", 4);

    int failed = erasuresThatFailWithAFarWitness();

    KnownIssue.expectFailure(
        "erase-starves-beside-a-stream-with-a-far-witness", () -> assertThat(failed).isZero());
  }

  private Scene.Client emptyStandby() {
    backUp(IDS);
    Scene.Client standby = startAt("m", Collections.nCopies(4, Drive.Image.EMPTY));
    standby.call(
        it -> {
          it.init(it.initUnlessKnown().orElseThrow());
          return true;
        });
    scene.world.runFor(A_WHILE);
    return standby;
  }

  private CompletableFuture<?> catchUp(Scene.Client standby) {
    scene.world.runFor(A_WHILE);
    load(IDS, "bob");
    backUp(IDS);
    return scene.finish(standby.start(it -> restoreBackup(it, IDS)));
  }

  @Test
  void aStandbyCatchesUp() {
    Scene.Client standby = emptyStandby();
    standby.call(it -> restoreBackup(it, IDS));

    assertThat(catchUp(standby)).isCompleted();
  }

  @Test
  void alsoIfItsFirstRestoreMetAnUnmountedWitness() throws Exception {
    Scene.Client standby = emptyStandby();
    cluster.witness.setHealth(Health.UNMOUNTED);
    scene.world.runFor(A_WHILE);
    var _ = scene.finish(standby.start(it -> restoreBackup(it, IDS)));
    cluster.witness.setHealth(Health.SOUND);

    CompletableFuture<?> second = catchUp(standby);

    KnownIssue.expectFailure(
        "standby-made-in-a-witness-outage-never-catches-up",
        () -> assertThat(second).isCompleted());
  }

  private CompletableFuture<Strings> decodeFromARestoreThatLacks(int erasures) {
    long last = call(it -> loadMany(it, IDS, "user", erasures + 1));
    backUp(IDS);
    Scene.Client standby = startAStandby();
    for (long code = 1; code <= erasures; code++) {
      Codes one = new Codes(new long[] {code});
      call(it -> it.dictionary(IDS).latest().erase(one, Duration.ofDays(30)));
    }
    cluster.witness.slowDown(Duration.ofMillis(300));
    cluster.hosts().stream().filter(it -> it.name().startsWith("m")).forEach(Host::losePower);
    cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    Codes kept = new Codes(new long[] {last});
    return scene.finish(standby.start(it -> it.dictionary(IDS).at(2).decode(kept)));
  }

  @Test
  void aRestoreThatLacksAFewErasuresDecodesSoonAfterARestart() {
    assertThat(decodeFromARestoreThatLacks(3)).isCompleted();
  }

  @Test
  void soDoesOneThatLacksMany() throws Exception {
    CompletableFuture<Strings> decoded = decodeFromARestoreThatLacks(150);

    KnownIssue.expectFailure(
        "lists-of-erasures-are-read-slowly", () -> assertThat(decoded).isCompleted());
  }

  private static boolean handsOverWhenAllWritesHang(long seed, Duration lastWriteTook) {
    Scene own = new Scene(seed, 3, 3, 1, 1 << 30, true);
    own.world.allowLoggedErrors(true);
    AtomicReference<Duration> writeTakes = new AtomicReference<>(lastWriteTook);
    own.cluster.witness.watchRecords(
        _ -> {
          own.cluster.hosts().stream()
              .map(Host::process)
              .filter(SimProcess::isRunning)
              .findAny()
              .ifPresent(writer -> writer.sleep(writeTakes.get()));
          return () -> {};
        });
    own.new Client().call(it -> load(it, IDS, "ann"));
    own.world.runFor(Duration.ofMillis(1500));
    Host leader = own.cluster.leader().orElseThrow();
    writeTakes.set(Duration.ofHours(1));
    own.cluster.hosts().forEach(own.cluster.witness::makeReadOnlyOn);
    var _ = own.new Client().start(it -> load(it, IDS, "bob"));
    return own.world.runUntil(() -> leader.leadingTerm() == 0, Duration.ofSeconds(20));
  }

  @Test
  void aLeaderStaysIfNoVoterCanWriteToTheWitness() {
    assertThat(handsOverWhenAllWritesHang(1, Duration.ZERO)).isFalse();
  }

  @Test
  void alsoIfItsLastWriteWasSlow() throws Exception {
    // It is a race, which only some seeds lose.
    boolean handsOver =
        IntStream.range(0, 100)
            .anyMatch(seed -> handsOverWhenAllWritesHang(seed, Duration.ofSeconds(2)));

    KnownIssue.expectFailure("witness-outage-stops-reads", () -> assertThat(handsOver).isFalse());
  }
}

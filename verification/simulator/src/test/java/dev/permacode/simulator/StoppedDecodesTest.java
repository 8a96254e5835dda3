package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** No reader gets an erased value from a dictionary that is known to have lost the erasure. */
class StoppedDecodesTest extends OperatedCluster {
  private static final Codes ANN = new Codes(new long[] {1});
  private static final Codes BOB = new Codes(new long[] {2});

  private final Scene.Client reader = scene.new Client();
  private final Snapshot pinned;
  private final ShardMap shardMap;
  private final Head head;
  private final List<Drive.Image> old;

  StoppedDecodesTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
    load(IDS, "ann");
    load(IDS, "bob");
    pinned = reader.call(it -> it.dictionary(IDS).at(2));
    shardMap = reader.call(it -> new ShardMap(it.context(), it.dictionary(IDS).topology()));
    CatalogRequest.Latest latest = new CatalogRequest.Latest(shardMap.spec.id(), false, 0, "");
    head = reader.call(it -> it.context().ask(latest)).lineage().head();
    scene.world.runFor(A_WHILE);
    old = scene.copyDisks();
  }

  private void loseAnErasure() {
    erase("ann");
    restore(old);
  }

  private static Strings decode(Permacode client, Codes codes) {
    return client.dictionary(IDS).at(2).decode(codes);
  }

  /** Past the client library, which is trusted with nothing. */
  private List<CompletableFuture<Boolean>> askEveryNodeForAnn() {
    NodeRequest.Decode decode =
        new NodeRequest.Decode(
            shardMap.spec.id(), head, new int[1], new int[] {1}, PackedCodes.pack(ANN.array()));
    return IntStream.range(0, 3)
        .mapToObj(
            node ->
                reader.start(
                    _ ->
                        PackedBlock.unpack(
                                    shardMap.call(node, decode).await(A_WHILE).blocks().getFirst())
                                .length(0)
                            > 0))
        .toList();
  }

  /** Each tells whether it got the value. */
  private void assertNoneGetsIt(List<CompletableFuture<Boolean>> reads) {
    assertThat(reads).noneMatch(it -> scene.finish(it).exceptionally(_ -> false).join());
  }

  @Test
  void everyNodeHidesItBeforeAndAfterTheResume() {
    assertThat(askEveryNodeForAnn()).allMatch(it -> scene.finish(it).join());
    loseAnErasure();
    assertThat(askEveryNodeForAnn()).noneMatch(it -> scene.finish(it).join());
    call(it -> it.resume(IDS, 2));
    assertThat(askEveryNodeForAnn()).noneMatch(it -> scene.finish(it).join());
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 100", "true, 0", "true, 100"})
  void theyDoSoFromTheirStart(boolean areCopies, int millisToTheWitness) {
    erase("ann");
    cluster.witness.slowDown(Duration.ofMillis(millisToTheWitness));
    startOldDisks(areCopies);

    List<CompletableFuture<Boolean>> reads = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      reads.addAll(askEveryNodeForAnn());
      scene.world.runFor(Duration.ofMillis(20));
    }

    assertNoneGetsIt(reads);
  }

  @Test
  void aSlowWitnessIsNotTakenForOneWithNoLists() {
    norIsOneThatIsAway(false, Health.SOUND);
  }

  /** The witness's record names only the last list, so the first needs a listing. */
  @ParameterizedTest
  @CsvSource({"true, SOUND", "false, FAILING", "false, HANGING", "true, UNMOUNTED"})
  void norIsOneThatIsAway(boolean areCopies, Health health) {
    erase("ann");
    erase("bob");
    cluster.witness.slowDown(Duration.ofSeconds(1));
    cluster.witness.setHealth(health);
    startOldDisks(areCopies);
    assertNoneGetsAnnForSeconds(20);

    cluster.witness.slowDown(Duration.ZERO);
    cluster.witness.setHealth(Health.SOUND);
    assertThat(call(it -> decode(it, ANN)).isNull(0)).isTrue();
  }

  private void startOldDisks(boolean areCopies) {
    for (int node = 0; node < old.size(); node++) {
      scene.host(node).stopWith(areCopies ? old.get(node).copied() : old.get(node));
    }
    cluster.hosts().forEach(Host::startIfDown);
  }

  private void assertNoneGetsAnnForSeconds(int seconds) {
    List<CompletableFuture<Boolean>> reads = new ArrayList<>();
    for (int i = 0; i < 2 * seconds; i++) {
      reads.addAll(askEveryNodeForAnn());
      scene.world.runFor(Duration.ofMillis(500));
    }
    assertNoneGetsIt(reads);
  }

  @Test
  void oneVoterThatHasRunOnDoesNotVouchForTwoOldDisks() {
    Host leader = cluster.leader().orElseThrow();
    restoreAllBut(
        cluster.hosts().stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow());
  }

  /** It wakes to find its term and its followers as they were. */
  @Test
  void norDoesALeaderThatWasPaused() {
    restoreAllBut(cluster.leader().orElseThrow());
  }

  /** Those answers are from processes that are gone when it wakes, and its next pulses are late. */
  @Test
  void norDoAnswersThatWaitedOutItsPause() {
    wakeTheLeaderToOldAnswers();
  }

  /** Only about half of such schedules reach the lease, so here are six more. */
  @Test
  void norDoTheyIfThePauseComesLater() {
    for (int later = 1; later <= 6; later++) {
      StoppedDecodesTest story = new StoppedDecodesTest();
      story.scene.world.runFor(Duration.ofMillis(700L * later));
      story.wakeTheLeaderToOldAnswers();
    }
  }

  private void wakeTheLeaderToOldAnswers() {
    Host leader = cluster.leader().orElseThrow();
    List<Runnable> answers = new ArrayList<>();
    cluster.network.setDetainer(
        (request, isReply, delivery) ->
            isReply && is(request, NodeRequest.Pulse.class) && answers.add(delivery));
    assertThat(scene.world.runUntil(() -> answers.size() >= 2, A_WHILE)).isTrue();
    scene.world.runFor(Duration.ofMillis(20));
    leader.process().pause();
    answers.forEach(Runnable::run);
    cluster.network.setDetainer((_, _, _) -> false);
    loseAnErasureBehind(leader);
    cluster.network.setDetainer((request, _, _) -> is(request, NodeRequest.Pulse.class));
    long term = leader.leadingTerm();
    leader.process().resume();

    assertNoneGetsAnnForSeconds(2);
    assertThat(leader.leadingTerm()).isEqualTo(term);
  }

  private void restoreAllBut(Host sleeper) {
    sleeper.process().pause();
    loseAnErasureBehind(sleeper);
    sleeper.process().resume();

    assertNoneGetsAnnForSeconds(20);
    assertThat(cluster.leader()).isPresent();
  }

  private void loseAnErasureBehind(Host sleeper) {
    List<Host> others = cluster.hosts().stream().filter(it -> !it.equals(sleeper)).toList();
    others.forEach(other -> cluster.network.cut(other.name(), sleeper.name()));
    scene.world.runFor(A_WHILE);
    erase("ann");
    cluster.witness.setHealth(Health.FAILING);
    others.forEach(other -> other.stopWith(old.get(cluster.hosts().indexOf(other))));
    others.forEach(other -> cluster.network.mend(other.name(), sleeper.name()));
    others.forEach(Host::startIfDown);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILING", "HANGING", "UNMOUNTED"})
  void aLeadersRestartWhileTheWitnessIsAwayStopsNoDecodes(Health trouble) {
    erase("ann");
    cluster.witness.setHealth(trouble);
    Host leader = cluster.leader().orElseThrow();
    leader.losePower();
    scene.world.runFor(Duration.ofSeconds(5));
    leader.startIfDown();
    scene.world.runFor(A_WHILE);

    assertBobDecodesPromptly();
    assertNoneGetsIt(askEveryNodeForAnn());
  }

  @Test
  void itStaysHiddenWithoutTheLeaderAndTheWitness() {
    loseAnErasure();
    cluster.witness.setHealth(Health.FAILING);
    scene.host(0).losePower();
    scene.host(1).losePower();

    assertNoneGetsIt(List.of(reader.start(_ -> !pinned.decode(ANN).isNull(0))));
  }

  @Test
  void andARestartWhileTheWitnessIsDown() {
    loseAnErasure();
    cluster.witness.setHealth(Health.FAILING);
    restore(scene.copyDisks());

    assertThat(failure(Kind.UNAVAILABLE, it -> decode(it, ANN))).contains("witness");
    assertNoneGetsIt(askEveryNodeForAnn());
  }

  @Test
  void ifTheWitnessLosesTheListOnlyAnOperatorsWordBringsTheValueBack() {
    loseAnErasure();
    cluster.witness.files().clear();
    restore(scene.copyDisks());

    assertNoneGetsIt(askEveryNodeForAnn());
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("--erase-again");
    call(it -> it.resumeToEraseAgain(IDS, OptionalLong.of(2), false));
    assertThat(call(it -> decode(it, ANN)).text(0)).isEqualTo("ann");
  }

  /** Exports, Spark and the gateway read through one. */
  @Test
  void aDecoderGetsANullToo() {
    loseAnErasure();
    assertThat(call(it -> it.dictionary(IDS).at(2).decoder().decode(ANN).next()).values().isNull(0))
        .isTrue();
  }

  @Test
  void decodesAreBackWithTheNewestFolders() {
    erase("ann");
    List<Drive.Image> newest = scene.copyDisks();
    restore(old);
    restore(newest);

    assertThat(call(it -> decode(it, ANN)).isNull(0)).isTrue();
    assertThat(call(it -> decode(it, BOB)).text(0)).isEqualTo("bob");
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILING", "HANGING", "UNMOUNTED"})
  void aWitnessInTroubleHoldsUpNoOtherDecode(Health trouble) {
    cluster.witness.setHealth(trouble);
    assertBobDecodesPromptly();
  }

  private void assertBobDecodesPromptly() {
    for (int i = 0; i < 10; i++) {
      long start = scene.world.nanos();
      assertThat(call(it -> decode(it, BOB)).text(0)).isEqualTo("bob");
      assertThat(scene.since(start)).isLessThan(Duration.ofSeconds(1));
      scene.world.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void aValueThatWasNeverErasedStillDecodes() {
    loseAnErasure();
    assertThat(reader.call(_ -> pinned.decode(BOB)).text(0)).isEqualTo("bob");
  }
}

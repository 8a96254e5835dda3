package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An erasure succeeds only once no side that runs on behind a cut can decode its values. */
class OldSidesTest extends OperatedCluster {
  private static final Codes ANN = new Codes(new long[] {1});
  private static final Duration TWO_LOOKS = Duration.ofMinutes(1);

  private final List<Host> main = List.copyOf(cluster.hosts());
  private final Scene.Client reader = scene.new Client();
  private final Snapshot pinned;

  OldSidesTest() {
    super(new Scene(1, 4, 3, 1, 1 << 30, true));
    load(IDS, "ann");
    pinned = reader.call(it -> it.dictionary(IDS).at(1));
  }

  private boolean decodesAnn() {
    CompletableFuture<Strings> read = scene.finish(reader.start(_ -> pinned.decode(ANN)));
    return !read.isCompletedExceptionally() && !read.join().isNull(0);
  }

  private static boolean eraseAnn(Permacode client) {
    client.dictionary(IDS).latest().erase(ANN).awaitHidden();
    return true;
  }

  private String refusalAt(Scene.Client operator) {
    CompletableFuture<?> erasure = scene.finish(operator.start(OldSidesTest::eraseAnn));
    assertThat(erasure).isCompletedExceptionally();
    return String.valueOf(erasure.exceptionNow().getMessage());
  }

  private static void giveTheWordAndErase(Scene.Client operator) {
    operator.call(
        it -> {
          it.noteOldSideStopped(IDS);
          return eraseAnn(it);
        });
  }

  private Scene.Client startAStandbyOfABackup() {
    backUp(IDS);
    return startAStandby();
  }

  @Test
  void anOriginalThatHasAcknowledgedItsStandbyAnswersOnlyByTheWitness() {
    Scene.Client standby = startAStandbyOfABackup();
    main.forEach(cluster.witness::cutOff);
    assertThat(decodesAnn()).isFalse();
    standby.call(it -> it.resume(IDS));
    standby.call(it -> load(it, IDS, "bob"));
    standby.call(OldSidesTest::eraseAnn);

    assertThat(decodesAnn()).isFalse();
    assertThat(failure(Kind.UNAVAILABLE, it -> it.dictionary(IDS).latest())).contains("witness");
  }

  @Test
  void itsLastLeaseIsWaitedOut() {
    Scene.Client standby = startAStandbyOfABackup();
    standby.call(it -> it.resume(IDS));
    scene.world.runFor(A_WHILE);
    assertThat(decodesAnn()).isTrue();
    main.forEach(cluster.witness::cutOff);
    standby.call(OldSidesTest::eraseAnn);

    assertThat(decodesAnn()).isFalse();
  }

  @Test
  void itReadsThroughAnOutageAgainOnceTheStandbyIsDropped() {
    startAStandbyOfABackup().call(it -> it.drop(IDS));
    scene.world.runFor(TWO_LOOKS);
    main.forEach(cluster.witness::cutOff);
    scene.world.runFor(A_WHILE);

    assertThat(decodesAnn()).isTrue();
  }

  /** The leader never lists the witness's standbys, and the other voters read only its records. */
  @Test
  void disksFromBeforeTheAcknowledgementDoNotVouch() {
    backUp(IDS);
    scene.world.runFor(A_WHILE);
    List<Drive.Image> before = scene.copyDisks();
    startAStandby();
    for (int node = 0; node < main.size(); node++) {
      main.get(node).stopWith(before.get(node));
    }
    main.forEach(Host::startIfDown);
    assertThat(
            scene.world.runUntil(
                () -> main.stream().anyMatch(it -> it.leadingTerm() != 0), A_WHILE))
        .isTrue();
    main.stream().filter(it -> it.leadingTerm() != 0).forEach(cluster.witness::cutOff);
    scene.world.runFor(Duration.ofSeconds(3));
    main.forEach(cluster.witness::cutOff);
    scene.world.runFor(A_WHILE);

    assertThat(decodesAnn()).isFalse();
  }

  private Scene.Client takeOverUnacknowledged() {
    backUp(IDS);
    main.forEach(cluster.witness::cutOff);
    Scene.Client standby = startAStandby();
    standby.call(it -> it.resume(IDS));
    assertThat(refusalAt(standby)).contains("has not acknowledged", "--old-side-stopped");
    assertThat(decodesAnn()).isTrue();
    return standby;
  }

  @Test
  void withNoAcknowledgementAnErasureSucceedsOnceTheOriginalAnswers() {
    Scene.Client standby = takeOverUnacknowledged();
    cluster.witness.endCutOffs();
    standby.call(OldSidesTest::eraseAnn);

    assertThat(decodesAnn()).isFalse();
  }

  @Test
  void orOnceAnOperatorSaysThatItIsStopped() {
    Scene.Client standby = takeOverUnacknowledged();
    main.forEach(Host::losePower);
    giveTheWordAndErase(standby);

    standby.call(it -> load(it, IDS, "bob"));
    standby.call(it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {2})));
  }

  @Test
  void aNodeThatHasNotTakenTheNewWitnessHoldsAnErasureBack() {
    Host stale = scene.host(3);
    cluster.witness.unmountOn(stale);
    cluster.witness.files().clear();
    call(Permacode::resumeWithNothingLost);
    assertThat(refusalAt(scene.new Client()))
        .contains("witness: " + stale.address() + ".", "--old-side-stopped");

    stale.losePower();
    giveTheWordAndErase(scene.new Client());
  }

  @Test
  void oneThatHasTakenItMayBeDownLater() {
    cluster.witness.files().clear();
    call(Permacode::resumeWithNothingLost);
    scene.world.runFor(A_WHILE);
    scene.host(3).losePower();

    call(OldSidesTest::eraseAnn);
    assertThat(decodesAnn()).isFalse();
  }

  @Test
  void soDoVotersThatWereGivenUp() {
    scene.world.runFor(A_WHILE);
    main.forEach(Host::losePower);
    List.of(scene.host(0), scene.host(3)).forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    Scene.Client operator = scene.new Client();
    operator.allowResumeWithout(scene.host(1), scene.host(2));
    operator.call(Permacode::resumeWithNothingLost);
    Host follower = scene.host(1);
    follower.stopWith(OldCatalogTest.mix(Drive.Image.EMPTY, follower.drive().durableImage()));
    follower.startIfDown();
    scene.world.runFor(A_WHILE);
    assertThat(refusalAt(operator))
        .contains("witness: " + scene.host(2).address() + ".", "--old-side-stopped");

    giveTheWordAndErase(operator);
  }
}

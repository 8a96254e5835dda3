package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an original may still do after a takeover, when a later fault hides that from it. */
class FormerOwnersTest extends OperatedCluster {
  private static final Codes ANN = new Codes(new long[] {1});

  private final List<Host> originals = cluster.hosts();
  private final String originalsRecord = records().getFirst();
  private Scene.Client standby = startAt("m", Collections.nCopies(4, Drive.Image.EMPTY));
  private final List<Host> standbys =
      cluster.hosts().stream().filter(it -> !originals.contains(it)).toList();

  FormerOwnersTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
  }

  @BeforeEach
  void restoreBesideTheOriginal() {
    load(IDS, "ann");
    backUp(IDS);
    restoreInANewCluster(standby);
  }

  private boolean isTheStandbysRecord(String file) {
    return file.endsWith("-record") && !file.equals(originalsRecord);
  }

  private void start(List<Host> hosts) {
    hosts.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
  }

  /** Leaves all hosts down, and the standby's disks as they were before its resume. */
  private void giveBobACodeAndLoseTheTakeover() {
    scene.world.runFor(A_WHILE);
    List<Drive.Image> before = standbys.stream().map(it -> it.drive().currentImage()).toList();
    originals.forEach(Host::losePower);
    standby.call(it -> it.resume(IDS));
    assertThat(standby.<Long>call(it -> load(it, IDS, "bob"))).isEqualTo(2);
    IntStream.range(0, before.size()).forEach(i -> standbys.get(i).stopWith(before.get(i)));
  }

  private void restartTheStandby() {
    start(standbys);
    standby = scene.new Client(standbys.stream().map(Host::address).toList());
  }

  private void giveUpTheStandbysLoss() {
    restartTheStandby();
    standby.call(it -> it.resume(IDS, 2));
  }

  private void assertThatTheOriginalGoesOnOnlyAboveBob() {
    start(originals);
    failure(Kind.HALTED, it -> load(it, IDS, "eve"));
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 1))).contains("up to 2");
    call(it -> it.resume(IDS, 2));
    assertThat(load(IDS, "eve")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGivesNoCodeThatARestoredStandbyHasGivenUp(boolean isThenDropped) {
    giveBobACodeAndLoseTheTakeover();
    giveUpTheStandbysLoss();
    if (isThenDropped) {
      standby.call(it -> it.drop(IDS));
    }

    assertThatTheOriginalGoesOnOnlyAboveBob();
  }

  @Test
  void norIfTheStandbysRecordWasLostToo() {
    giveBobACodeAndLoseTheTakeover();
    cluster.witness.files().keySet().removeIf(this::isTheStandbysRecord);
    restartTheStandby();
    standby.call(Permacode::resumeWithNothingLost);
    assertThat(scene.finish(standby.start(it -> it.resume(IDS))))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContainingAll("no record", "--after");

    start(originals);

    assertThat(failure(Kind.HALTED, it -> load(it, IDS, "eve"))).contains("higher codes");
    standby.call(it -> it.resume(IDS, 10));
    assertThat(standby.<Long>call(it -> load(it, IDS, "eve"))).isEqualTo(11);
  }

  @Test
  void norIfItsOwnWasLostWithTheEviction() {
    giveBobACodeAndLoseTheTakeover();
    giveUpTheStandbysLoss();
    cluster.witness.files().remove(originalsRecord);
    start(originals);

    var _ = scene.finish(scene.new Client().start(it -> it.resume(IDS, 1)));

    assertThat(scene.finish(scene.new Client().start(it -> load(it, IDS, "eve"))))
        .isCompletedExceptionally();
  }

  @Test
  void thatStandbyCanTakeOverAgain() {
    giveBobACodeAndLoseTheTakeover();
    giveUpTheStandbysLoss();
    start(originals);

    standby.call(it -> it.resume(IDS));

    assertThat(standby.<Long>call(it -> load(it, IDS, "eve"))).isEqualTo(3);
    assertThat(records()).allMatch(it -> recordIn(it).entry().lost().isEmpty());
  }

  private static Strings decodeAnn(Permacode client) {
    return client.dictionary(IDS).at(1).decode(ANN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onceStoppedItDecodesOnlyWhileItCanReadTheWitness(boolean restarts) {
    standby.call(it -> it.resume(IDS));
    call(Permacode::status);
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);
    assertThat(call(FormerOwnersTest::decodeAnn).text(0)).isEqualTo("ann");
    originals.forEach(it -> cluster.witness.slowDownOn(it, Duration.ofMinutes(2)));
    if (restarts) {
      originals.forEach(Host::losePower);
    }

    standby.call(it -> it.dictionary(IDS).latest().erase(ANN));
    start(originals);

    assertThat(failure(Kind.UNAVAILABLE, FormerOwnersTest::decodeAnn)).contains("witness");
    originals.forEach(it -> cluster.witness.slowDownOn(it, Duration.ZERO));
    scene.world.runFor(Duration.ofMinutes(3));
    assertThat(call(FormerOwnersTest::decodeAnn).isNull(0)).isTrue();
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.Command;
import dev.permacode.server.witness.WitnessFiles;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.SimWitness;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster's record in the witness, and the fence, on whole nodes. */
class RecordTest extends OperatedCluster {
  private static final Duration PROMPTLY = Duration.ofSeconds(5);

  private final SimWitness witness = cluster.witness;
  private final Host leader;
  private final List<Host> followers;

  RecordTest() {
    super(new Scene(1, 4, 3, 1, 1 << 30, true));
    assertThat(load(IDS, "apple")).isEqualTo(1);
    scene.world.runFor(Duration.ofSeconds(2));
    leader = cluster.leader().orElseThrow();
    followers = cluster.hosts().subList(0, 3).stream().filter(it -> !it.equals(leader)).toList();
  }

  private static long revision(Permacode client) {
    return client.context().ask(new CatalogRequest.DescribeAll(Long.MAX_VALUE)).revision();
  }

  private void cutOff(Host host) {
    Stream.concat(cluster.hosts().stream().map(Host::name), Cluster.CLIENT_HOSTS.stream())
        .filter(other -> !other.equals(host.name()))
        .forEach(
            other -> {
              cluster.network.cut(host.name(), other);
              cluster.network.cut(other, host.name());
            });
  }

  private void assertThatALoadFollowsPromptly() {
    long start = scene.world.nanos();
    assertThat(load(IDS, "banana")).isEqualTo(2);
    assertThat(scene.since(start)).isLessThan(PROMPTLY);
  }

  @Test
  void aCommitMakesOneRequestOfTheWitness() {
    Scene.Client client = scene.new Client();
    Dictionary ids = client.open();
    witness.slowDown(Duration.ofMillis(100));
    int writes = witness.writes();
    long start = scene.world.nanos();

    IntStream.range(0, 20).forEach(_ -> client.call(_ -> scene.load(ids)));

    assertThat(witness.writes() - writes).isEqualTo(20);
    assertThat(scene.since(start).dividedBy(20))
        .as("with a round trip of 200 ms")
        .isLessThan(Duration.ofMillis(350));
  }

  @Test
  void aLoadIsStagedWhileTheWitnessTakesTheVersionThatItBeganOn() {
    Scene.Client client = scene.new Client();
    Dictionary ids = client.open();
    List<Command> proposals = new ArrayList<>();
    cluster.observe(
        new Observer() {
          @Override
          public void proposed(Command command) {
            proposals.add(command);
          }
        });
    witness.setHealth(Health.HANGING);
    CompletableFuture<Long> first = client.start(_ -> scene.load(ids));
    scene.world.runFor(Duration.ofMillis(500));
    CompletableFuture<Long> second = client.start(_ -> scene.load(ids));
    scene.world.runFor(Duration.ofMillis(500));

    assertThat(second).isNotDone();
    assertThat(proposals).filteredOn(Command.Commit.class::isInstance).hasSize(2);
    witness.setHealth(Health.SOUND);
    assertThat(scene.finish(first)).isCompletedWithValue(2L);
    assertThat(scene.finish(second)).isCompletedWithValue(3L);
  }

  @Test
  void aZoneIsCutOffAndAnotherVoterRestarts() {
    cutOff(leader);
    scene.world.runFor(A_WHILE);
    followers.getFirst().losePower();
    followers.getFirst().startIfDown();

    assertThatALoadFollowsPromptly();
  }

  @Test
  void aVoterThatRestartsWithItsWitnessUnmountedFencesThroughAnother() {
    followers.getLast().losePower();
    witness.unmountOn(followers.getFirst());
    followers.getFirst().losePower();
    followers.getFirst().startIfDown();
    long start = scene.world.nanos();

    assertThat(load(IDS, "banana")).isEqualTo(2);
    assertThat(scene.since(start)).isLessThan(A_WHILE.plus(PROMPTLY));
  }

  @Test
  void votersThatAreCutOffFromTheWitnessFenceThroughAnEmptiedNode() {
    leader.stopWith(Drive.Image.EMPTY);
    followers.forEach(witness::cutOff);
    followers.forEach(Host::losePower);
    cluster.hosts().forEach(Host::startIfDown);

    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  @Test
  void aVoterGetsANewVolumeWhileAnotherRestarts() {
    followers.getFirst().stopWith(Drive.Image.EMPTY);
    leader.losePower();
    cluster.hosts().forEach(Host::startIfDown);

    assertThatALoadFollowsPromptly();
    scene.awaitStatus(status -> status.problems().isEmpty());
  }

  @Test
  void aLeaderThatCannotReachTheWitnessHandsOverSoon() {
    witness.cutOff(leader);
    long start = scene.world.nanos();

    assertThat(load(IDS, "banana")).isEqualTo(2);
    assertThat(scene.since(start)).isLessThan(A_WHILE);
  }

  @Test
  void aLoneSurvivorServesAConfirmedVersionThatItsCatalogHasYetToNote() {
    Host survivor = followers.getFirst();
    cluster.observe(
        new Observer() {
          @Override
          public void proposed(Command command) {
            if (command instanceof Command.NoteWitnessed) {
              cluster.network.cut(leader.name(), survivor.name());
            }
          }
        });
    assertThat(load(IDS, "banana")).isEqualTo(2);
    leader.losePower();
    followers.getLast().losePower();
    scene.world.runFor(A_WHILE);

    long size = call(it -> it.dictionary(IDS).at(2).size());
    assertThat(size).isEqualTo(2);
  }

  /** A change that only the leader and one follower have. */
  enum Unwitnessed {
    MOVE,
    ADMISSION,
    LOAD,
    DROP,
    RENAME,
    ERASURE
  }

  private void make(Unwitnessed change) {
    Scene.Client client = scene.new Client(leader.address());
    Consumer<Permacode> work =
        switch (change) {
          case MOVE -> it -> it.drain(scene.host(3).address());
          case ADMISSION -> _ -> cluster.addHost();
          case LOAD -> it -> load(it, IDS, "cherry");
          case DROP -> it -> it.drop(IDS);
          case RENAME -> it -> it.rename(IDS, "other");
          case ERASURE -> it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {2}));
        };
    cluster.observe(
        new Observer() {
          @Override
          public void proposed(Command command) {
            if (command instanceof Command.Drain
                || command instanceof Command.Admit
                || command instanceof Command.Commit
                || command instanceof Command.Drop
                || command instanceof Command.Rename
                || command instanceof Command.Erase) {
              witness.setHealth(Health.FAILING);
            }
          }
        });
    var _ =
        client.start(
            it -> {
              work.accept(it);
              return true;
            });
    scene.world.runFor(A_WHILE);
    client.kill();
    cluster.stopObserving();
  }

  @ParameterizedTest
  @EnumSource
  void aRestoreLosesAnUnwitnessedChangeAndNothingThatWasConfirmed(Unwitnessed change) {
    assertThat(load(IDS, "banana")).isEqualTo(2);
    scene.world.runFor(Duration.ofSeconds(2));
    Drive.Image old = followers.getFirst().drive().imageAfterPowerLoss();
    followers.getLast().losePower();
    make(change);
    leader.losePower();
    followers.getFirst().stopWith(old);
    witness.setHealth(Health.SOUND);
    followers.forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);
    assertThat(witness.fences()).isPositive();
    assertThat(cluster.leader()).isPresent();

    leader.startIfDown();
    scene.world.runFor(A_WHILE);
    // Nodes that had heard of it can't tell that nobody was told.
    if (stateOf(IDS) == State.STOPPED) {
      call(it -> it.resume(IDS, 3));
    }

    assertThat(load(IDS, "apple")).isEqualTo(1);
    Strings second = call(it -> it.dictionary(IDS).latest().decode(new Codes(new long[] {2})));
    assertThat(second.text(0)).isEqualTo(change == Unwitnessed.ERASURE ? null : "banana");
    assertThat(load(IDS, "date")).isGreaterThan(2);
    scene.awaitStatus(status -> status.problems().isEmpty());
    assertThat(leader.drive().names()).anyMatch(it -> it.contains("set-aside"));
    assertThat(
            call(it -> it.dictionary(IDS).verify(it.dictionary(IDS).latest().version())).problems())
        .isEmpty();
    assertThat(call(Permacode::status).nodes()).hasSameSizeAs(cluster.hosts());
  }

  @Test
  void aTopologyAfterAFenceHasANumberThatNoLostOneHad() {
    Drive.Image old = followers.getFirst().drive().imageAfterPowerLoss();
    followers.getLast().losePower();
    make(Unwitnessed.MOVE);

    long lost = call(RecordTest::revision);
    leader.losePower();
    followers.getFirst().stopWith(old);
    witness.setHealth(Health.SOUND);
    followers.forEach(Host::startIfDown);

    assertThat(call(RecordTest::revision)).isGreaterThan(lost);
  }

  @Test
  void aLeaderThatIsFencedOffConfirmsNothingOnAForgottenAcknowledgement() {
    Drive.Image old = followers.getFirst().drive().imageAfterPowerLoss();
    followers.getLast().losePower();
    List<Runnable> late = witness.detainSwaps();
    Scene.Client writer = scene.new Client(leader.address());
    CompletableFuture<Long> cherry = writer.start(it -> load(it, IDS, "cherry"));
    assertThat(scene.world.runUntil(() -> !late.isEmpty(), Scene.LIMIT)).isTrue();
    leader.process().pause();
    witness.endDetention();
    followers.getFirst().stopWith(old);
    followers.forEach(Host::startIfDown);
    assertThat(scene.world.runUntil(() -> witness.fences() > 0, A_WHILE)).isTrue();
    followers.forEach(Host::losePower);

    late.forEach(Runnable::run);
    leader.process().resume();

    assertThat(scene.finish(cherry)).isCompletedExceptionally();
    assertThat(recordIn(records().getFirst()).entry().dictionaries())
        .allMatch(it -> it.head().version() == 1);
  }

  @Test
  void aCopyOfOneVoterWaitsForTheSilentOneSinceTheWitnessMayBeACopyToo() {
    Drive.Image old = followers.getFirst().drive().imageAfterPowerLoss().copied();
    Map<String, byte[]> oldWitness = Map.copyOf(witness.files());
    followers.getLast().losePower();
    assertThat(load(IDS, "banana")).isEqualTo(2);
    leader.losePower();
    followers.getFirst().stopWith(old);
    witness.files().putAll(oldWitness);
    followers.forEach(Host::startIfDown);

    assertThat(failure(Kind.UNAVAILABLE, it -> load(it, IDS, "cherry"))).contains("copies");
    leader.startIfDown();
    assertThat(load(IDS, "cherry")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void copiedVotersBesideAnEmptiedOneServePinnedReadsAndTakeNoLoad(int voters) {
    OperatedCluster story = new OperatedCluster(new Scene(1, voters, voters, 4, 1 << 30, true)) {};
    story.load(IDS, "apple");
    story.scene.world.runFor(Duration.ofSeconds(2));
    List<Drive.Image> copies = new ArrayList<>(List.of(Drive.Image.EMPTY));
    story.scene.copyDisks().stream().skip(1).map(Drive.Image::copied).forEach(copies::add);
    story.restore(copies);
    story.scene.world.runFor(A_WHILE);

    Strings first = story.call(it -> it.dictionary(IDS).at(1).decode(new Codes(new long[] {1})));
    assertThat(first.text(0)).isEqualTo("apple");
    story.failure(Kind.HALTED, it -> load(it, IDS, "banana"));
  }

  @Test
  void aStoreThatSwapsIntoAGapConfirmsNothingInAnEmptiedWitness() {
    witness.swapIntoGaps();
    witness.files().clear();

    failure(Kind.OUTCOME_UNKNOWN, it -> load(it, IDS, "banana"));
  }

  private void startOnAnEarlierReleasesEntry() {
    cluster.hosts().forEach(Host::losePower);
    turnIntoAnEntry(records().getFirst(), entry -> entry);
    cluster.hosts().forEach(Host::startIfDown);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theFirstStartOfAnUpgradeMayBeKilledAfterAnyWrite(int writes) {
    List<Drive.Image> old = scene.copyDisks();
    assertThat(load(IDS, "banana")).isEqualTo(2);
    startOnAnEarlierReleasesEntry();
    int before = witness.writes();
    assertThat(scene.world.runUntil(() -> witness.writes() >= before + writes, A_WHILE)).isTrue();
    List<Drive.Image> killed = scene.copyDisks();

    restore(old);
    failure(Kind.HALTED, it -> load(it, IDS, "cherry"));
    restore(killed);

    assertThat(load(IDS, "cherry")).isEqualTo(3);
    assertThat(witness.files().keySet()).noneMatch(WitnessFiles::isEntry);
  }

  @Test
  void anUpgradeIsNotRepeatedOnceItsRecordIsLost() {
    List<Drive.Image> old = scene.copyDisks();
    startOnAnEarlierReleasesEntry();
    assertThat(load(IDS, "banana")).isEqualTo(2);
    cluster.hosts().forEach(Host::losePower);
    witness.files().remove(records().getFirst());

    restore(old);

    assertThat(failure(Kind.UNAVAILABLE, it -> load(it, IDS, "cherry")))
        .contains("Loads wait for the witness");
  }
}

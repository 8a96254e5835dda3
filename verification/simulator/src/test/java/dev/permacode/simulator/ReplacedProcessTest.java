package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node's name passes to another machine, while the old process and connections to it last. */
class ReplacedProcessTest extends OperatedCluster {
  private static final Strings PEOPLE =
      Strings.of(IntStream.range(0, 200).mapToObj(row -> "id-" + row).toList());

  private final Host old = scene.host(3);
  private final Host leader;
  private final List<Host> followers;

  ReplacedProcessTest() {
    super(new Scene(1, 4, 3, 8, 1 << 30, true));
    load(IDS, "apple");
    leader = cluster.leader().orElseThrow();
    followers = cluster.hosts().subList(0, 3).stream().filter(it -> !it.equals(leader)).toList();
  }

  /** It is over before the old process would join again by itself. */
  private Host replace(boolean withACopy) {
    old.process().pause();
    followers.forEach(it -> cluster.network.keepConnection(it.name(), old.address()));
    Cluster.CLIENT_HOSTS.forEach(it -> cluster.network.keepConnection(it, old.address()));
    Host replacement =
        cluster.addHost(
            old.address(), withACopy ? old.drive().imageAfterPowerLoss() : Drive.Image.EMPTY);
    scene.world.runFor(Duration.ofSeconds(2));
    assertThat(replacement.drive().names()).contains("identity", "witness");
    assertThat(replacement.drive().packs()).hasSameSizeAs(old.drive().packs());
    return replacement;
  }

  @Test
  void noLoadRestsOnTheOldProcess() {
    assertThatNoLoadRestsOnIt(false);
  }

  @Test
  void norIfItsReplacementHasACopyOfItsFolder() {
    assertThatNoLoadRestsOnIt(true);
  }

  @Test
  void aReplacedVoterExitsSoLoadsGoOnWithoutTheLeader() {
    assertThatAReplacedVoterExits(Cluster.CLIENT_HOSTS);
  }

  @Test
  void soDoesOneThatNoClientReaches() {
    assertThatAReplacedVoterExits(List.of());
  }

  /** At the latest it finds out when it joins again, after 10 s without a pulse. */
  private void assertThatAReplacedVoterExits(List<String> itsClients) {
    Host voter = followers.getFirst();
    voter.process().pause();
    cluster.network.keepConnection(followers.getLast().name(), voter.address());
    itsClients.forEach(it -> cluster.network.keepConnection(it, voter.address()));
    cluster.addHost(voter.address(), Drive.Image.EMPTY);
    scene.world.runFor(Duration.ofSeconds(4));
    leader.losePower();
    voter.process().resume();
    long resumedAt = scene.world.nanos();

    assertThat(load(IDS, "banana")).isEqualTo(2);
    assertThat(scene.world.runUntil(voter::isRetired, Duration.ofSeconds(8))).isTrue();
    assertThat(Duration.ofNanos(scene.world.nanos() - resumedAt)).isLessThan(Duration.ofSeconds(9));
  }

  @Test
  void aLeaderThatStillCountsTheOldVoterCallsNothingTheLatest() {
    Scene.Client reader = scene.new Client(leader.address());
    Dictionary ids = reader.open();
    assertThat(reader.<Long>call(_ -> ids.latest().version())).isEqualTo(1);

    long term = leader.leadingTerm();
    formASecondMajority();
    assertThat(load(IDS, "banana")).isEqualTo(2);

    leaveOnlyTheOldLeaderTo(reader);
    assertThat(leader.leadingTerm()).as("the old leader still has its majority").isEqualTo(term);

    assertThat(scene.finish(reader.start(_ -> ids.latest().version()))).isCompletedExceptionally();
  }

  @Test
  void norDoesItOpenADictionaryByAnOldName() {
    Scene.Client reader = scene.new Client(leader.address());
    formASecondMajority();
    run(it -> it.rename(IDS, "other"));
    leaveOnlyTheOldLeaderTo(reader);

    CompletableFuture<Dictionary> opened = scene.finish(reader.start(it -> it.dictionary(IDS)));

    assertThat(opened).isCompletedExceptionally();
  }

  @Test
  void norWithoutTheWitness() {
    Scene.Client reader = scene.new Client(leader.address());
    Dictionary ids = reader.open();
    cluster.witness.cutOff(leader);
    formASecondMajority();
    assertThat(load(IDS, "banana")).isEqualTo(2);
    leaveOnlyTheOldLeaderTo(reader);

    assertThat(scene.finish(reader.start(_ -> ids.latest().version()))).isCompletedExceptionally();
    assertThat(scene.finish(reader.start(Permacode::list))).isCompletedExceptionally();
  }

  @Test
  void oneReadOfTheWitnessThatHangsHoldsUpNoReader() {
    Scene.Client reader = scene.new Client(leader.address());
    Dictionary ids = reader.open();
    followers.getFirst().losePower();
    scene.world.runFor(Duration.ofSeconds(2));
    cluster.witness.slowDownOn(leader, Duration.ofSeconds(30));
    CompletableFuture<Long> version = reader.start(_ -> ids.latest().version());
    scene.world.runFor(Duration.ofMillis(100));
    cluster.witness.slowDownOn(leader, Duration.ZERO);
    scene.world.runFor(Duration.ofSeconds(1));

    assertThat(version).isCompletedWithValue(1L);
  }

  @Test
  void norDoesItDecodeAnErasedValue() {
    Scene.Client reader = scene.new Client(leader.address());
    Codes apple = new Codes(new long[] {1});
    Snapshot first = reader.call(it -> it.dictionary(IDS).at(1));
    assertThat(reader.<String>call(_ -> first.decode(apple).text(0))).isEqualTo("apple");
    cluster.witness.cutOff(leader);
    formASecondMajority();
    run(it -> it.dictionary(IDS).latest().erase(apple).awaitHidden());
    leaveOnlyTheOldLeaderTo(reader);

    assertThat(scene.finish(reader.start(_ -> first.decode(apple)))).isCompletedExceptionally();
  }

  @Test
  void aReplacedMachineThatStartsForAMomentSilencesNobodyForLong() {
    Host voter = followers.getFirst();
    cluster.network.keepConnection(leader.name(), voter.address());
    Host returned = cluster.addHost(voter.address(), voter.drive().imageAfterPowerLoss());
    scene.world.runFor(Duration.ofSeconds(2));
    returned.retire();
    scene.world.runFor(Duration.ofSeconds(10));
    followers.getLast().losePower();

    assertThat(load(IDS, "banana")).isEqualTo(2);
  }

  private void leaveOnlyTheOldLeaderTo(Scene.Client reader) {
    String client = reader.process.host();
    cluster.hosts().forEach(it -> cluster.network.cut(client, it.name()));
    cluster.network.mend(client, leader.name());
  }

  /** The leader keeps one voter, whose replacement sees only the third. So do the clients. */
  private void formASecondMajority() {
    Host voter = followers.getFirst();
    cluster.network.keepConnection(leader.name(), voter.address());
    List<String> farSide = List.of(followers.getLast().name(), old.name());
    farSide.forEach(it -> cluster.network.swallow(voter.process(), it));
    cluster.network.swallow(voter.process(), voter.name());
    cutOffLeaderFrom(farSide);
    cutOffLeaderFrom(Cluster.CLIENT_HOSTS);
    Host replacement = cluster.addHost(voter.address(), voter.drive().imageAfterPowerLoss());
    cluster.network.swallow(replacement.process(), leader.name());
  }

  private void cutOffLeaderFrom(List<String> others) {
    for (String other : others) {
      cluster.network.cut(leader.name(), other);
      cluster.network.cut(other, leader.name());
    }
  }

  private void assertThatNoLoadRestsOnIt(boolean withACopy) {
    var _ = replace(withACopy);
    // So that nothing but its own topology tells it.
    cluster.network.setDetainer((request, _, _) -> is(request, CatalogRequest.Join.class));
    leader.losePower();
    old.process().resume();
    scene.world.runFor(Duration.ofSeconds(2));

    CompletableFuture<Long> size =
        scene.new Client().start(it -> it.dictionary(IDS).load(PEOPLE).result().size());
    scene.world.runFor(Duration.ofSeconds(5));
    assertThat(size).isNotDone();

    cluster.network.setDetainer((_, _, _) -> false);
    assertThat(scene.finish(size)).isCompletedWithValue(201L);
    assertThat(old.isRetired()).as("it has exited").isTrue();
    followers.getFirst().stopWith(Drive.Image.EMPTY);
    cluster.hosts().forEach(Host::startIfDown);
    assertThat(call(it -> it.dictionary(IDS).at(2).find(PEOPLE)).array()).doesNotContain(0, -1);
  }

  @Test
  void itExitsEvenIfTheLeaderReachesOnlyIt() {
    Host replacement = replace(true);
    leader.losePower();
    old.process().resume();
    scene.world.runFor(A_WHILE);

    assertThat(old.isRetired()).isTrue();
    assertThat(replacement.isRetired()).isFalse();
  }
}

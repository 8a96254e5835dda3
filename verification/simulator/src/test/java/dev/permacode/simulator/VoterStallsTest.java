package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Codes;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Open bugs that keep voters from electing or following a leader. */
class VoterStallsTest extends OperatedCluster {
  private final Host leader;
  private final List<Host> followers;

  VoterStallsTest() {
    super(new Scene(1, 4, 3, 2, 1 << 30, true));
    load(IDS, "apple");
    scene.world.runFor(A_WHILE);
    leader = cluster.leader().orElseThrow();
    followers = cluster.hosts().subList(0, 3).stream().filter(it -> !it.equals(leader)).toList();
  }

  private CompletableFuture<Long> loadAnother() {
    return scene.finish(scene.new Client().start(it -> load(it, IDS, "banana")));
  }

  private int fencesWithTheThirdVoterDown(boolean oldMachineRuns) {
    Host old = followers.getFirst();
    old.losePower();
    Host replacement = cluster.addHost(old.address(), old.drive().imageAfterPowerLoss());
    scene.world.runFor(A_WHILE);
    followers.getLast().losePower();
    cluster.network.keepConnection(leader.name(), replacement.address());
    int before = cluster.witness.fences();
    if (oldMachineRuns) {
      old.startIfDown();
    }
    scene.world.runFor(Duration.ofSeconds(30));
    return cluster.witness.fences() - before;
  }

  @Test
  void aReplacementFencesNoMoreOnceItHasJoined() {
    assertThat(fencesWithTheThirdVoterDown(false)).isZero();
  }

  @Test
  void itsOldMachineGivesWay() throws Exception {
    int fences = fencesWithTheThirdVoterDown(true);

    KnownIssue.expectFailure(
        "replaced-voter-makes-a-second-majority", () -> assertThat(fences).isLessThan(10));
  }

  @Test
  void oneOfAVotersTwoProcessesExitsAfterACut() throws Exception {
    Host old = followers.getFirst();
    List<String> others =
        Stream.concat(
                Stream.of(leader, followers.getLast(), scene.host(3)).map(Host::name),
                Cluster.CLIENT_HOSTS.stream())
            .toList();
    others.forEach(it -> cluster.network.keepConnection(it, old.address()));
    Host replacement = cluster.addHost(old.address(), old.drive().imageAfterPowerLoss());
    others.forEach(it -> cluster.network.swallow(replacement.process(), it));
    cluster.witness.cutOff(replacement);
    scene.world.runFor(A_WHILE);
    assertThat(loadAnother()).isCompleted();

    cluster.network.endRoutes();
    cluster.witness.endCutOffs();
    scene.world.runFor(Scene.LIMIT.multipliedBy(2));

    KnownIssue.expectFailure(
        "replaced-voter-makes-a-second-majority",
        () -> assertThat(old.isRetired() || replacement.isRetired()).isTrue());
  }

  private boolean isLedOnceOneVoterIsLostAndOneRestarts(List<Host> cutOffFromTheWitness) {
    followers.getLast().retire();
    cutOffFromTheWitness.forEach(cluster.witness::cutOff);
    followers.getFirst().losePower();
    scene.world.runFor(A_WHILE);
    followers.getFirst().startIfDown();
    scene.world.runFor(Scene.LIMIT);
    return cluster.leader().isPresent();
  }

  @Test
  void aVoterFencesThroughAnotherVoter() {
    assertThat(isLedOnceOneVoterIsLostAndOneRestarts(List.of(followers.getFirst()))).isTrue();
  }

  @Test
  void andThroughANodeWithNoVote() throws Exception {
    boolean isLed = isLedOnceOneVoterIsLostAndOneRestarts(List.of(followers.getFirst(), leader));

    KnownIssue.expectFailure("voters-wait-with-a-sound-majority", () -> assertThat(isLed).isTrue());
  }

  private CompletableFuture<Long> loadOnceTheLeadersDiskFillsAnd(List<Host> restarting) {
    AtomicBoolean hasAnEntryOfItsOwn = new AtomicBoolean();
    leader
        .drive()
        .beforeOperation(
            (operation, name) -> {
              if (operation.equals("write")
                  && name.startsWith(Host.CATALOG)
                  && !hasAnEntryOfItsOwn.getAndSet(true)) {
                followers.forEach(it -> cluster.network.cut(leader.name(), it.name()));
                restarting.forEach(Host::losePower);
              }
            });
    var _ = scene.new Client(leader.address()).start(it -> it.create("unconfirmed"));
    assertThat(scene.world.runUntil(hasAnEntryOfItsOwn::get, A_WHILE)).isTrue();
    scene.world.runFor(Duration.ofMillis(100));
    leader.drive().leaveRoomFor(0);
    scene.world.runFor(A_WHILE);
    cluster.network.mendAll();
    restarting.forEach(Host::startIfDown);
    scene.world.runFor(Scene.LIMIT);
    return loadAnother();
  }

  @Test
  void twoVotersGoOnWithoutAFullLeader() {
    assertThat(loadOnceTheLeadersDiskFillsAnd(List.of())).isCompleted();
  }

  @Test
  void alsoIfOneOfThemRestarts() throws Exception {
    CompletableFuture<Long> load = loadOnceTheLeadersDiskFillsAnd(followers.subList(0, 1));

    KnownIssue.expectFailure(
        "voters-wait-with-a-sound-majority", () -> assertThat(load).isCompleted());
  }

  @Test
  void anEraseThatFindsNothingWaitsForNoNodeThatHasPurged() throws Exception {
    erase("apple");
    scene.world.runFor(A_WHILE);
    followers.getFirst().losePower();
    scene.world.runFor(A_WHILE);

    List<Address> saidToKeepBytes =
        call(it -> it.dictionary(IDS).latest().erase(new Codes(new long[0])).awaitGone());

    KnownIssue.expectFailure(
        "erase-that-finds-nothing-waits-for-down-nodes",
        () -> assertThat(saidToKeepBytes).isEmpty());
  }
}

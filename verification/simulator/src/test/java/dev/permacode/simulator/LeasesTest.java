package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.SimWitness;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that misses a change stops going by what it knew before the change's command returns. */
class LeasesTest extends StaleNode {
  LeasesTest() {
    super(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"erase", "drop"})
  void noValueDecodesOnceTheCommandHasReturned(String command) {
    isolateWithALease();
    change(command);

    assertThat(decodeAtTheStaleNode()).isCompletedExceptionally();
  }

  /** Its steady clock stands meanwhile, as on Linux. */
  @Test
  void norAtANodeWhoseMachineWasSuspended() {
    isolateWithALease();
    long start = scene.world.nanos();
    stale.process().pause();
    change("erase");
    stale.process().stepClock(Duration.ofNanos(start - scene.world.nanos()));
    stale.process().resume();

    assertThat(decodeAtTheStaleNode()).isCompletedExceptionally();
  }

  private void change(String command) {
    if (command.equals("erase")) {
      call(it -> it.dictionary(IDS).latest().erase(FIRST).awaitHidden());
    } else {
      call(it -> it.drop(IDS));
    }
  }

  /** It reads the witness, and a client reaches it, while a copy of its folder answers for it. */
  @Test
  void norAtAProcessWhosePlaceAnotherHasTaken() {
    cutOff(stale.name(), others);
    leaveClientsOnly(others);
    cluster.addHost(
        new Address("new", stale.address().port()), stale.drive().imageAfterPowerLoss());
    scene.awaitStatus(status -> status.nodes().stream().allMatch(NodeStatus::up));
    scene.world.runFor(Lease.LONGEST);
    assertThat(decodeAtTheStaleNode().join().text(0)).isEqualTo("ann");
    leaveClientsOnly(cluster.hosts().stream().filter(it -> !it.equals(stale)).toList());

    change("erase");

    assertThatAnnIsGoneAtTheStaleNode();
  }

  @Test
  void norUnderAnEarlierLeadersLease() {
    scene.world.runFor(Lease.LONGEST);
    assertThat(decodeAtTheStaleNode()).isCompleted();
    Host leader = cluster.leader().orElseThrow();
    cutOff(stale.name(), List.of(leader));
    leader.handOverLead();
    // A new leader waits for a node that it has not heard, which would outlast the lease.
    scene.world.runFor(Duration.ofMillis(1_500));
    assertThat(cluster.leader().orElseThrow()).isNotIn(leader, stale);
    cutOff(stale.name(), others);
    cluster.witness.unmountOn(stale);
    leaveClientsOnly(others);

    change("drop");

    assertThatAnnIsGoneAtTheStaleNode();
  }

  @Test
  void norWhenADropIsRepeatedToTheNextLeader() {
    scene.world.runFor(Lease.LONGEST);
    Host leader = cluster.leader().orElseThrow();
    isolateWithALease();
    Scene.Client operator = scene.new Client();
    CompletableFuture<?> drop = operator.start(it -> it.drop(IDS));
    scene.world.runFor(Duration.ofMillis(700));
    assertThat(call(Permacode::list)).isEmpty();
    leader.handOverLead();
    assertThat(
            scene.world.runUntil(
                () -> cluster.leader().filter(it -> !it.equals(leader)).isPresent(), A_WHILE))
        .isTrue();
    letTheStaleNodeAnswerOnePulse();

    assertThat(scene.finish(drop)).isCompleted();

    assertThat(decodeAtTheStaleNode()).isCompletedExceptionally();
  }

  /** A new leader waits for a node that it has not heard, which would outlast the lease. */
  private void letTheStaleNodeAnswerOnePulse() {
    Host leader = cluster.leader().orElseThrow();
    cluster.network.mend(leader.name(), stale.name());
    cluster.network.mend(stale.name(), leader.name());
    cluster.observe(
        new Observer() {
          @Override
          public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
            if (request instanceof NodeRequest.Pulse && from.equals(stale.process())) {
              cluster.network.swallow(leader.name(), stale.name());
              cluster.network.swallow(stale.name(), leader.name());
            }
          }
        });
  }

  private void assertThatAnnIsGoneAtTheStaleNode() {
    CompletableFuture<Strings> read = decodeAtTheStaleNode();
    assertThat(read.isCompletedExceptionally() || read.join().nullCount() == 1).isTrue();
  }

  @Test
  void aNodeThatIsDownAndHasNoLeaseIsNotWaitedFor() {
    stale.losePower();
    scene.world.runFor(Lease.LONGEST);
    long start = scene.world.nanos();
    run(it -> it.rename(IDS, "old"));

    assertThat(scene.since(start)).isLessThan(Lease.LONGEST.dividedBy(2));
  }

  @Test
  void norIsAnOldNameResolved() {
    isolateWithALease();
    run(it -> it.rename(IDS, "old"));
    leaveClientsOnly(List.of(stale));

    assertThat(scene.finish(reader.start(it -> it.dictionary(IDS)))).isCompletedExceptionally();
  }

  @Test
  void aNodeThatIsReachedEndsItsLeaseSoNothingIsWaitedOut() {
    assertThat(decodeAtTheStaleNode()).isCompleted();
    leaveClientsOnly(others);
    // Only its log falls behind.
    cluster.network.swallow(stale.name(), cluster.leader().orElseThrow().name());
    long start = scene.world.nanos();
    run(it -> it.rename(IDS, "old"));

    assertThat(scene.since(start)).isLessThan(Lease.LONGEST.dividedBy(2));
  }

  /** On waking, the answer races its own timeout, so one seed may not show a fault. */
  @Test
  void anAnswerThatWaitedOutAPauseRenewsNothing() {
    for (int seed = 1; seed <= 12; seed++) {
      assertThat(new StaleNode(seed).decodeAfterALateRenewal()).isCompletedExceptionally();
    }
  }

  @Test
  void aLeaderThatIsCutOffRenewsNoLease() {
    Host leader = cluster.leader().orElseThrow();
    List<Host> rest = cluster.hosts().stream().filter(it -> !it.equals(leader)).toList();
    leader.process().pause();
    cutOff(leader.name(), rest);
    cluster.witness.unmountOn(leader);
    leaveClientsOnly(rest);
    call(it -> it.dictionary(IDS).latest().erase(FIRST).awaitHidden());

    leaveClientsOnly(List.of(leader));
    CompletableFuture<Strings> read = reader.start(_ -> pinned.decode(FIRST));
    scene.world.runFor(Duration.ofSeconds(1));
    leader.process().resume();

    assertThat(scene.finish(read)).isCompletedExceptionally();
  }

  @Test
  void aNodeThatDoesNotVoteGoesByNoEntryOfAnAbandonedHistory() {
    OperatedCluster story = new OperatedCluster(new Scene(1, 4, 3, 16, 1 << 30, true)) {};
    Strings people = Strings.of(IntStream.range(0, 200).mapToObj(row -> "id-" + row).toList());
    Codes codes = story.call(it -> it.dictionary(IDS).load(people)).codes();
    story.scene.world.runFor(A_WHILE);
    List<Drive.Image> old = story.scene.copyDisks();
    story.call(it -> it.drop(IDS));
    story.cluster.hosts().forEach(Host::retire);
    Scene.Client moved = story.startAt("m", old);
    moved.call(it -> it.resume(IDS, 200));
    story.cluster.hosts().subList(1, 3).forEach(Host::losePower);
    story.scene.world.runFor(A_WHILE);

    assertThat(moved.call(it -> it.dictionary(IDS).at(1).decode(codes)).nullCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eitherTheLeaderOrTheWitnessKeepsReadsGoing(boolean witnessIsDown) {
    if (witnessIsDown) {
      cluster.witness.setHealth(SimWitness.Health.HANGING);
    } else {
      others.forEach(Host::losePower);
    }
    for (int second = 0; second < 20; second++) {
      scene.world.runFor(Duration.ofSeconds(1));
      assertThat(reader.call(_ -> pinned.decode(FIRST)).text(0)).isEqualTo("ann");
    }
  }
}

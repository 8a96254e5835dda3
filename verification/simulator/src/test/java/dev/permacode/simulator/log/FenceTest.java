package dev.permacode.simulator.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.consensus.Consensus;
import dev.permacode.consensus.Position;
import dev.permacode.consensus.RaftConsensus;
import dev.permacode.consensus.Register;
import dev.permacode.core.env.Address;
import dev.permacode.records.Fence;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fence in the witness stands in for the voters that a restarted one can't hear. */
class FenceTest {
  @Test
  void aNewVoterFollowsALeaderThatHasRestartedSinceTheLastFence() {
    Stories.tell(
        3,
        1,
        cluster -> {
          List<LogNode> voters = cluster.voters();
          voters.forEach(LogNode::losePower);
          voters.subList(0, 2).forEach(LogNode::start);
          cluster.commit(1);
          voters.forEach(LogNode::losePower);
          voters.forEach(LogNode::start);
          cluster.settle(3);

          cluster.replace(voters.getLast(), cluster.nodes.getLast());
          cluster.settle(3);
        });
  }

  private static final Duration SOON = Duration.ofSeconds(10);

  @Test
  void anyMajorityThatHasAllThatWasConfirmedGoesOn() {
    assertThat(Storms.play(100, FenceStorm::play)).containsKey("a majority goes on");
  }

  @Test
  void withOneDownTheOthersRestartInTurnAndTogether() {
    Stories.tell(
        3,
        0,
        cluster -> {
          List<LogNode> rest = Stories.followers(cluster);
          cluster.leader().losePower();
          for (List<LogNode> some : List.of(rest.subList(0, 1), rest.subList(1, 2), rest)) {
            some.forEach(LogNode::losePower);
            some.forEach(LogNode::start);
            assertThat(cluster.tryToCommit(SOON)).isTrue();
          }
        });
  }

  @Test
  void aRestoredVoterAndOneThatIsBehindWaitForTheThird() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode leader = cluster.leader();
          List<LogNode> rest = Stories.followers(cluster);
          Drive.Image old = rest.getFirst().drive.imageAfterPowerLoss();
          rest.getLast().losePower();
          cluster.commit(3);
          leader.losePower();
          rest.getFirst().stopWith(old);
          rest.forEach(LogNode::start);
          assertThat(cluster.tryToCommit(SOON)).isFalse();
          assertThat(cluster.witness.fences()).isZero();
          leader.start();
          cluster.settle(3);
        });
  }

  @Test
  void aWriteThatRestsOnAForgottenAcknowledgementNeverLands() {
    Stories.tell(
        3,
        0,
        cluster -> {
          cluster.world.runFor(SOON);
          LogNode leader = cluster.leader();
          List<LogNode> rest = Stories.followers(cluster);
          Drive.Image old = rest.getFirst().drive.imageAfterPowerLoss();
          List<Runnable> late = cluster.witness.detainWrites();
          cluster.cutOff(rest.getLast());
          var _ = cluster.offerToAll();
          cluster.await("a write", () -> !late.isEmpty());
          leader.losePower();
          cluster.harmed.add(rest.getFirst());
          rest.getFirst().stopWith(old);
          rest.getFirst().start();
          cluster.network.mendAll();
          cluster.leader();
          Position fenced = cluster.witness.position();
          late.getFirst().run();
          assertThat(cluster.witness.position()).isEqualTo(fenced);
          cluster.witness.mend();
          assertThat(cluster.tryToCommit(SOON)).isTrue();
          leader.start();
          cluster.settle(3);
        });
  }

  /**
   * The leader has committed a command with a follower that then forgets it. Its write is yet to be
   * made.
   */
  private static LogNode loseAnUnwitnessedCommit(LogCluster cluster, int commands) {
    cluster.withhold(0);
    cluster.world.runFor(SOON);
    LogNode leader = cluster.leader();
    List<LogNode> rest = Stories.followers(cluster);
    Drive.Image old = rest.getFirst().drive.imageAfterPowerLoss();
    cluster.cutOff(rest.getLast());
    for (int each = 0; each < commands; each++) {
      byte[] command = ("<lost " + each + ">").getBytes(UTF_8);
      assertThat(cluster.succeeds(leader, log -> log.submit(command))).isTrue();
    }
    cluster.world.runFor(Duration.ofMillis(200));
    leader.process().pause();
    cluster.network.mendAll();
    cluster.cutOff(leader);
    cluster.harmed.add(rest.getFirst());
    rest.getFirst().stopWith(old);
    rest.getFirst().start();
    return leader;
  }

  @Test
  void aLeaderThatFindsAFenceConfirmsNothing() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode leader = loseAnUnwitnessedCommit(cluster, 1);
          RaftConsensus log = leader.log().orElseThrow();
          long term = log.leadingTerm();
          cluster.await("a fence", () -> cluster.witness.fences() > 0);
          Position position = cluster.witness.position();
          cluster.nodes.stream().filter(it -> !it.equals(leader)).forEach(LogNode::losePower);

          // What it does next, if it runs before any of its timers.
          log.heed(new Register.Mark(cluster.witness.term(), position, Fence.NONE));

          assertThat(log.leadingTerm()).isNotEqualTo(term);
        });
  }

  /** With 100 commands the tail is in its snapshot. */
  @Test
  void aVoterGivesUpTheTailThatAFenceHasLeftBehind() {
    for (int commands : List.of(1, 100)) {
      Stories.tell(
          3,
          0,
          cluster -> {
            List<LogNode> rest = Stories.followers(cluster);
            LogNode leader = loseAnUnwitnessedCommit(cluster, commands);
            cluster.commit(1);
            rest.getFirst().losePower();
            cluster.network.mendAll();
            leader.process().resume();

            assertThat(cluster.tryToCommit(SOON.multipliedBy(2))).isTrue();
            rest.getFirst().start();
            cluster.settle(3);
            assertThat(leader.commands()).doesNotContain("<lost 0>");
            assertThat(leader.drive.names()).anyMatch(it -> it.startsWith("set-aside-"));
          });
    }
  }

  @Test
  void aVoterThatCannotReachTheWitnessFencesThroughAnother() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode restarted = Stories.followers(cluster).getFirst();
          cluster.leader().losePower();
          cluster.witness.cutOff(restarted);
          restarted.losePower();
          restarted.start();

          cluster.await("its gate", () -> restarted.is(Consensus::rejoined));
        });
  }

  @Test
  void aChangeOfVotersWaitsForTheWitness() {
    Stories.tell(
        3,
        1,
        cluster -> {
          LogNode leader = cluster.leader();
          List<Address> seen = leader.log().orElseThrow().voters();
          List<Address> wanted = new ArrayList<>(seen);
          wanted.set(
              wanted.indexOf(Stories.followers(cluster).getFirst().address()),
              cluster.nodes.getLast().address());
          cluster.withhold(0);
          cluster.witness.failCalls(100);

          assertThat(cluster.succeeds(leader, log -> log.changeVoters(seen, wanted))).isFalse();
          assertThat(cluster.voters()).hasSize(4);

          cluster.witness.mend();
          cluster.settle(3);
          assertThat(cluster.voters()).contains(cluster.nodes.getLast());
        });
  }

  @Test
  void withNoWitnessTheLogGoesOnAsBefore() {
    Stories.tell(
        3,
        0,
        cluster -> {
          cluster.witness.failCalls(100);
          cluster.nodes.forEach(LogNode::losePower);
          cluster.nodes.forEach(LogNode::start);
          cluster.await(
              "every voter",
              () -> cluster.nodes.stream().allMatch(it -> it.is(Consensus::rejoined)));
          cluster.leader().losePower();
          assertThat(cluster.succeeds(cluster.leader(), log -> log.submit(new byte[] {'x'})))
              .isTrue();
          assertThat(cluster.tryToCommit(SOON)).isFalse();
          cluster.witness.mend();
          assertThat(cluster.tryToCommit(SOON)).isTrue();
        });
  }

  @Test
  void aMoveAsTheLeaderDiesNeedsAResumeThatLosesNothing() {
    Stories.tell(
        3,
        0,
        cluster -> {
          List<LogNode> rest = Stories.followers(cluster);
          LogNode leader = cluster.leader();
          leader.losePower();
          rest.getFirst().moveTo(new Address("elsewhere", 7000), leader.seeds());
          rest.getFirst().start();
          assertThat(cluster.tryToCommit(SOON)).isFalse();
          cluster.harmed.addAll(cluster.nodes);
          rest.forEach(it -> it.log().orElseThrow().doWithout(leader.address()));
          cluster.await(
              "the word",
              () -> cluster.succeeds(rest.getLast(), it -> it.acceptLoss(new byte[] {'!'})));
          cluster.commit(1);
        });
  }
}

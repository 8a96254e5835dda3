package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.consensus.Consensus;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two faults at once, and which of them stop three voters. */
class ThreeVotersTest {
  private static final Duration LONG_ENOUGH = Duration.ofSeconds(30);

  /** Returns the one whose disk is gone. */
  private static LogNode loseADiskAndRestartAnother(LogCluster cluster) {
    List<LogNode> followers = Stories.followers(cluster);
    followers.getFirst().wipe();
    followers.getLast().losePower();
    followers.getLast().start();
    return followers.getFirst();
  }

  @Test
  void aLostDiskAndARestartNeedNoOperator() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode lost = loseADiskAndRestartAnother(cluster);
          lost.start();
          assertThat(cluster.tryToCommit(LONG_ENOUGH)).isTrue();
          cluster.settle(3);
        });
  }

  @Test
  void norDoTheyOfFive() {
    Stories.tell(
        5,
        0,
        cluster -> {
          loseADiskAndRestartAnother(cluster).start();
          assertThat(cluster.tryToCommit(LONG_ENOUGH)).isTrue();
        });
  }

  @Test
  void aMoveAndTheLeadersDeathStopCommits() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode leader = cluster.leader();
          UnfinishedMovesTest.moveHalfway(cluster);
          leader.losePower();
          assertThat(cluster.tryToCommit(LONG_ENOUGH)).isFalse();
        });
  }

  @Test
  void aSurvivorThatHasRestartedServesReads() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode survivor = cluster.leader();
          // A commit needs only two disks, and the leader's may be the third.
          cluster.world.runFor(Duration.ofMillis(200));
          cluster.nodes.forEach(LogNode::losePower);
          survivor.start();
          cluster.world.runFor(LONG_ENOUGH);
          assertThat(survivor.is(Consensus::holdsCommitted)).isTrue();
        });
  }

  /** Returns a voter that is down. */
  private static LogNode hangTheLeadersDisk(LogCluster cluster) {
    LogNode leader = cluster.leader();
    SimProcess process = leader.process();
    LogNode down = Stories.followers(cluster).getFirst();
    down.losePower();
    leader.drive.beforeOperation((_, _) -> process.join(new CompletableFuture<>()));
    return down;
  }

  @Test
  void commitsStopIfTheLeadersDiskHangsWhileAnotherIsDown() {
    Stories.tell(
        3,
        0,
        cluster -> {
          hangTheLeadersDisk(cluster);
          assertThat(cluster.tryToCommit(LONG_ENOUGH)).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void theyGoOnOnceMostDisksWork(int voters) {
    Stories.tell(
        voters,
        0,
        cluster -> {
          LogNode down = hangTheLeadersDisk(cluster);
          cluster.tryToCommit(LONG_ENOUGH);
          if (voters == 3) {
            down.start();
          }
          assertThat(cluster.tryToCommit(LONG_ENOUGH)).isTrue();
        });
  }
}

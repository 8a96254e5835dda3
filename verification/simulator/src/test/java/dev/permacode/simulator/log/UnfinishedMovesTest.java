package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A voter starts at a new address, and another fault comes before it is taken back in. */
class UnfinishedMovesTest {
  private static final Address ELSEWHERE = new Address("elsewhere", 7000);
  private static final Duration LONG_ENOUGH = Duration.ofSeconds(20);

  /** Returns at the moment when the voter has given up its log, and no roster names its new one. */
  static void moveHalfway(LogCluster cluster) {
    cluster.withhold(0);
    LogNode voter = Stories.followers(cluster).getFirst();
    voter.moveTo(ELSEWHERE, voter.seeds());
    voter.start();
    cluster.await("its start", () -> voter.log().isPresent());
    cluster.world.runUntil(
        () -> voter.drive.names().stream().anyMatch(name -> name.startsWith("set-aside-")),
        LONG_ENOUGH);
    Stories.detain(cluster, "Append");
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.network.setDetainer((_, _, _) -> false);
  }

  @Test
  void fiveVotersNeedNoOperatorAfterAPowerCut() {
    Stories.tell(
        5,
        0,
        cluster -> {
          moveHalfway(cluster);
          cluster.nodes.forEach(LogNode::losePower);
          cluster.nodes.forEach(LogNode::start);
          cluster.commit(1);
        });
  }

  /** The moved folder may be an image, whose original runs on with the leader behind a cut. */
  @Test
  void threeWaitForAnOperatorWhenTheLeaderDies() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode leader = cluster.leader();
          moveHalfway(cluster);
          leader.losePower();
          assertThat(cluster.tryToCommit(LONG_ENOUGH)).isFalse();
          assertThat(cluster.nodes).anyMatch(it -> it.waitingFor().contains("--without"));
        });
  }

  @Test
  void threeGoOnWhenTheOneWithTheLongestLogMovesInAFullStop() {
    Stories.tell(
        3,
        0,
        cluster -> {
          cluster.withhold(0);
          LogNode leader = cluster.leader();
          cluster.cutOff(leader);
          var _ = leader.log().orElseThrow().submit(new byte[] {'?'});
          cluster.world.runFor(Duration.ofMillis(200));
          cluster.nodes.forEach(LogNode::losePower);
          cluster.network.mendAll();
          leader.moveTo(ELSEWHERE, leader.seeds());
          cluster.nodes.forEach(LogNode::start);
          assertThat(cluster.tryToCommit(LONG_ENOUGH)).isTrue();
          cluster.settle(3);
        });
  }

  /**
   * To the two at home it looks like the last test, so they can't just drop what they lack. They
   * fetch its entries, but not a snapshot, so with one in between an operator must resume.
   */
  @ParameterizedTest
  @CsvSource({"1000, false", "32, true"})
  void whatOnlyTheMovedLogStillHoldsIsKept(int snapshotEvery, boolean hasOperator) {
    Stories.tell(
        3,
        0,
        snapshotEvery,
        cluster -> {
          cluster.setOperator(hasOperator);
          LogNode leader = cluster.leader();
          List<LogNode> rest = Stories.followers(cluster);
          Drive.Image old = rest.getFirst().drive.imageAfterPowerLoss();
          rest.getLast().losePower();
          cluster.commit(3);
          cluster.nodes.forEach(LogNode::losePower);
          rest.getFirst().stopWith(old);
          cluster.harmed.add(rest.getFirst());
          leader.moveTo(ELSEWHERE, leader.seeds());
          cluster.nodes.forEach(LogNode::start);
          cluster.settle(3);
        });
  }
}

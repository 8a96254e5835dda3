package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.consensus.Consensus;
import dev.permacode.simulator.world.World;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Who may lead, and what becomes of a leader that can't. */
class LeadershipTest {
  private static byte[] bytes(String command) {
    return command.getBytes(StandardCharsets.UTF_8);
  }

  @Test
  void seedsThatDisagreeFoundNoCatalog() {
    LogCluster cluster = new LogCluster(new World(1, null), 3, 0, 32);
    LogNode odd = cluster.nodes.getLast();
    odd.moveTo(odd.address(), LogCluster.addresses("n", 3).reversed());
    odd.start();
    Stories.awaitAdvice(cluster, cluster.nodes.getFirst(), "was started with other seeds");
    assertThat(cluster.tryToCommit(Stories.A_WHILE)).isFalse();
  }

  @Test
  void aFollowerTakesNoCommandAndPassesNoBarrier() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode follower = Stories.followers(cluster).getFirst();
          assertThat(cluster.succeeds(follower, log -> log.submit(bytes("<no>")))).isFalse();
          assertThat(cluster.succeeds(follower, Consensus::barrier)).isFalse();
          cluster.settle(3);
          assertThat(cluster.history()).doesNotContain("<no>");
        });
  }

  @Test
  void theLeadGoesToAVoterThatIsUp() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode leader = cluster.leader();
          List<LogNode> followers = Stories.followers(cluster);
          followers.getFirst().losePower();
          cluster.commit(1);
          cluster.await(
              "the handover",
              () -> {
                cluster.succeeds(leader, Consensus::handOverLead);
                return cluster.leader().equals(followers.getLast());
              });
          cluster.commit(1);
        });
  }

  @Test
  void aLeaderThatIsCutOffConfirmsNothingAndItsLongTailIsOverruled() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode old = cluster.leader();
          cluster.world.runFor(Stories.A_WHILE);
          cluster.cutOff(old);
          var tail =
              cluster
                  .call(
                      old,
                      log ->
                          IntStream.range(0, 300)
                              .mapToObj(n -> log.submit(bytes("<lost " + n + ">")))
                              .toList())
                  .orElseThrow();
          assertThat(cluster.succeeds(old, Consensus::barrier)).isFalse();
          cluster.commit(5);
          cluster.network.mendAll();
          Stories.endWithLateLetters(cluster, 3);
          assertThat(tail).allMatch(CompletableFuture::isCompletedExceptionally);
          assertThat(cluster.history()).noneMatch(command -> command.startsWith("<lost"));
        });
  }

  @Test
  void aDamagedStateIsRebuiltWhileAnotherVoterIsDown() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode leader = cluster.leader();
          Stories.followers(cluster).getFirst().losePower();
          leader.damageState();
          cluster.commit(40);
          cluster.await("the rebuild", () -> !leader.hasDamagedState());
          cluster.nodes.forEach(LogNode::start);
          cluster.settle(3);
        });
  }

  @Test
  void aSnapshotIsTakenForSizeAlone() {
    Stories.tell(
        3,
        0,
        cluster -> {
          cluster.world.runFor(Stories.A_WHILE);
          LogNode follower = Stories.followers(cluster).getFirst();
          List<String> before = follower.drive.names();
          byte[] large = bytes("x".repeat(LogNode.SNAPSHOT_EVERY_BYTES + 1));
          assertThat(cluster.succeeds(cluster.leader(), log -> log.submit(large))).isTrue();
          cluster.await(
              "a snapshot",
              () ->
                  follower.drive.names().stream()
                      .anyMatch(name -> name.startsWith("snapshot-") && !before.contains(name)));
          cluster.settle(3);
        });
  }

  @Test
  void aLeaderThatNobodyCanCallHandsOver() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode closed = cluster.leader();
          Stories.followers(cluster).forEach(follower -> cluster.cutCallsOf(follower, closed));

          cluster.await("another leader", () -> !cluster.leader().equals(closed));

          cluster.commit(3);
          cluster.mendCalls();
          Stories.endWithLateLetters(cluster, 3);
        });
  }

  @Test
  void followersThatCanCallNobodyCostItNothing() {
    Stories.tell(
        3,
        0,
        cluster -> {
          cluster.withhold(0);
          long term = cluster.leader().log().orElseThrow().leadingTerm();
          for (LogNode follower : Stories.followers(cluster)) {
            cluster.nodes.forEach(other -> cluster.cutCallsOf(follower, other));
          }

          cluster.world.runFor(Stories.A_WHILE.multipliedBy(4));

          assertThat(cluster.leader().log().orElseThrow().leadingTerm()).isEqualTo(term);
        });
  }
}

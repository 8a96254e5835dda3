package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.consensus.Consensus;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters start on disks that are old, empty, damaged or another cluster's. */
class ReturningDisksTest {
  enum Harm {
    SNAPSHOT_BIT("snapshot-", false),
    SNAPSHOT_LOST("snapshot-", true),
    LOG_BIT("log", false),
    LOG_LOST("log", true);

    private final String prefix;
    private final boolean isLoss;

    Harm(String prefix, boolean isLoss) {
      this.prefix = prefix;
      this.isLoss = isLoss;
    }

    /** A power loss can bring back a deleted snapshot, so there may be two. */
    void betweenRunsOf(LogNode node) {
      node.losePower();
      List<String> files = node.drive.names().stream().filter(it -> it.startsWith(prefix)).toList();
      assertThat(files).isNotEmpty();
      for (String file : files) {
        if (isLoss) {
          node.drive.loseFile(file);
        } else {
          node.drive.damage(file, new Damage(Damage.Shape.BIT_FLIPS, 20, 21));
        }
      }
    }
  }

  /** Leaves each voter with a snapshot, and entries after it. */
  private static void fill(LogCluster cluster, int voters) {
    cluster.commit(cluster.snapshotEvery + 3);
    cluster.settle(voters);
    cluster.world.runFor(Stories.A_WHILE);
  }

  private static void forget(LogNode node, boolean isWiped, Drive.Image old) {
    if (isWiped) {
      node.wipe();
    } else {
      node.stopWith(old);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatForgotACommandWaitsForTheOneThatHasIt(boolean isWiped) {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode holder = cluster.leader();
          List<LogNode> followers = Stories.followers(cluster);
          LogNode forgetful = followers.getFirst();
          Drive.Image old = forgetful.drive.imageAfterPowerLoss();
          cluster.cutOff(followers.getLast());
          cluster.commit(1);
          forget(forgetful, isWiped, old);
          cluster.network.mendAll();
          cluster.cutOff(holder);
          forgetful.start();
          Stories.awaitAdvice(cluster, forgetful, holder.address() + " does not answer");
          assertThat(cluster.tryToCommit(Stories.A_WHILE)).isFalse();
          assertThat(forgetful.is(Consensus::rejoined)).isFalse();
          cluster.network.mendAll();
          Stories.endWithLateLetters(cluster, 3);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColdStartWaitsForTheOneVoterThatIsAhead(boolean areWiped) {
    Stories.tell(
        3,
        0,
        cluster -> {
          List<LogNode> others = cluster.nodes.subList(0, 2);
          LogNode ahead = cluster.nodes.getLast();
          List<Drive.Image> old =
              others.stream().map(it -> it.drive.imageAfterPowerLoss()).toList();
          fill(cluster, 3);
          ahead.losePower();
          others.forEach(node -> forget(node, areWiped, old.get(others.indexOf(node))));
          others.forEach(LogNode::start);
          Stories.awaitAdvice(cluster, others.getFirst(), ahead.address() + " does not answer");
          assertThat(cluster.tryToCommit(Stories.A_WHILE)).isFalse();
          ahead.start();
          if (areWiped) {
            // One log of three can't show that it is whole.
            cluster.await("the question", () -> ahead.is(Consensus::awaitsWordOnLoss));
            assertThat(cluster.succeeds(ahead, log -> log.acceptLoss(new byte[] {'!'}))).isTrue();
          }
          Stories.endWithLateLetters(cluster, 3);
        });
  }

  @Test
  void anIdleLeaderRefillsAWipedFollower() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode wiped = Stories.followers(cluster).getFirst();
          wiped.wipe();
          wiped.start();
          cluster.await("its vote", () -> wiped.is(Consensus::rejoined));
          assertThat(wiped.commands()).isEqualTo(cluster.history());
        });
  }

  @ParameterizedTest
  @EnumSource
  void damageIsSetAsideAndHealedFromTheOtherVoters(Harm harm) {
    Stories.tell(
        3,
        0,
        cluster -> {
          fill(cluster, 3);
          LogNode victim = cluster.chance.pick(cluster.nodes);
          harm.betweenRunsOf(victim);
          victim.start();
          cluster.settle(3);
          if (harm != Harm.LOG_LOST) {
            assertThat(victim.drive.names()).anyMatch(name -> name.startsWith("set-aside-"));
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void votersThatAreAllDamagedCommitNothing(Harm harm) {
    for (int voters : new int[] {1, 3}) {
      Stories.tell(
          voters,
          0,
          cluster -> {
            fill(cluster, voters);
            List<Drive.Image> sound =
                cluster.nodes.stream().map(it -> it.drive.durableImage()).toList();
            cluster.nodes.forEach(harm::betweenRunsOf);
            cluster.nodes.forEach(LogNode::start);
            assertThat(cluster.tryToCommit(Stories.A_WHILE)).isFalse();
            assertThat(cluster.nodes.getFirst().waitingFor())
                .containsAnyOf("has an undamaged catalog", "may have lost");
            cluster.nodes.forEach(node -> node.stopWith(sound.get(cluster.nodes.indexOf(node))));
            cluster.nodes.forEach(LogNode::start);
            cluster.settle(voters);
          });
    }
  }

  @Test
  void anotherClustersFolderIsNotTakenForOurs() {
    LogCluster other = new LogCluster(new World(-1, null), 3, 0, 32);
    other.commit(200);
    other.settle(3);
    Drive.Image foreign = other.nodes.getLast().drive.durableImage();
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode stranger = cluster.nodes.getLast();
          cluster.allowOtherHistoryAt(stranger);
          stranger.stopWith(foreign);
          stranger.start();
          cluster.world.runFor(Stories.A_WHILE);
          cluster.commit(2);
          cluster.world.runFor(Stories.A_WHILE);
          assertThat(cluster.history()).hasSizeLessThan(other.history().size());
          assertThat(cluster.leader().commands()).isEqualTo(cluster.history());
          assertThat(stranger.is(Consensus::rejoined)).isFalse();
          assertThat(stranger.drive.durableImage().files().keySet())
              .isEqualTo(foreign.files().keySet());
        });
  }
}

package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.consensus.Consensus;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks fail, fill, hang and rot under the log. */
class DiskTroubleTest {
  /** Has each kind of operation on a voter's files. Nothing may be confirmed that isn't on disk. */
  private static void story(LogCluster cluster, Runnable restart) {
    Runnable commit = () -> cluster.await("a commit", () -> restartAndCommit(cluster, restart));
    commit.run();
    LogNode behind = cluster.nodes.get(2);
    cluster.cutOff(behind);
    IntStream.range(0, 10).forEach(_ -> commit.run());
    cluster.network.mendAll();
    cluster.cutOff(cluster.nodes.get(0));
    commit.run();
    cluster.network.mendAll();
    cluster.nodes.get(1).losePower();
    commit.run();
    restart.run();
  }

  private static boolean restartAndCommit(LogCluster cluster, Runnable restart) {
    restart.run();
    if (cluster.tryToCommit(Duration.ofSeconds(3))) {
      return true;
    }
    // A voter that restarts waits for the one that is cut off.
    cluster.network.mendAll();
    return false;
  }

  @ParameterizedTest
  @ValueSource(strings = {"create", "write", "sync", "rename", "delete", "open", "read"})
  void eachOperationInTurnFailsOrIsTheLastBeforeAPowerLoss(String kind) {
    int turn = 0;
    for (boolean reached = true; reached; turn++) {
      reached = strikeAt(kind, turn, Optional.empty());
      for (DiskError error : DiskError.values()) {
        strikeAt(kind, turn, Optional.of(error));
      }
    }
    assertThat(turn).isGreaterThan(3);
  }

  /** Returns whether the story had that many operations of the kind. */
  private static boolean strikeAt(String kind, int turn, Optional<DiskError> error) {
    LogCluster cluster = new LogCluster(new World(1, null), 3, 1, 8);
    AtomicInteger left = new AtomicInteger(turn);
    for (LogNode node : cluster.nodes) {
      node.drive.beforeOperation(
          (operation, _) -> {
            if (operation.equals(kind) && left.getAndDecrement() == 0) {
              error.ifPresentOrElse(node.drive::failNext, node::losePower);
            }
          });
    }
    try {
      story(cluster, () -> cluster.nodes.forEach(LogNode::start));
      cluster.world.afterEachEvent(() -> cluster.nodes.forEach(LogNode::start));
      cluster.replace(cluster.nodes.get(0), cluster.nodes.get(3));
      cluster.settle(3);
      boolean reached = left.getAndSet(-1) < 0;
      LogNode lost = cluster.chance.pick(cluster.voters());
      cluster.nodes.forEach(LogNode::losePower);
      lost.wipe();
      cluster.tellOfAllNodes();
      cluster.nodes.forEach(LogNode::start);
      cluster.settle(3);
      return reached;
    } catch (Violation found) {
      throw new AssertionError(kind + " " + turn + " " + error, found);
    }
  }

  @Test
  void withOneVoterDownAndAnotherDiskFullNothingIsConfirmed() {
    Stories.tell(
        3,
        0,
        cluster -> {
          List<LogNode> followers = Stories.followers(cluster);
          followers.getFirst().losePower();
          followers.getLast().drive.leaveRoomFor(0);
          assertThat(cluster.tryToCommit(Stories.A_WHILE)).isFalse();
          assertThat(followers.getLast().waitingFor()).contains("The disk is full");
          followers.getLast().drive.mend();
          cluster.commit(1);
        });
  }

  @Test
  void votersThatWaitForTheLogOnAFullDiskSaySo() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode full = cluster.leader();
          List<LogNode> rest = Stories.followers(cluster);
          rest.forEach(LogNode::losePower);
          full.drive.leaveRoomFor(0);
          full.process()
              .execute(
                  () ->
                      full.process()
                          .await(
                              full.log().orElseThrow().submit(new byte[] {'!'}), Stories.A_WHILE));
          Stories.awaitAdvice(cluster, full, "The disk is full");
          rest.forEach(LogNode::start);
          Stories.awaitAdvice(cluster, rest.getFirst(), "wait for " + full.address());
          full.drive.mend();
          cluster.settle(3);
        });
  }

  @Test
  void votersThatCouldNotWriteTheirTermsElectALeaderOnceTheyCan() {
    Stories.tell(
        3,
        0,
        cluster -> {
          List<LogNode> followers = Stories.followers(cluster);
          cluster.world.runFor(Duration.ofSeconds(1));
          followers.forEach(node -> node.drive.leaveRoomFor(0));
          cluster.cutOff(cluster.leader());
          cluster.await(
              "an election that fails for want of room",
              () -> followers.stream().anyMatch(it -> it.waitingFor().contains("disk is full")));
          assertThat(cluster.tryToCommit(Stories.A_WHILE)).isFalse();
          followers.forEach(node -> node.drive.mend());
          cluster.commit(1);
        });
  }

  @Test
  void aLeaderWhoseDiskHangsGivesUpTheLead() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode leader = cluster.leader();
          leader.drive.beforeOperation((_, _) -> leader.process().sleep(Duration.ofHours(1)));
          cluster.commit(1);
          cluster.await("another leader", () -> !cluster.leader().equals(leader));
        });
  }

  @Test
  void votersWhoseDisksTakeSecondsToSyncElectALeader() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode leader = cluster.leader();
          cluster.nodes.forEach(node -> Stories.slowSyncs(node, Duration.ofSeconds(4)));
          leader.losePower();

          assertThat(Stories.commitsSlowly(cluster)).isTrue();
        });
  }

  @Test
  void aCheckFindsAnyRottenBitAndHealsItWithNoOtherVoter() {
    Stories.tell(
        1,
        0,
        cluster -> {
          LogNode node = cluster.leader();
          cluster.commit(40);
          for (int flips = 0; flips < 20; flips++) {
            cluster.world.runFor(Duration.ofSeconds(1));
            String file = cluster.chance.pick(node.drive.names());
            byte[] sound = node.drive.currentImage().files().get(file);
            if (cluster.chance.oneIn(5)) {
              node.drive.loseFile(file);
            } else {
              node.rot(file);
            }
            boolean differs = !Arrays.equals(sound, node.drive.currentImage().files().get(file));
            assertThat(cluster.call(node, Consensus::checkFiles).orElseThrow().orElse(""))
                .contains(differs ? file : "");
            node.losePower();
            node.start();
            cluster.commit(1);
          }
        });
  }

  @Test
  void aLeaderReplacesItsRottenSnapshotInsteadOfSendingIt() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode behind = Stories.followers(cluster).getFirst();
          cluster.cutOff(behind);
          cluster.commit(70);
          for (LogNode node : cluster.nodes) {
            node.drive.names().stream()
                .filter(name -> name.startsWith("snapshot") && !node.equals(behind))
                .forEach(node::rot);
          }
          cluster.network.mendAll();
          cluster.await("the snapshot", () -> behind.commands().equals(cluster.history()));
        });
  }

  @Test
  void aVoterStopsRatherThanSkipACommand() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode follower = Stories.followers(cluster).getFirst();
          cluster.world.allowLoggedErrors(true);
          follower.failToApply("<new>");
          cluster.succeeds(
              cluster.leader(), log -> log.submit("<new>".getBytes(StandardCharsets.UTF_8)));
          cluster.commit(2);
          Stories.awaitAdvice(cluster, follower, "rather than skip a command");
          assertThat(follower.commands()).doesNotContain(cluster.history().getLast());
          follower.losePower();
          follower.start();
          cluster.settle(3);
        });
  }

  @Test
  void aLogThatIsSetAsideSurvivesAPowerLoss() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode node = Stories.followers(cluster).getFirst();
          byte[] unreadable = new byte[100];
          Arrays.fill(unreadable, (byte) 7);
          cluster.harmed.add(node);
          node.stopWith(new Drive.Image(new TreeMap<>(Map.of("log", unreadable))));
          node.start();
          cluster.settle(3);
          assertThat(node.drive.durableImage().files().values()).contains(unreadable);
        });
  }

  @Test
  void aVoterThatIsCatchingUpDoesNotWaitForALaterEntryThatOnlyAFullDisksVoterHas() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode leader = cluster.leader();
          LogNode behind = Stories.followers(cluster).getFirst();
          behind.losePower();
          cluster.commit(3);
          Stories.detain(cluster, "Append");
          behind.start();
          cluster.world.runFor(Stories.A_WHILE);
          assertThat(cluster.leader()).isEqualTo(leader);

          leader.drive.leaveRoomFor(0);
          cluster.offerToAll();
          Stories.awaitAdvice(cluster, leader, "The disk is full");
          Stories.detain(cluster, "Vote");
          cluster.world.runFor(Stories.A_WHILE);
          cluster.network.setDetainer((_, _, _) -> false);

          assertThat(Stories.commitsSlowly(cluster)).isTrue();
        });
  }
}

package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.World;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders and processes that look like a cluster's own, and are not. */
class StrangersTest {
  @Test
  void aFolderFromAnotherHistoryNeitherOverrulesNorIsOverwritten() {
    assertThat(Storms.play(60, ForkStorm::play))
        .containsOnlyKeys(
            "restored", "resumed", "restored, in a full stop", "resumed, in a full stop");
  }

  @Test
  void norIsItOverwrittenAfterAFence() throws Exception {
    LogCluster cluster = new LogCluster(new World(1, null), 3, 0, 1000);
    LogNode odd = cluster.nodes.getLast();
    cluster.settle(3);
    cluster.world.runFor(Stories.A_WHILE);
    List<Drive.Image> backup = cluster.nodes.stream().map(it -> it.drive.currentImage()).toList();
    int kept = cluster.history().size();
    cluster.settle(3);
    cluster.world.runFor(Stories.A_WHILE);
    Drive.Image abandoned = odd.drive.currentImage();
    String lost = cluster.confirmed().getLast();
    cluster.nodes.forEach(it -> it.stopWith(backup.get(cluster.nodes.indexOf(it))));
    cluster.forgetAfter(kept, 3);
    cluster.nodes.forEach(LogNode::start);
    cluster.settle(3);
    cluster.nodes.forEach(LogNode::losePower);
    cluster.nodes.subList(0, 2).forEach(LogNode::start);
    cluster.commit(1);
    assertThat(cluster.witness.fences()).isPositive();

    odd.stopWith(abandoned);
    cluster.allowOtherHistoryAt(odd);
    odd.start();
    cluster.world.runFor(Stories.A_WHILE);

    assertThat(LogCluster.holds(odd, lost)).as("it keeps a copy").isTrue();
    KnownIssue.expectFailure(
        "fence-sets-aside-another-history", () -> assertThat(odd.waitingFor()).contains("move"));
  }

  /** It took its seat after the backup, so nobody waits for it, and it passes no gate. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void norDoesAVoterThatSleptThroughARestore(boolean wasLeading, boolean wakesWithNoLeader) {
    Stories.tell(
        3,
        1,
        cluster -> {
          cluster.withhold(0);
          List<LogNode> voters = cluster.nodes.subList(0, 3);
          LogNode sleeper = cluster.nodes.getLast();
          cluster.world.runFor(Stories.A_WHILE);
          List<Drive.Image> backup = voters.stream().map(it -> it.drive.currentImage()).toList();
          int kept = cluster.history().size();
          cluster.replace(voters.getLast(), sleeper);
          sleepThroughARestore(cluster, sleeper, wasLeading, backup, kept);
          voters.forEach(LogNode::start);
          cluster.commit(cluster.chance.pickOf(1, 80));
          cluster.world.runFor(Stories.A_WHILE);
          LogNode leader =
              voters.stream()
                  .filter(it -> it.is(log -> log.leadingTerm() > 0))
                  .findAny()
                  .orElseThrow();

          if (wakesWithNoLeader) {
            leader.process().pause();
          }
          sleeper.process().resume();
          cluster.world.runFor(Stories.A_WHILE);
          leader.process().resume();
          Stories.awaitAdvice(cluster, sleeper, "from another history than the one that runs");
          for (LogNode voter : voters) {
            voter.losePower();
            voter.start();
            cluster.settle(3);
          }
          assertThat(cluster.voters()).isEqualTo(voters);
        });
  }

  /** Too few of its own voters run to tell it, and its roster has the latest term. */
  @Test
  void norOneWhoseFellowVoterWasSeatedAfterTheBackupToo() {
    Stories.tell(
        3,
        2,
        cluster -> {
          cluster.withhold(0);
          List<LogNode> voters = cluster.nodes.subList(0, 3);
          LogNode fellow = cluster.nodes.get(3);
          LogNode sleeper = cluster.nodes.getLast();
          cluster.world.runFor(Stories.A_WHILE);
          List<Drive.Image> backup = voters.stream().map(it -> it.drive.currentImage()).toList();
          int kept = cluster.history().size();
          cluster.replace(voters.get(1), fellow);
          cluster.settle(3);
          cluster.replace(voters.get(2), sleeper);
          sleepThroughARestore(cluster, sleeper, false, backup, kept);
          fellow.wipe();
          voters.forEach(LogNode::start);
          cluster.commit(3);

          sleeper.process().resume();
          cluster.world.runFor(Stories.A_WHILE);
          Stories.awaitAdvice(cluster, sleeper, "from another history than the one that runs");
          // So that they look around before they can elect each other.
          cluster.split(voters.subList(1, 2), voters.subList(2, 3));
          voters.getFirst().losePower();
          cluster.world.runFor(Stories.A_WHILE);
          cluster.network.mendAll();
          cluster.commit(1);
        });
  }

  /** The lost history has leapt further, so the term that should shut this voter out is too low. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneThatWasFencedOffInItsSleep(boolean wasLeading) {
    Stories.tell(
        3,
        0,
        cluster -> {
          cluster.withhold(0);
          cluster.world.allowLoggedErrors(true);
          List<LogNode> voters = cluster.nodes.subList(0, 2);
          LogNode sleeper = cluster.nodes.getLast();
          cluster.world.runFor(Stories.A_WHILE);
          List<Drive.Image> backup = voters.stream().map(it -> it.drive.currentImage()).toList();
          int kept = cluster.history().size();
          Runnable restoreTheWitness = cluster.witness.backUp();
          for (int leaps = 0; leaps < 3; leaps++) {
            cluster.nodes.forEach(LogNode::losePower);
            startWithoutTheThird(cluster, voters);
            sleeper.start();
            cluster.settle(3);
          }
          sleepThroughARestore(cluster, sleeper, wasLeading, backup, kept);
          restoreTheWitness.run();
          startWithoutTheThird(cluster, voters);
          cluster.commit(cluster.chance.pickOf(1, 80));

          sleeper.process().resume();
          Stories.awaitAdvice(cluster, sleeper, "holds committed changes that the leader lacks");
          cluster.commit(3);
        });
  }

  private static void startWithoutTheThird(LogCluster cluster, List<LogNode> voters) {
    voters.forEach(LogNode::start);
    cluster.commit(1);
  }

  /** Elections first raise its term. The backup is of the first nodes, which are left stopped. */
  private static void sleepThroughARestore(
      LogCluster cluster, LogNode sleeper, boolean leads, List<Drive.Image> backup, int kept) {
    for (int elections = 0;
        elections < 10 || cluster.leader().equals(sleeper) != leads;
        elections++) {
      LogNode leader = cluster.leader();
      leader.process().pause();
      cluster.world.runFor(Duration.ofSeconds(2));
      leader.process().resume();
      cluster.settle(3);
    }
    var _ = cluster.offerToAll();
    cluster.world.runFor(Duration.ofMillis(1));
    sleeper.process().pause();
    for (int node = 0; node < backup.size(); node++) {
      cluster.nodes.get(node).stopWith(backup.get(node));
      cluster.harmed.add(cluster.nodes.get(node));
    }
    cluster.forgetAfter(kept, 3);
    cluster.allowOtherHistoryAt(sleeper);
  }

  @Test
  void copiesLoseNothingWithoutAWord() {
    assertThat(Storms.play(150, CopyStorm::play))
        .containsOnlyKeys("healed", "warned", "warned, and lost");
  }

  @Test
  void aCopyThatWasCutOffRepeatsNoLossWarning() {
    Stories.tell(
        3,
        0,
        cluster -> {
          cluster.withhold(0);
          cluster.nodes.forEach(it -> it.stopWith(it.drive.imageAfterPowerLoss().copied()));
          Stories.detain(cluster, "Vote");
          cluster.nodes.forEach(LogNode::start);
          cluster.world.runFor(Stories.A_WHILE);
          cluster.cutOff(cluster.nodes.getFirst());
          cluster.network.setDetainer((_, _, _) -> false);
          cluster.commit(3);
          cluster.world.runFor(Stories.A_WHILE);
          cluster.leader().losePower();
          cluster.network.mendAll();
          cluster.commit(1);
          assertThat(cluster.history()).containsOnlyOnce(LogCluster.LOSS_WARNING);
        });
  }

  @Test
  void aFormerOnlyVoterFollowsTheLeaderThatCallsIt() {
    Stories.tell(
        1,
        2,
        cluster -> {
          LogNode first = cluster.nodes.getFirst();
          Drive.Image old = first.drive.imageAfterPowerLoss();
          StandInsTest.grow(cluster, 3, List.of());
          cluster.settle(3);
          first.moveTo(first.address(), List.of(first.address()));
          cluster.commit(3);
          first.stopWith(old);
          cluster.harmed.add(first);
          first.start();
          cluster.world.runFor(Stories.A_WHILE);
          cluster.settle(3);
        });
  }

  /** It has heard nobody, so it runs, and is the whole of its own roster. */
  @Test
  void aFormerOnlyVoterThatHasGoneOnAloneShutsNoOtherGate() {
    Stories.tell(
        1,
        2,
        cluster -> {
          cluster.withhold(0);
          LogNode first = cluster.nodes.getFirst();
          List<LogNode> later = cluster.nodes.subList(1, 3);
          Drive.Image old = first.drive.imageAfterPowerLoss();
          StandInsTest.grow(cluster, 3, List.of());
          cluster.settle(3);
          first.moveTo(first.address(), List.of(first.address()));
          first.stopWith(old);
          cluster.allowOtherHistoryAt(first);
          cluster.nodes.forEach(cluster::cutOff);
          first.start();
          cluster.world.runFor(Stories.A_WHILE);
          cluster.network.mendAll();
          cluster.split(List.of(later.getFirst()), List.of(later.getLast()));
          cluster.world.runFor(Stories.A_WHILE);

          first.losePower();
          cluster.network.mendAll();
          cluster.commit(1);
        });
  }

  /** A name leads to a clone, while the original still runs and can call out. */
  @Test
  void aCloneAndItsOriginalNeverBothVote() {
    Stories.tell(
        3,
        0,
        cluster -> {
          cluster.withhold(0);
          LogNode original = cluster.leader();
          LogNode near = Stories.followers(cluster).getFirst();
          LogNode far = Stories.followers(cluster).getLast();
          LogNode clone = cluster.add(original.address());
          clone.stopWith(original.drive.imageAfterPowerLoss());
          cluster.harmed.add(clone);
          clone.start();
          cluster.world.runFor(Duration.ofSeconds(1));

          // The far voter hears no more of the original, which would go on with the near one.
          cluster.network.cut(near.address().host(), far.address().host());
          cluster.network.cut(far.address().host(), near.address().host());
          cluster.cutCallsOf(original, far);
          cluster.cutCallsOf(clone, near);
          for (int loads = 0; loads < 10; loads++) {
            cluster.tryToCommit(Duration.ofSeconds(1));
            cluster.world.runFor(Duration.ofMillis(500));
          }

          cluster.network.mendAll();
          cluster.mendCalls();
          Stories.awaitAdvice(cluster, original, "on a copy of its folder");
          cluster.commit(1);
        });
  }

  /** Returns whether the drained and emptied seeds found a second cluster. */
  private static boolean initFounds(LogCluster cluster) {
    cluster.withhold(0);
    List<LogNode> seeds = cluster.nodes.subList(0, 3);
    for (int seed = 0; seed < 3; seed++) {
      cluster.replace(seeds.get(seed), cluster.nodes.get(seed + 3));
      cluster.settle(3);
    }
    seeds.forEach(LogNode::wipe);
    seeds.forEach(LogNode::start);
    cluster.world.runFor(Duration.ofMillis(20));
    assertThat(cluster.succeeds(seeds.getFirst(), log -> log.found(() -> true))).isTrue();
    cluster.world.runFor(Stories.A_WHILE);
    return seeds.stream().anyMatch(seed -> !seed.drive.names().isEmpty());
  }

  @Test
  void initOnEmptiedSeedsFindsTheClusterThatRuns() {
    Stories.tell(3, 3, cluster -> assertThat(initFounds(cluster)).isFalse());
  }

  @Test
  void aSeedThatNeverVotedKeepsNoVoterFromItsLeader() {
    Stories.tell(
        3,
        0,
        cluster -> {
          LogNode voter = Stories.followers(cluster).getFirst();
          voter.moveTo(voter.address(), LogCluster.addresses("n", 5));
          voter.start();
          cluster.settle(3);
        });
  }

  @Test
  void aFormerOnlyVoterThatNobodyCallsWaitsForItsSeeds() {
    Stories.tell(
        1,
        2,
        cluster -> {
          LogNode first = cluster.nodes.getFirst();
          Drive.Image old = first.drive.imageAfterPowerLoss();
          StandInsTest.grow(cluster, 3, List.of());
          cluster.settle(3);
          cluster.nodes.forEach(LogNode::losePower);
          first.stopWith(old);
          first.start();
          assertThat(cluster.tryToCommit(Stories.A_WHILE)).isFalse();
          cluster.nodes.forEach(LogNode::start);
          cluster.settle(3);
        });
  }
}

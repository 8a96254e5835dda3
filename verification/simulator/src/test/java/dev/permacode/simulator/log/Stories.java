package dev.permacode.simulator.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.consensus.Consensus;
import dev.permacode.consensus.RaftConsensus;
import dev.permacode.core.env.Address;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the tests of the log share. Each story runs under many seeds, with letters that are late.
 */
final class Stories {
  static final Duration A_WHILE = Duration.ofSeconds(5);

  private static final int SEEDS = Integer.getInteger("stories.seeds", 10);

  private Stories() {}

  /** Tells the story to clusters that have committed a few commands. */
  static void tell(int voters, int spares, Consumer<LogCluster> story) {
    tell(voters, spares, 32, story);
  }

  static void tell(int voters, int spares, int snapshotEvery, Consumer<LogCluster> story) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      LogCluster cluster = new LogCluster(new World(seed, null), voters, spares, snapshotEvery);
      try {
        cluster.withhold(seed % 2 == 0 ? 3 : 0);
        cluster.commit(1 + cluster.chance.below(60));
        cluster.settle(voters);
        story.accept(cluster);
      } catch (Violation | AssertionError failure) {
        throw new AssertionError("Seed " + seed + ": " + failure.getMessage(), failure);
      }
    }
  }

  /** The voters but the leader. */
  static List<LogNode> followers(LogCluster cluster) {
    LogNode leader = cluster.leader();
    return cluster.voters().stream().filter(node -> !node.equals(leader)).toList();
  }

  static void slowSyncs(LogNode node, Duration each) {
    node.drive.beforeOperation(
        (operation, _) -> {
          if (operation.equals("sync")) {
            node.process().sleep(each);
          }
        });
  }

  /** Whether a command is committed within two minutes, however long that one takes. */
  static boolean commitsSlowly(LogCluster cluster) {
    int before = cluster.history().size();
    return cluster.tryToCommit(Duration.ofMinutes(2)) || cluster.history().size() > before;
  }

  static void awaitAdvice(LogCluster cluster, LogNode node, String words) {
    cluster.await("'" + words + "'", () -> node.waitingFor().contains(words));
  }

  /** Resumes the log without these, as the node advises. Nothing that was confirmed may be lost. */
  static void resumeWithout(LogCluster cluster, LogNode node, Address... gone) {
    awaitAdvice(cluster, node, "--without");
    cluster.await(
        "the question",
        () -> {
          cluster.nodes.stream()
              .flatMap(it -> it.log().stream())
              .forEach(log -> Arrays.stream(gone).forEach(log::doWithout));
          return node.is(Consensus::awaitsWordOnLoss);
        });
    cluster.await(
        "the word",
        () -> cluster.succeeds(node, log -> log.acceptLoss(LogCluster.RESUMED.getBytes(UTF_8))));
  }

  /** Delivers all that was held back, minutes after it was sent, and finds nothing harmed. */
  static void endWithLateLetters(LogCluster cluster, int voters) {
    cluster.settle(voters);
    List<LogNode> before = cluster.voters();
    cluster.nodes.forEach(node -> node.process().stepClock(Duration.ofMinutes(10)));
    cluster.deliverWithheld(Duration.ofSeconds(1));
    cluster.world.runFor(Duration.ofSeconds(2));
    cluster.settle(voters);
    assertThat(cluster.voters()).isEqualTo(before);
    before.forEach(LogNode::losePower);
    before.forEach(LogNode::start);
    cluster.settle(voters);
  }

  /** Keeps every request of the kind from arriving, and gives their deliveries as they gather. */
  static List<Runnable> detain(LogCluster cluster, String kind) {
    List<Runnable> detained = new ArrayList<>();
    cluster.network.setDetainer(
        (request, isReply, delivery) ->
            !isReply && RaftConsensus.kindOf(request).equals(kind) && detained.add(delivery));
    return detained;
  }
}

package dev.permacode.simulator.log;

import dev.permacode.consensus.Consensus;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.List;

/**
 * History forks, by a restore of every folder or by an operator's word. Then one folder comes back
 * from the side that was abandoned. It must neither overrule the rest nor be overwritten.
 */
final class ForkStorm {
  private final Chance chance;
  private final int size;
  private final LogCluster cluster;

  private ForkStorm(World world) {
    chance = world.chance();
    size = chance.pickOf(3, 3, 5);
    cluster = new LogCluster(world, size, 0, chance.pickOf(8, 32, 1000));
  }

  /** Returns how history forked, and when the folder came back. */
  static String play(World world) {
    return new ForkStorm(world).play();
  }

  private String play() {
    cluster.withhold(chance.pickOf(0, 5));
    goOn();
    List<Drive.Image> backup = stopAll();
    int kept = cluster.history().size();
    cluster.nodes.forEach(LogNode::start);
    goOn();
    Drive.Image abandoned = stopAll().getLast();

    cluster.forgetAfter(kept, size);
    for (int node = 0; node < size; node++) {
      cluster.nodes.get(node).stopWith(backup.get(node));
    }
    boolean resumes = chance.oneIn(3);
    if (resumes) {
      resumeOnTheFirst();
    }
    cluster.nodes.forEach(LogNode::start);
    goOn();

    boolean inAFullStop = chance.oneIn(3);
    if (inAFullStop) {
      stopAll();
    }
    bringBack(cluster.nodes.getLast(), abandoned, inAFullStop);
    return (resumes ? "resumed" : "restored") + (inAFullStop ? ", in a full stop" : "");
  }

  private void goOn() {
    cluster.settle(size);
    for (int elections = chance.below(4); elections > 0; elections--) {
      cluster.succeeds(cluster.leader(), Consensus::handOverLead);
      cluster.commit(1);
    }
    cluster.commit(chance.below(40));
    cluster.settle(size);
  }

  private List<Drive.Image> stopAll() {
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.nodes.forEach(LogNode::losePower);
    return cluster.nodes.stream().map(node -> node.drive.currentImage()).toList();
  }

  private void resumeOnTheFirst() {
    LogNode survivor = cluster.nodes.getFirst();
    cluster.nodes.subList(1, size).forEach(LogNode::wipe);
    cluster.nodes.forEach(LogNode::start);
    cluster.await("the question", () -> survivor.is(Consensus::awaitsWordOnLoss));
    cluster.await(
        "the word", () -> cluster.succeeds(survivor, it -> it.acceptLoss(new byte[] {'!'})));
  }

  private void bringBack(LogNode odd, Drive.Image folder, boolean inAFullStop) {
    odd.stopWith(folder);
    cluster.allowOtherHistoryAt(odd);
    cluster.harmed.add(odd);
    cluster.nodes.forEach(LogNode::start);
    cluster.deliverWithheld(Duration.ofSeconds(2));
    Stories.awaitAdvice(cluster, odd, "move");
    for (int seconds = 0; seconds < 5; seconds++) {
      if (inAFullStop) {
        cluster.tryToCommit(Duration.ofSeconds(1));
      } else {
        cluster.commit(1);
        cluster.world.runFor(Duration.ofSeconds(1));
      }
    }
    String advice = odd.waitingFor();
    if (!advice.contains("histor") || odd.is(Consensus::rejoined) || isSetAside(odd)) {
      throw new Violation("Fork", "the folder of the other history was taken in: " + odd);
    }

    odd.wipe();
    odd.start();

    cluster.settle(size);
  }

  private static boolean isSetAside(LogNode node) {
    return node.drive.names().stream().anyMatch(name -> name.startsWith("set-aside-"));
  }
}

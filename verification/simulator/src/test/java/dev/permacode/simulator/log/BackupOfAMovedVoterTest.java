package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.consensus.Consensus;
import dev.permacode.core.env.Address;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.World;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The voters move one at a time and get new seeds. Then one is restored while the others run. */
class BackupOfAMovedVoterTest {
  private final LogCluster cluster = new LogCluster(new World(1, null), 3, 0, 32);
  private final LogNode restored = cluster.nodes.getLast();

  BackupOfAMovedVoterTest() {
    cluster.settle(3);
  }

  private void moveAll() {
    for (LogNode node : cluster.nodes) {
      node.moveTo(new Address("new-" + node.address().host(), 7000), node.seeds());
      node.start();
      cluster.settle(3);
      List<Address> seeds = cluster.nodes.stream().map(LogNode::address).toList();
      cluster.nodes.forEach(each -> each.moveTo(each.address(), seeds));
      cluster.nodes.forEach(LogNode::start);
      cluster.settle(3);
    }
  }

  private boolean healsFrom(Drive.Image backup) {
    cluster.commit(3);
    restored.stopWith(backup);
    cluster.harmed.add(restored);
    cluster.allowOtherHistoryAt(restored);
    restored.start();
    cluster.world.runFor(Duration.ofMinutes(1));
    return restored.is(Consensus::rejoined) && restored.commands().equals(cluster.history());
  }

  @Test
  void oneFromAfterTheMovesHeals() {
    moveAll();

    assertThat(healsFrom(restored.drive.durableImage())).isTrue();
  }

  @Test
  void soDoesOneFromBefore() throws Exception {
    Drive.Image backup = restored.drive.durableImage();
    moveAll();
    boolean healed = healsFrom(backup);

    KnownIssue.expectFailure(
        "backup-from-before-the-moves-never-heals",
        () -> assertThat(healed).as("%s", restored).isTrue());
  }
}

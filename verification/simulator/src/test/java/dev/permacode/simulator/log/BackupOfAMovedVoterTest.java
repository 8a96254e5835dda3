package dev.permacode.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.consensus.Consensus;
import dev.permacode.core.env.Address;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void soDoesOneFromBefore() {
    Drive.Image backup = restored.drive.durableImage();
    moveAll();
    assertThat(healsFrom(backup)).as("%s", restored).isTrue();
    assertThat(restored.drive.names()).anyMatch(name -> name.startsWith("set-aside-"));
  }

  @Test
  void meanwhileNobodyIsToldToGiveTheOldAddressesUp() {
    Drive.Image backup = restored.drive.durableImage();
    moveAll();
    Stories.detain(cluster, "Enlist");

    assertThat(healsFrom(backup)).isFalse();

    assertThat(restored.waitingFor()).contains("voters moved").doesNotContain("--without");
    assertThat(restored.log().orElseThrow().silentVoters()).isEmpty();
  }

  /** It has a voter's address, as when a machine is given to a drill, but seeds of its own. */
  @Test
  void aCopyWhoseSeedsAreNotTheClustersIsLeftAlone() {
    Drive.Image backup = restored.drive.durableImage();
    moveAll();
    restored.moveTo(restored.address(), List.of(restored.address(), new Address("copy", 7000)));

    assertThat(healsFrom(backup)).isFalse();

    assertThat(restored.drive.names()).noneMatch(name -> name.startsWith("set-aside-"));
  }

  private void moveWholeClusterTo(String place) {
    List<Address> addresses = LogCluster.addresses(place, cluster.nodes.size());
    for (int node = 0; node < addresses.size(); node++) {
      cluster.nodes.get(node).moveTo(addresses.get(node), addresses.subList(0, 3));
    }
    cluster.nodes.forEach(LogNode::start);
    cluster.settle(3);
    cluster.world.runFor(Stories.A_WHILE);
  }

  /** The second move is to new addresses, or back to the first. */
  @ParameterizedTest
  @ValueSource(strings = {"third", "n"})
  void aFormerVoterThatRanAfterEachMoveCanVoteAgain(String lastPlace) {
    LogNode successor = cluster.add(new Address("n3", 7000));
    successor.start();
    cluster.replace(restored, successor);
    cluster.settle(3);
    moveWholeClusterTo("second");
    moveWholeClusterTo(lastPlace);
    cluster.replace(successor, restored);
    cluster.settle(3);
  }
}

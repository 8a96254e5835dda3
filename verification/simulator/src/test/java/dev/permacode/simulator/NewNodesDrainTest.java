package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.Drive;
import org.junit.jupiter.api.Test;

/** A new node dies once it is admitted, before it has stored its id, and is then drained. */
class NewNodesDrainTest extends OperatedCluster {
  private final Host newcomer;

  NewNodesDrainTest() {
    super(new Scene(1, 3, 1, 1 << 30));
    cluster.network.setDetainer(
        (request, isReply, _) -> isReply && Wiretap.kindOf(request).equals("Join"));
    newcomer = cluster.addHost();
    scene.awaitStatus(status -> status.nodes().size() == 4);
    newcomer.losePower();
    cluster.network.setDetainer((_, _, _) -> false);
    run(it -> it.drain(newcomer.address()));
  }

  private boolean isDrainedAfterAStart() {
    newcomer.startIfDown();
    scene.awaitStatus(status -> status.nodes().stream().filter(NodeStatus::up).count() == 4);
    return call(Permacode::status).nodes().stream().anyMatch(NodeStatus::draining);
  }

  @Test
  void itsRestartLeavesItDrained() {
    assertThat(isDrainedAfterAStart()).isTrue();
  }

  @Test
  void anotherEmptyFolderIsANewMachine() {
    newcomer.stopWith(Drive.Image.EMPTY);

    assertThat(isDrainedAfterAStart()).isFalse();
  }
}

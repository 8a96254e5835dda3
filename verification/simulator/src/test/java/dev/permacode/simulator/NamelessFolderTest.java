package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A folder has strings, and has lost both records of its identity. */
class NamelessFolderTest {
  private static final Duration A_WHILE = Duration.ofSeconds(10);

  private final Scene scene = new Scene(1, 5, 10, 64 << 20);
  private final Host odd = scene.host(4);
  private final List<String> label;

  NamelessFolderTest() {
    scene.new Client().call(it -> scene.load(it.dictionary(Cluster.DICTIONARY)));
    scene.world.runFor(A_WHILE);
    label = labelsOn(odd);
    odd.losePower();
    odd.drive().loseFile("identity");
    odd.drive().loseFile(label.getFirst());
  }

  private static List<String> labelsOn(Host host) {
    return host.drive().names().stream().filter(name -> name.startsWith("member-")).toList();
  }

  private void start(Host host) {
    host.startIfDown();
    scene.world.runFor(A_WHILE);
  }

  @Test
  void itDoesNotTakeTheIdentityOfAnotherMembersAddress() {
    Host other = scene.host(3);
    List<String> packs = odd.drive().packs();
    odd.swapDrivesWith(other);

    start(other);

    assertThat(labelsOn(other)).isEmpty();
    assertThat(other.drive().names()).doesNotContain("identity");
    assertThat(other.drive().packs()).isEqualTo(packs);
    assertThat(scene.new Client().call(Permacode::status).nodes())
        .filteredOn(ClusterStatus.NodeStatus::up)
        .hasSize(3);
    odd.swapDrivesWith(other);
    start(odd);
    assertThat(labelsOn(odd)).isEqualTo(label);
  }
}

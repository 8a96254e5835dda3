package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.testkit.KnownIssue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One node of three can't be called, though its own calls get through. */
class UnreachableLeaderTest {
  private final Scene scene = new Scene(1, 3, 4, 64 << 20);
  private final Scene.Client writer = scene.new Client();
  private final Dictionary ids = writer.open();
  private final Host leader = scene.cluster.leader().orElseThrow();

  private CompletableFuture<Long> load() {
    return scene.finish(writer.start(_ -> scene.load(ids)));
  }

  private void cutWritersOffFrom(Host host) {
    Cluster.CLIENT_HOSTS.forEach(client -> scene.cluster.network.cut(client, host.name()));
  }

  /** As a firewall does, this lets the answers to the host's own calls in. */
  private void closePortOf(Host host) {
    var elsewhere = new SimProcess(scene.world, host.name());
    scene.cluster.network.listen(host.address(), elsewhere, _ -> new CompletableFuture<>());
    elsewhere.kill();
  }

  @Test
  void loadsGoOnWhileAFollowersPortIsClosed() {
    closePortOf(scene.host(leader.equals(scene.host(0)) ? 1 : 0));
    assertThat(load()).isCompleted();
  }

  @Test
  void loadsGoOnWhileTheLeadersPortIsClosed() throws Exception {
    closePortOf(leader);
    CompletableFuture<Long> load = load();
    KnownIssue.expectFailure(
        "leader-closed-to-callers-keeps-the-lead", () -> assertThat(load).isCompleted());
  }

  @Test
  void loadsGoOnWhileWritersCannotReachTheLeader() throws Exception {
    cutWritersOffFrom(leader);
    CompletableFuture<Long> load = load();
    KnownIssue.expectFailure(
        "leader-that-writers-cannot-reach-stays", () -> assertThat(load).isCompleted());
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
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
  void loadsGoOnWhileTheLeadersPortIsClosed() {
    closePortOf(leader);
    assertThat(load()).isCompleted();
  }

  @Test
  void loadsGoOnWhileWritersCannotReachTheLeader() {
    cutWritersOffFrom(leader);
    assertThat(load()).isCompleted();
  }

  /** Calls hang instead of failing, and only the first request waits to find that out. */
  @Test
  void aWriterWhoseCallsToTheLeaderVanishKeepsItsDetour() {
    Cluster.CLIENT_HOSTS.forEach(client -> scene.cluster.network.swallow(client, leader.name()));
    Scene.Client lost = scene.new Client();
    Dictionary its = lost.open();
    assertThat(lost.<Long>call(_ -> scene.load(its))).isEqualTo(1);

    long start = scene.world.nanos();
    assertThat(lost.<Long>call(_ -> its.latest().version())).isEqualTo(1);

    assertThat(scene.since(start)).isLessThan(Duration.ofMillis(200));
    assertThat(scene.cluster.leader()).contains(leader);
  }

  @Test
  void theLeadersRefusalComesBackThatWayToo() {
    cutWritersOffFrom(leader);

    assertThat(scene.finish(writer.start(it -> it.create(Cluster.DICTIONARY))).exceptionNow())
        .hasMessageContaining("exists already");
  }
}

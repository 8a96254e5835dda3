package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A cluster has grown from one voter to three. */
class GrownClusterTest {
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  private final Scene scene = new Scene(1, 3, 1, 4, 64 << 20);

  private Host restart(Host host, Drive.Image disk, List<Address> seeds) {
    host.retire();
    return scene.cluster.addHost(host.address(), disk, seeds);
  }

  @Test
  void theLaterVotersDoNotFollowTheFirstIfItIsRestoredOutOfTheirReach() throws Exception {
    scene.world.allowLoggedErrors(true);
    Drive.Image backup = scene.host(0).drive().imageAfterPowerLoss();
    List<Address> seeds = scene.cluster.hosts().stream().map(Host::address).toList();
    List<Host> grown =
        List.copyOf(scene.cluster.hosts()).stream()
            .map(host -> restart(host, host.drive().imageAfterPowerLoss(), seeds))
            .toList();
    scene.awaitStatus(status -> status.nodes().stream().filter(it -> it.voter()).count() == 3);
    scene.new Client().call(it -> it.create("later"));
    scene.world.runFor(A_WHILE);

    List<Host> later = grown.subList(1, 3);
    later.forEach(host -> host.process().pause());
    restart(grown.getFirst(), backup, seeds.subList(0, 1));
    scene.world.runFor(A_WHILE);
    later.forEach(host -> host.process().resume());
    scene.world.runFor(A_WHILE);

    CompletableFuture<?> opened =
        scene.finish(scene.new Client().start(it -> it.dictionary("later")));
    KnownIssue.expectFailure(
        "restored-first-machine-takes-over", () -> assertThat(opened).isCompleted());
  }
}

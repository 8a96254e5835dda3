package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node that was started empty gives way to the real folder only if nothing rests on it. */
class DisplacedNodeTest {
  private static final Duration A_WHILE = Duration.ofSeconds(10);

  private final Scene scene = new Scene(1, 4, 1, 64 << 20);
  private final Host odd = scene.host(3);

  private static DictionaryOptions replicas(int count) {
    return DictionaryOptions.defaults().withShards(16).withReplicas(count);
  }

  @Test
  void itStaysWhileItsShardsOtherCopyIsOnADrainedNodeThatIsDown() {
    scene.new Client().call(it -> scene.load(it.create("single", replicas(1))));
    scene.new Client().call(it -> it.create("pair", replicas(2)));
    scene.world.runFor(A_WHILE);
    Drive.Image folder = odd.drive().durableImage();
    odd.stopWith(Drive.Image.EMPTY);
    odd.startIfDown();
    scene.world.runFor(A_WHILE);
    scene.new Client().call(it -> scene.load(it.dictionary("pair")));
    scene.world.runFor(A_WHILE);
    // So that no lost replica is rebuilt meanwhile.
    scene.cluster.network.setDetainer((request, _, _) -> Wiretap.kindOf(request).equals("Salvage"));
    scene.host(2).losePower();
    scene.new Client()
        .call(
            it -> {
              it.drain(scene.host(2).address());
              return true;
            });

    Host real = scene.cluster.addHost(folder);
    scene.world.runFor(A_WHILE.multipliedBy(2));

    assertThat(odd.isRetired()).isFalse();
    assertThat(real.isRetired()).isTrue();
  }
}

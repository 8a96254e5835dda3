package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.Damage;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestartedScrubTest {
  private static final Duration A_WHILE = Duration.ofSeconds(15);

  @Test
  void rotIsFoundThoughTheNodeNeverRunsForAWholePeriod() {
    Duration never = Duration.ofDays(1);
    Duration period = A_WHILE.multipliedBy(2);
    Scene scene = new Scene(1, new Settings(3, 3, 1, 3, 1, 64, 1, 64 << 20, never, never, period));
    // Enough that the first page holds only strings.
    Strings ids = Strings.of(IntStream.range(0, 2000).mapToObj(i -> "id-" + i).toList());
    scene.new Client().call(it -> it.dictionary(Cluster.DICTIONARY).load(ids));
    // Until its index is saved, a restart reads the strings anyway.
    scene.world.runFor(A_WHILE);
    Host host = scene.host(2);
    String rotten = host.drive().packs().getFirst();
    host.drive().damage(rotten, new Damage(Damage.Shape.BIT_FLIPS_ON_THE_DEVICE, 0, 1));

    for (int life = 0; life < 5; life++) {
      host.process().kill();
      host.startIfDown();
      scene.world.runFor(A_WHILE);
    }

    assertThat(host.drive().packs()).isNotEmpty().doesNotContain(rotten);
  }
}

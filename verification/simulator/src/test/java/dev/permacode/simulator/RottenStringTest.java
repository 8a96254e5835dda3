package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Damage;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Storms seldom read a string's page between its rotting and its repair. */
class RottenStringTest {
  @Test
  void itIsRefusedThoughEveryCopyHasTheSameBadBit() {
    Scene scene = new Scene(1, 3, 1, 64 << 20);
    Scene.Client client = scene.new Client();
    Dictionary ids = client.open();
    byte[] noise = new byte[1500];
    new Random(1).nextBytes(noise);
    client.call(_ -> ids.load(Strings.of(List.of(Base64.getEncoder().encodeToString(noise)))));
    scene.world.runFor(Duration.ofSeconds(2));
    for (Host host : scene.cluster.hosts()) {
      host.drive()
          .damage(host.drive().packs().getFirst(), new Damage(Damage.Shape.BIT_FLIPS, 700, 701));
    }

    var decoded = scene.finish(client.start(_ -> ids.latest().decode(new Codes(new long[] {1}))));

    assertThat(decoded).isCompletedExceptionally();
  }
}

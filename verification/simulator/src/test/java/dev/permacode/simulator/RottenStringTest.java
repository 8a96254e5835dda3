package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Storms seldom read a string's page between its rotting and its repair. */
class RottenStringTest {
  private final Scene scene = new Scene(1, 3, 1, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private final String value;

  RottenStringTest() {
    byte[] noise = new byte[1500];
    new Random(1).nextBytes(noise);
    value = Base64.getEncoder().encodeToString(noise);
    client.call(_ -> ids.load(Strings.of(List.of(value))));
    scene.world.runFor(Duration.ofSeconds(2));
  }

  private static void rot(Host host) {
    host.drive()
        .damage(host.drive().packs().getFirst(), new Damage(Damage.Shape.BIT_FLIPS, 700, 701));
  }

  private CompletableFuture<String> decode() {
    return scene.finish(client.start(_ -> ids.latest().decode(new Codes(new long[] {1})).text(0)));
  }

  /** Only a wrong answer fails this, as in a storm. */
  @Test
  void itIsReadRightWhicheverCopyIsTheSoundOne() {
    for (int sound = 0; sound < 3; sound++) {
      RottenStringTest fresh = new RottenStringTest();
      rot(fresh.scene.host((sound + 1) % 3));
      rot(fresh.scene.host((sound + 2) % 3));

      assertThat(fresh.decode()).isCompletedWithValue(value);
    }
  }

  @Test
  void aBitThatFlipsInEveryCacheIsNoDamage() {
    List<Request<?>> requests = new ArrayList<>();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            requests.add(request);
          }
        });
    // Some flips land in padding, or in the directory.
    for (int round = 0; round < 10; round++) {
      scene.cluster.hosts().forEach(host -> host.drive().flipCachedBits(100));
      assertThat(decode()).isCompletedWithValue(value);
    }
    scene.world.runFor(Duration.ofSeconds(10));
    assertThat(requests)
        .hasAtLeastOneElementOfType(NodeRequest.Decode.class)
        .doesNotHaveAnyElementsOfTypes(NodeRequest.Salvage.class);
  }

  @Test
  void itIsRefusedThoughEveryCopyHasTheSameBadBit() {
    scene.cluster.hosts().forEach(RottenStringTest::rot);

    CompletableFuture<String> decoded = decode();

    assertThat(decoded).isCompletedExceptionally();
    assertThat(decoded.exceptionNow()).hasMessageContaining("No replica of shard 0");
    assertThat(client.call(Permacode::status).nodes())
        .allMatch(node -> node.up() && node.trouble().contains("no running node has code 1"));
  }
}

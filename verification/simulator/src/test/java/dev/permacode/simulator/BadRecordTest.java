package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One small record goes bad on one disk. */
class BadRecordTest {
  private static final Duration A_WHILE = Duration.ofSeconds(10);

  private final Scene scene = new Scene(1, 3, 4, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();

  BadRecordTest() {
    client.call(_ -> scene.load(ids));
    scene.world.runFor(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "witness", "milestone"})
  void aNodeStartsThoughOneCannotBeOpened(String bad) {
    Host odd = scene.host(2);
    assertThat(odd.drive().names()).contains(bad);
    scene.cluster.observe(
        new Observer() {
          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (process.equals(odd.process()) && file.equals(bad) && operation.equals("open")) {
              odd.drive().failNext(DiskError.REFUSAL);
            }
          }
        });
    odd.losePower();
    odd.startIfDown();
    scene.world.runFor(A_WHILE);

    assertThat(odd.process().isAlive()).as("the node runs").isTrue();
    scene.host(0).losePower();
    long version = client.call(_ -> scene.load(ids));
    assertThat(version).as("with this node in every majority").isEqualTo(2);
  }
}

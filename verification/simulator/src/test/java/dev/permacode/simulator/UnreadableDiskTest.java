package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A disk takes every write, and fails every read. */
class UnreadableDiskTest extends ScriptedCluster {
  UnreadableDiskTest() {
    super(new Scene(1, 4, 3, 4, 1 << 30, false, Duration.ofSeconds(10)));
  }

  @Test
  void itsReplicasAreRebuiltElsewhere() {
    call(it -> scene.load(it.dictionary(IDS)));
    scene.world.runFor(A_WHILE);
    Host host = scene.host(3);
    cluster.observe(
        new Observer() {
          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (process.equals(host.process()) && operation.equals("read")) {
              host.drive().failNext(DiskError.REFUSAL);
            }
          }
        });

    assertThat(call(it -> it.dictionary(IDS).verify(1)).problems()).isNotEmpty();
    scene.awaitStatus(
        status ->
            status.nodes().stream()
                .anyMatch(
                    it -> it.address().equals(host.address().toString()) && it.replicas() == 0));
  }
}

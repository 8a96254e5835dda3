package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.records.Command;
import dev.permacode.records.Frame;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One small record goes bad, on one disk or in one node's memory. */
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
  @ValueSource(strings = {"identity", "witness"})
  void aNodeStartsThoughOneCannotBeOpened(String bad) throws Exception {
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

    KnownIssue.expectFailure(
        "unopenable-identity-stops-a-node",
        () -> assertThat(odd.process().isAlive()).as("the node runs").isTrue());
  }

  @Test
  void loadsGoOnAfterABitFlipsInTheLeadersRecordOfACommit() throws Exception {
    scene.world.allowLoggedErrors(true);
    AtomicBoolean flipped = new AtomicBoolean();
    scene.cluster.log.garbleCommands(
        bytes -> {
          if (Frame.decode(Command.class, bytes, "log") instanceof Command.Commit commit
              && !flipped.getAndSet(true)) {
            commit.segmentDigests()[0] ^= 1;
            return Catalog.encode(commit);
          }
          return bytes;
        });
    var _ = scene.finish(client.start(_ -> scene.load(ids)));
    assertThat(flipped).isTrue();
    scene.cluster.hosts().forEach(Host::losePower);
    scene.cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);

    CompletableFuture<Long> next = scene.finish(client.start(_ -> scene.load(ids)));

    KnownIssue.expectFailure("flipped-record-stops-loads", () -> assertThat(next).isCompleted());
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node returns after hundreds of loads, and more follow each other without a pause. */
class CatchUpTest implements Observer {
  private static final int MISSED = 300;

  /** The node has memory to stage 32 versions ahead of its chains. */
  private final Scene scene = new Scene(1, 4, 8, 2 << 20);

  private final Host late = scene.host(3);
  private long version;
  private long versionsAskedFor;
  private boolean ready;

  private void returnAfterMissedLoads() {
    late.losePower();
    Scene.Client writer = scene.new Client();
    Dictionary ids = writer.open();
    var _ =
        writer.start(
            _ -> {
              while (true) {
                version = scene.load(ids);
              }
            });
    awaitVersion(MISSED);
    scene.cluster.observe(this);
    late.startIfDown();
  }

  private void awaitVersion(long wanted) {
    assertThat(scene.world.runUntil(() -> version >= wanted, Scene.LIMIT)).isTrue();
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (to.equals(late.process()) && reply instanceof Reply.Changes window) {
      versionsAskedFor += window.changes().size();
    } else if (from.equals(late.process())
        && request instanceof NodeRequest.Pulse
        && reply instanceof Reply.Health health) {
      ready = health.ready();
    }
  }

  @Test
  void itReadsFewerRecordsThanItMissed() {
    returnAfterMissedLoads();
    assertThat(scene.world.runUntil(() -> ready, Duration.ofSeconds(10)))
        .as("it catches up")
        .isTrue();
    assertThat(versionsAskedFor).isBetween(1L, (long) MISSED);
  }

  @Test
  void ifNoPeerListsItsSegmentsItReadsEachMissedVersionAFewTimes() {
    LongHistoryTest.leaveOutOfEachList(scene, Integer.MAX_VALUE);
    returnAfterMissedLoads();
    assertThat(scene.world.runUntil(() -> ready, Duration.ofSeconds(10)))
        .as("it catches up")
        .isTrue();
    assertThat(versionsAskedFor).isBetween((long) MISSED, 5 * version);
  }

  @Test
  void whileItsRepairIsHeldUpItPilesUpNoLoads() {
    scene.cluster.network.setDetainer((request, _, _) -> Wiretap.kindOf(request).equals("Salvage"));
    returnAfterMissedLoads();
    awaitVersion(2 * MISSED);
    assertThat(versionsAskedFor).isLessThan(20 * version);
    assertThat(late.drive().packs().size()).isLessThan(32);

    scene.cluster.network.setDetainer((_, _, _) -> false);
    assertThat(scene.world.runUntil(() -> ready, Duration.ofSeconds(20)))
        .as("it catches up")
        .isTrue();
  }
}

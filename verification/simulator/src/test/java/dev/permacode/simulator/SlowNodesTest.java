package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.PackFile;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nodes that are up and sound, and can't keep pace with small loads. */
class SlowNodesTest implements Observer {
  private static final Duration SYNC = Duration.ofSeconds(2);

  private final Scene scene = new Scene(1, 3, 2, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private long version;

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (process.equals(scene.host(2).process())
        && operation.equals("sync")
        && file.contains(PackFile.SUFFIX)) {
      process.sleep(SYNC);
    }
  }

  /** Also the test of slow-node-is-never-restartable, since /restartable reads this count. */
  @Test
  void aNodeThatIsOnlyAFewLoadsBehindIsWholeNowAndThen() throws Exception {
    scene.cluster.observe(this);
    var loads =
        client.start(
            _ -> {
              while (true) {
                version = scene.load(ids);
              }
            });
    scene.world.runFor(SYNC.multipliedBy(4));
    List<Integer> degraded = new ArrayList<>();
    while (degraded.size() < 10) {
      scene.world.runFor(Duration.ofSeconds(1));
      degraded.add(client.call(Permacode::status).dictionaries().getFirst().shardsDegraded());
    }
    assertThat(loads).isNotDone();
    assertThat(version).isGreaterThan(10);

    KnownIssue.expectFailure("slow-node-stays-behind", () -> assertThat(degraded).contains(0));
  }

  /**
   * Hundreds of loads at once fill the queue that these requests wait in. Pulses have their own.
   */
  @Test
  void aLoadIsNotToldToBringBackNodesThatAreOnlyBusy() throws Exception {
    scene.cluster.network.setDetainer((request, _, _) -> Wiretap.kindOf(request).equals("Stage"));
    CompletableFuture<Long> load = client.start(_ -> scene.load(ids));
    assertThat(scene.world.runUntil(load::isDone, Scene.LIMIT.multipliedBy(10))).isTrue();
    assertThat(client.call(Permacode::status).nodes()).allMatch(ClusterStatus.NodeStatus::up);
    Throwable failure = load.exceptionNow();

    KnownIssue.expectFailure(
        "many-small-loads-at-once",
        () -> assertThat(failure).hasMessageNotContaining("Bring these nodes back"));
  }
}

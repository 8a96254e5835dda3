package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes that are up and sound, and can't keep pace with small loads. */
class SlowNodesTest implements Observer {
  private static final Duration SYNC = Duration.ofSeconds(2);

  private final Scene scene = new Scene(1, 3, 2, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private long version;
  private Duration sync = SYNC;

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (process.equals(scene.host(2).process())
        && operation.equals("sync")
        && file.contains(StoredFile.SUFFIX)) {
      process.sleep(sync);
    }
  }

  /** Also the test of slow-node-is-never-restartable, since /restartable reads this count. */
  @Test
  void aNodeThatIsOnlyAFewLoadsBehindIsWholeNowAndThen() {
    scene.cluster.observe(this);
    // It misses a load, which it must fetch while it stages the later ones.
    loadAndLook(4);
    keepStagingFromTheSlowNode();
    loadAndLook(1);
    scene.cluster.network.setDetainer((_, _, _) -> false);
    loadAndLook(30);

    List<Integer> degraded = loadAndLook(10);
    assertThat(degraded).contains(0);

    sync = Duration.ofHours(1);
    assertThat(loadAndLook(24).getLast()).as("once its disk hangs").isEqualTo(2);
  }

  /**
   * Hundreds of loads at once fill the queue that these requests wait in. Pulses have their own.
   */
  @Test
  void aLoadIsNotToldToBringBackNodesThatAreOnlyBusy() {
    scene.cluster.network.setDetainer((request, _, _) -> Wiretap.kindOf(request).equals("Stage"));
    CompletableFuture<Long> load = client.start(_ -> scene.load(ids));
    assertThat(scene.world.runUntil(load::isDone, Scene.LIMIT.multipliedBy(10))).isTrue();
    assertThat(client.call(Permacode::status).nodes()).allMatch(ClusterStatus.NodeStatus::up);
    Throwable failure = load.exceptionNow();

    assertThat(failure).hasMessageNotContaining("Bring these nodes back");
  }

  /** Nodes have threads for 256 such requests, which those that wait for copies would fill. */
  @Test
  void hundredsOfLoadsAtOnceStageAFewAtATime() {
    Set<Long> staging = new HashSet<>();
    AtomicInteger most = new AtomicInteger();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void request(SimProcess from, SimProcess to, Request<?> request) {
            if (request instanceof NodeRequest.Stage stage && staging.add(stage.attempt())) {
              most.accumulateAndGet(staging.size() - (int) version, Math::max);
            }
          }
        });
    var loads =
        Stream.generate(() -> client.start(_ -> version = Math.max(scene.load(ids), version)))
            .limit(300)
            .toList();
    assertThat(
            scene.world.runUntil(
                () -> loads.stream().allMatch(CompletableFuture::isDone),
                Scene.LIMIT.multipliedBy(5)))
        .isTrue();

    assertThat(loads).allSatisfy(load -> assertThat(load).isCompleted());
    assertThat(version).isEqualTo(300);
    assertThat(most).hasValueLessThan(100);
  }

  /** Writing a version down then takes longer than the leader waits for one answer. */
  @Test
  void loadsAreConfirmedWhileOthersGoOnThoughEverySyncIsSlow() {
    scene.cluster.observe(
        new Observer() {
          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (operation.equals("sync") && file.contains("witness")) {
              process.sleep(Duration.ofSeconds(3));
            }
          }
        });
    List<CompletableFuture<Long>> loads = new ArrayList<>();
    while (loads.size() < 60) {
      loads.add(client.start(_ -> scene.load(ids)));
      scene.world.runFor(Duration.ofSeconds(1));
    }

    assertThat(loads.subList(0, 40)).allSatisfy(load -> assertThat(load).isCompleted());
  }

  @Test
  void aLoadIsConfirmedThoughTheFollowersSyncsTurnVerySlowAtItsCommit() {
    scene.world.runFor(SYNC);
    SimProcess leader = scene.cluster.leader().orElseThrow().process();
    scene.cluster.observe(
        new Observer() {
          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (scene.cluster.witness.newestVersion(ids.id()) > 0
                && !process.equals(leader)
                && operation.equals("sync")
                && file.startsWith(Host.CATALOG)) {
              process.sleep(Duration.ofSeconds(9));
            }
          }
        });
    long start = scene.world.nanos();

    assertThat(scene.finish(client.start(_ -> scene.load(ids)))).isCompletedWithValue(1L);
    assertThat(scene.since(start)).as("a slow sync was needed").isGreaterThan(SYNC);
  }

  @Test
  void aBusyDictionaryHoldsUpNoOthersRepair() {
    Dictionary quiet =
        client.call(it -> it.create("quiet", DictionaryOptions.defaults().withShards(2)));
    client.call(_ -> scene.load(quiet));
    scene.world.runFor(SYNC);
    String file = scene.host(2).drive().packs().getFirst();
    // It then gets each of the busy one's loads by a repair, which is never done.
    keepStagingFromTheSlowNode();
    scene.cluster.observe(this);
    CompletableFuture<Long> loads = keepLoading();
    scene.world.runFor(SYNC.multipliedBy(5));
    scene.host(2).drive().loseFile(file);
    scene.world.runFor(SYNC.multipliedBy(10));

    assertThat(loads).isNotDone();
    assertThat(client.call(Permacode::status).dictionaries())
        .filteredOn(each -> each.name().equals("quiet"))
        .singleElement()
        .returns(0, ClusterStatus.DictionaryStatus::shardsDegraded);
  }

  private CompletableFuture<Long> keepLoading() {
    return client.start(
        _ -> {
          while (true) {
            version = scene.load(ids);
          }
        });
  }

  private void keepStagingFromTheSlowNode() {
    int slow =
        client.call(Permacode::status).nodes().stream()
            .filter(node -> node.address().equals(scene.host(2).address().toString()))
            .findAny()
            .orElseThrow()
            .id();
    scene.cluster.network.setDetainer(
        (request, _, _) ->
            Wiretap.kindOf(request).equals("Stage") && Envelope.decode(request).node() == slow);
  }

  private List<Integer> loadAndLook(int loads) {
    List<Integer> degraded = new ArrayList<>();
    while (degraded.size() < loads) {
      var _ = client.start(_ -> scene.load(ids));
      scene.world.runFor(Duration.ofMillis(500));
      degraded.add(shardsDegraded());
    }
    return degraded;
  }

  private int shardsDegraded() {
    return client.call(Permacode::status).dictionaries().getFirst().shardsDegraded();
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a repair's round trips cost, and how many it takes. */
class RefillTest implements Observer {
  private static final int SHARDS = 64;
  private static final int MISSED = 160;

  /** With this memory, a window holds 16 versions if each touches every shard. */
  private final Scene scene = new Scene(1, 4, SHARDS, 2 << 20);

  private final Host late = scene.host(3);
  private final List<Request<?>> answered = new ArrayList<>();
  private final List<Topology> topologies = new ArrayList<>();
  private boolean ready;

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (request instanceof NodeRequest.Salvage || request instanceof NodeRequest.Verify) {
      answered.add(request);
    } else if (reply instanceof Topology topology) {
      topologies.add(topology);
    } else if (from.equals(late.process()) && reply instanceof Reply.Health health) {
      ready = health.ready();
    }
  }

  @Test
  void smallLoadsAreFetchedInOneRoundTripForEachShard() {
    assertOneRoundTripForEachShard();
  }

  private void assertOneRoundTripForEachShard() {
    late.losePower();
    Scene.Client writer = scene.new Client();
    Dictionary ids = writer.open();
    for (int load = 0; load < MISSED; load++) {
      Strings row = Strings.of(List.of("id-" + load));
      writer.call(_ -> ids.load(row));
    }
    scene.cluster.observe(this);
    late.startIfDown();
    scene.world.runFor(Duration.ofSeconds(10));
    assertThat(ready).isTrue();
    assertThat(answered).hasSizeBetween(SHARDS / 2, SHARDS);
  }

  @Test
  void soAreTheyByTheRecordsIfNoPeerListsThem() {
    LongHistoryTest.leaveOutOfEachList(scene, MISSED);
    assertOneRoundTripForEachShard();
  }

  @Test
  void aHolderAnswersWhileItsChecksQueue() {
    scene.cluster.observe(this);
    scene.new Client().open();
    Topology topology = topologies.getLast();
    Layout layout = topology.layouts().getFirst();
    long dictionary = layout.spec().id();
    int node = topology.memberAt(late.address()).orElseThrow().id();
    int shard = layout.shardsOf(node)[0];
    // A check of a version that the node lacks waits for the catalog, which stands in for its work.
    var check = new NodeRequest.Verify(dictionary, new Head(1, 1, 0, 0), shard);
    var fetch = new NodeRequest.Salvage(dictionary, shard, new long[] {1}, new int[] {1}, false);
    scene.world.runFor(Duration.ofSeconds(2));
    scene.cluster.network.setDetainer((request, _, _) -> Wiretap.kindOf(request).equals("History"));
    SimProcess peer = scene.cluster.newClient("peer");
    peer.execute(
        () -> {
          for (NodeRequest<?> request : List.of(check, check, check, fetch)) {
            Call.toNode(peer, scene.cluster.network.transportFor(peer), topology, node, request);
            peer.sleep(Duration.ofMillis(50));
          }
        });
    scene.world.runFor(Duration.ofMillis(400));
    assertThat(answered).singleElement().isInstanceOf(NodeRequest.Salvage.class);
  }
}

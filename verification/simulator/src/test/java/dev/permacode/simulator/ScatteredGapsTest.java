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
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node has staged only every other load, as a slow one does. */
class ScatteredGapsTest implements Observer {
  private static final int SHARDS = 2;

  private final Scene scene = new Scene(1, 3, SHARDS, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private final Host late = scene.host(2);
  private int fetches;

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (to.equals(late.process()) && request instanceof NodeRequest.Salvage) {
      fetches++;
    }
  }

  private long missALoad() {
    scene.cluster.network.setDetainer((request, _, _) -> Wiretap.kindOf(request).equals("Salvage"));
    late.losePower();
    long version = client.call(_ -> scene.load(ids));
    late.startIfDown();
    scene.world.runFor(Duration.ofSeconds(2));
    return version;
  }

  private void stageALoad() {
    client.call(_ -> scene.load(ids));
    scene.world.runFor(Duration.ofMillis(500));
  }

  private void healsThrough(long version) {
    scene.cluster.observe(this);
    scene.cluster.network.setDetainer((_, _, _) -> false);
    scene.world.runFor(Duration.ofSeconds(30));
    assertThat(client.call(_ -> ids.verify(version)).problems()).isEmpty();
  }

  @Test
  void itFetchesEachShardOnce() {
    for (int gap = 0; gap < 9; gap++) {
      missALoad();
      stageALoad();
    }
    assertThat(late.drive().packs()).hasSize(9);

    healsThrough(missALoad());

    assertThat(fetches).isEqualTo(SHARDS);
  }

  @Test
  void whatItStagedMayBeTheOnlyCopy() {
    List<Host> others = List.of(scene.host(0), scene.host(1));
    missALoad();
    List<String> sound = others.stream().flatMap(it -> it.drive().packs().stream()).toList();
    stageALoad();
    List<String> lost =
        others.stream()
            .flatMap(it -> it.drive().packs().stream())
            .filter(name -> !sound.contains(name))
            .toList();
    late.losePower();
    long version = client.call(_ -> scene.load(ids));
    assertThat(lost).hasSameSizeAs(others);
    for (int i = 0; i < others.size(); i++) {
      Host other = others.get(i);
      other.losePower();
      assertThat(other.drive().packs()).as("not yet merged").contains(lost.get(i));
      other.drive().loseFile(lost.get(i));
    }
    scene.cluster.hosts().forEach(Host::startIfDown);

    healsThrough(version);

    assertThat(fetches).as("it asked in vain first").isGreaterThan(2 * SHARDS);
  }
}

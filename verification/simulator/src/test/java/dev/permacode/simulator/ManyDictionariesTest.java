package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ManyDictionariesTest {
  private final Scene scene = new Scene(1, 5, 5, 40, 64 << 20);
  private final Scene.Client client = scene.new Client();

  /** Background work visits only a few quiet dictionaries at a time. */
  @Test
  void quietOnesAreStillRepairedAndMoved() {
    for (int i = 0; i < 30; i++) {
      String name = "other" + i;
      client.call(it -> scene.load(it.create(name, DictionaryOptions.defaults().withShards(10))));
    }
    scene.world.runFor(Duration.ofSeconds(40));
    Drive drive = scene.host(4).drive();
    int files = drive.packs().size();
    drive.loseFile(drive.packs().getFirst());
    assertThat(scene.world.runUntil(() -> drive.packs().size() >= files, Duration.ofSeconds(30)))
        .isTrue();

    scene.world.runFor(Duration.ofSeconds(40));
    scene.cluster.addHost();
    scene.world.runFor(Duration.ofSeconds(10));
    assertThat(client.call(Permacode::status).nodes())
        .hasSize(6)
        .allMatch(node -> node.replicas() >= 4 * 30);
  }

  /** One round of the leader's for each would take a quarter of a minute more. */
  @Test
  void theyGetTheirMajoritiesBackTogether() {
    for (int i = 0; i < 30; i++) {
      String name = "other" + i;
      client.call(it -> scene.load(it.create(name, DictionaryOptions.defaults().withShards(40))));
    }
    scene.awaitStatus(
        status -> status.dictionaries().stream().allMatch(it -> it.shardsDegraded() == 0));
    scene.host(3).losePower();
    scene.host(4).losePower();
    long start = scene.world.nanos();
    scene.awaitStatus(status -> !status.ready());
    scene.awaitStatus(ClusterStatus::ready);
    assertThat(scene.since(start)).isLessThan(Duration.ofSeconds(20));
  }
}

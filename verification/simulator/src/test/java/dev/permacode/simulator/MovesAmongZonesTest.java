package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Watcher;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Topology;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The hosts lie in three zones in turn. Each shard keeps a replica in each while they change. */
class MovesAmongZonesTest {
  private static final int SHARDS = 32;

  /** Looks at every layout that any node or client is given. */
  private static final class Zones extends OperatedCluster implements Observer {
    private final Set<String> crowded = new TreeSet<>();
    private final Set<Layout.Move> moves = new HashSet<>();

    Zones(long seed, int nodes, Duration repairAfter) {
      super(
          new Scene(
              seed,
              new Settings(
                  nodes,
                  3,
                  SHARDS,
                  3,
                  Settings.SEED_WITH_ZONES,
                  64,
                  1,
                  1 << 30,
                  repairAfter,
                  Scene.LIMIT,
                  Settings.SELDOM,
                  true)));
      cluster.observe(this);
      call(it -> loadMany(it, IDS, "first", 300));
    }

    @Override
    public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
      if (reply instanceof Topology topology) {
        topology.layouts().forEach(layout -> look(topology, layout));
      }
    }

    private void look(Topology topology, Layout layout) {
      moves.addAll(layout.moves());
      for (int shard = 0; shard < layout.spec().shards(); shard++) {
        List<String> racks =
            IntStream.of(layout.holdersOf(shard)).mapToObj(n -> topology.member(n).rack()).toList();
        if (Set.copyOf(racks).size() < racks.size()) {
          crowded.add("shard %d in %s".formatted(shard, racks));
        }
      }
    }

    Host add(int number) {
      return cluster.addHost(new Address("n" + number, 7000), Drive.Image.EMPTY);
    }

    void drain(Host host) {
      run(it -> it.drain(host.address()));
    }

    void awaitRest() {
      scene.world.runFor(A_WHILE);
      scene.awaitStatus(it -> it.dictionaries().stream().allMatch(d -> d.replicasToMove() == 0));
    }

    List<String> problems() {
      return call(Permacode::status).problems();
    }
  }

  @Test
  void whenTwoZonesGrow() {
    // Which of a shard's two moves comes first depends on the order of the joins.
    for (int seed = 1; seed <= 6; seed++) {
      Zones zones = new Zones(seed, 3, Settings.SELDOM);
      zones.add(3);
      zones.add(4);
      zones.awaitRest();

      assertThat(zones.moves).hasSizeGreaterThanOrEqualTo(SHARDS);
      assertThat(zones.crowded).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void whenADrainedReplicasOnlyHomeInItsZoneIsDown() {
    Zones zones = new Zones(1, 6, Settings.SELDOM);
    Host home = zones.scene.host(0);
    home.losePower();
    zones.scene.world.runFor(Duration.ofSeconds(40));
    zones.drain(zones.scene.host(3));
    zones.scene.world.runFor(Duration.ofSeconds(40));
    home.startIfDown();
    zones.awaitRest();

    assertThat(zones.call(Permacode::status).nodes())
        .filteredOn(ClusterStatus.NodeStatus::draining)
        .allMatch(it -> it.replicas() == 0);
    assertThat(zones.crowded).isEmpty();
  }

  @Test
  void aShardThatLacksItsMajorityIsRescuedWhileAZoneIsDown() {
    Zones zones = new Zones(1, 4, Settings.SELDOM);
    List.of(1, 2).forEach(zone -> zones.add(3 + zone));
    zones.awaitRest();
    List.of(1, 4, 5).forEach(node -> zones.scene.host(node).losePower());
    zones.scene.world.runFor(Duration.ofSeconds(30));

    assertThat(zones.<Long>call(it -> OperatedCluster.loadMany(it, Zones.IDS, "later", 300)))
        .isEqualTo(600);
  }

  @Test
  void statusNamesACrowdedZoneWhileReplicasMove() {
    Zones zones = new Zones(1, 4, Settings.SELDOM);
    zones.drain(zones.scene.host(2));
    zones.awaitRest();
    assertThat(zones.problems()).anyMatch(it -> it.contains("replicas: zone0. Add nodes"));

    Host slow = zones.add(5);
    slow.drive().slowBy(30);
    zones.scene.awaitStatus(it -> it.dictionaries().getFirst().replicasToMove() > 0);
    assertThat(zones.problems()).anyMatch(it -> it.contains("zone0. Replicas are moving"));

    slow.drive().slowBy(1);
    zones.scene.awaitStatus(it -> it.problems().isEmpty());
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("storm.seeds", 6));
  }

  /** Nodes come and go amid an operator's commands, while one zone at a time is at fault. */
  @ParameterizedTest
  @MethodSource("seeds")
  void inAStorm(int seed, @TempDir Path backup) {
    Zones zones = new Zones(seed, 6, Settings.SELDOM);
    zones.backup = backup;
    Random random = new Random(seed);
    List<Host> staying = new ArrayList<>(zones.cluster.hosts());
    List<Runnable> commands =
        List.of(
            () -> zones.call(it -> OperatedCluster.loadMany(it, Zones.IDS, "later", 300)),
            () -> zones.erase("first-7"),
            () ->
                zones.call(it -> it.create("moved-in", DictionaryOptions.defaults().withShards(8))),
            () -> zones.call(it -> OperatedCluster.importPair(it, "moved-in", "apple", 1)),
            () -> zones.run(it -> it.rename("moved-in", "renamed")),
            () -> zones.backUp(Zones.IDS),
            () -> zones.call(it -> zones.restoreBackup(it, "copy", 2 * SHARDS, Watcher.NONE)));

    for (int step = 0; step < commands.size(); step++) {
      for (int zone = 0; zone < 3; zone++) {
        List<Host> ofZone = inZone(staying, zone);
        if (random.nextBoolean() && ofZone.size() == 2) {
          staying.add(zones.add(6 + 3 * step + zone));
        } else if (random.nextBoolean() && ofZone.size() == 3) {
          Host leaving = ofZone.get(1 + random.nextInt(2));
          staying.remove(leaving);
          zones.drain(leaving);
        }
      }
      zones.scene.world.runFor(Duration.ofMillis(random.nextInt(600)));
      List<Host> harmed = inZone(zones.cluster.hosts(), random.nextInt(3));
      harmed.stream().filter(_ -> random.nextInt(3) > 0).forEach(Host::losePower);
      zones.scene.world.runFor(Duration.ofMillis(random.nextInt(15_000)));
      harmed.forEach(Host::startIfDown);
      zones.scene.awaitStatus(it -> it.nodes().stream().allMatch(ClusterStatus.NodeStatus::up));
      commands.get(step).run();
    }
    zones.awaitRest();

    assertThat(zones.moves).hasSizeGreaterThan(SHARDS);
    assertThat(zones.crowded).isEmpty();
    Map<Long, String> values =
        zones.call(it -> OperatedCluster.contentsOf(it.dictionary(Zones.IDS).latest()));
    assertThat(values).hasSize(600).containsValue(null).doesNotContainValue("first-7");
    assertThat(
            zones.<Map<Long, String>>call(
                it -> OperatedCluster.contentsOf(it.dictionary("copy").latest())))
        .isEqualTo(values);
  }

  private static List<Host> inZone(List<Host> hosts, int zone) {
    return hosts.stream()
        .filter(host -> Integer.parseInt(host.name().substring(1)) % 3 == zone)
        .toList();
  }
}

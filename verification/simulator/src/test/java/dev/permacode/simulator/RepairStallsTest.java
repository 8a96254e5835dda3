package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.core.protocol.Topology;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Open bugs of repairs, drains and purges, each beside a case that works. */
class RepairStallsTest extends OperatedCluster {
  RepairStallsTest() {
    super(new Scene(1, 6, 3, 12, 1 << 30, true));
  }

  /** As the manual says. Their addresses then give no answer, as switched-off machines do. */
  private void drainAndSwitchOff(int machines) {
    List<Host> old = Stream.generate(cluster::addHost).limit(machines).toList();
    scene.world.runFor(A_WHILE);
    old.forEach(host -> run(it -> it.drain(host.address())));
    scene.world.runFor(Scene.LIMIT);
    old.forEach(Host::retire);
    for (Host gone : old) {
      cluster.hosts().forEach(it -> cluster.network.swallow(it.name(), gone.name()));
    }
    scene.awaitStatus(it -> it.ready() && it.nodes().size() == 6);
  }

  /** Voters come first. */
  private List<Host> holdersOfAShardWithFewestVoters() {
    Dictionary ids = scene.new Client().open();
    Topology topology = ids.topology();
    List<Host> voters = cluster.hosts().subList(0, 3);
    return IntStream.range(0, ids.shards())
        .mapToObj(
            shard ->
                Arrays.stream(topology.layout(ids.id()).holdersOf(shard))
                    .mapToObj(node -> cluster.host(topology.member(node).address().host()))
                    .map(Optional::orElseThrow)
                    .sorted(Comparator.comparing(Host::name))
                    .toList())
        .min(Comparator.comparingLong(it -> it.stream().filter(voters::contains).count()))
        .orElseThrow();
  }

  private CompletableFuture<Long> loadOnceTheSecondOfTwoDeadReplicasReturns() {
    List<Host> holders = holdersOfAShardWithFewestVoters();
    call(it -> loadMany(it, IDS, "first", 200));
    holders.getFirst().losePower();
    call(it -> loadMany(it, IDS, "second", 200));
    holders.subList(1, 3).forEach(Host::losePower);
    holders.getFirst().startIfDown();
    scene.world.runFor(Duration.ofSeconds(15));
    assertThat(call(Permacode::status).ready()).isFalse();
    holders.get(1).startIfDown();
    return scene.finish(scene.new Client().start(it -> loadMany(it, IDS, "third", 200)));
  }

  @Test
  void loadsGoOnWhenAReplicaReturns() {
    assertThat(loadOnceTheSecondOfTwoDeadReplicasReturns()).isCompleted();
  }

  @Test
  void alsoIfManyMachinesWereOnceDrained() throws Exception {
    drainAndSwitchOff(20);

    CompletableFuture<Long> load = loadOnceTheSecondOfTwoDeadReplicasReturns();

    KnownIssue.expectFailure(
        "stuck-repair-waits-for-every-retired-machine", () -> assertThat(load).isCompleted());
  }

  private int replicasLeftByADrain(boolean afterATakeover) {
    call(it -> loadMany(it, IDS, "user", 100));
    run(it -> it.hold(IDS));
    backUp(IDS);
    Scene.Client standby = startAStandby();
    if (afterATakeover) {
      standby.call(it -> it.resume(IDS));
    }
    scene.world.runFor(Scene.LIMIT);
    assertThat(stateOf(IDS) == State.STOPPED).isEqualTo(afterATakeover);
    run(it -> it.drain(scene.host(5).address()));
    scene.world.runFor(Scene.LIMIT);
    return call(Permacode::status).nodes().stream()
        .filter(ClusterStatus.NodeStatus::draining)
        .mapToInt(ClusterStatus.NodeStatus::replicas)
        .sum();
  }

  @Test
  void aDrainMovesAHeldDictionary() {
    assertThat(replicasLeftByADrain(false)).isZero();
  }

  @Test
  void andOneThatAStandbyHasTakenOver() throws Exception {
    int left = replicasLeftByADrain(true);

    KnownIssue.expectFailure(
        "stopped-dictionary-keeps-a-drain-from-ending", () -> assertThat(left).isZero());
  }

  private long purgeDue() {
    return call(Permacode::status).dictionaries().getFirst().purgeByMillis();
  }

  @Test
  void aNewLeaderKnowsOfAPurgeThatADownNodeOwes() throws Exception {
    String value = "ann.ashdown@example.org";
    load(IDS, value);
    scene.world.runFor(A_WHILE);
    Host absent =
        cluster.hosts().stream().filter(it -> !it.drive().packs().isEmpty()).toList().getLast();
    absent.losePower();
    erase(value);
    scene.world.runFor(A_WHILE);
    assertThat(purgeDue()).isPositive();

    cluster.leader().orElseThrow().handOverLead();
    scene.world.runFor(A_WHILE);

    assertThat(isOnAnyDisk(value)).isTrue();
    long due = purgeDue();
    KnownIssue.expectFailure(
        "status-forgets-a-due-purge-after-an-election", () -> assertThat(due).isPositive());
  }
}

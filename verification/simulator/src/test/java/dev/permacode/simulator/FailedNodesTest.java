package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Two neighbours of five die, or their disks do, under all the checks of a storm. */
class FailedNodesTest {
  private static final Duration REPAIR_AFTER = Duration.ofSeconds(50);

  /** In simulated time, which is the same on every machine. */
  private static final Duration SOON = Duration.ofSeconds(15);

  private static final class Stage {
    final Cluster cluster;
    final Layout before;
    private int loads;

    Stage(Simulation run) {
      cluster = run.cluster;
      run.workload.createDictionary();
      assertThat(loadsWithin(SOON)).isTrue();
      run.heal();
      before = layout();
    }

    Layout layout() {
      return cluster.truth.layout();
    }

    int id(Host host) {
      return cluster.memberAt(host).orElseThrow().id();
    }

    List<Host> holdersOf(int shard) {
      return cluster.hosts().stream().filter(host -> before.holds(id(host), shard)).toList();
    }

    /** Two holders of one shard, neither of which leads. */
    List<Host> neighbours() {
      Host leader = cluster.leader().orElseThrow();
      return holdersOf(0).stream().filter(host -> !host.equals(leader)).limit(2).toList();
    }

    int replicasOn(List<Host> hosts) {
      return hosts.stream().mapToInt(host -> layout().shardsOf(id(host)).length).sum();
    }

    /** Starts a load of new strings for every shard, which is tried until it commits. */
    boolean loadsWithin(Duration limit) {
      String id = "load-" + ++loads;
      List<@Nullable String> rows = new ArrayList<>();
      IntStream.range(0, 200).forEach(row -> rows.add(id + "-" + row));
      SimProcess writer = cluster.newClient("writer");
      cluster.truth.give(new Ledger.Input(writer.name(), id, 0, 1, rows));
      writer.execute(
          () -> {
            while (cluster.ledger.find(id).isEmpty()) {
              try (Permacode client = cluster.connect(writer, ClientOptions.defaults())) {
                client.dictionary(Cluster.DICTIONARY).load(id, Strings.of(rows));
              } catch (PermacodeException refused) {
                writer.sleep(Duration.ofMillis(300));
              }
            }
            writer.kill();
          });
      return cluster.world.runUntil(() -> !writer.isAlive(), limit);
    }

    void pass(Duration time) {
      cluster.world.runFor(time);
    }

    void awaitMoves() {
      assertThat(cluster.world.runUntil(() -> !layout().moves().isEmpty(), SOON)).isTrue();
    }

    /** So that no replica that is on its way gets there. */
    void holdUpCopying(AtomicBoolean held) {
      cluster.network.setDetainer(
          (request, _, _) -> held.get() && Wiretap.kindOf(request).equals("Salvage"));
    }
  }

  private static void play(int seeds, Consumer<Stage> script) {
    Settings settings =
        new Settings(
            5,
            seeds,
            10,
            3,
            1,
            64,
            1,
            64 << 20,
            REPAIR_AFTER,
            Duration.ofSeconds(5),
            Settings.SELDOM);
    Violation violation =
        Simulation.run(
                1,
                null,
                _ -> settings,
                run -> {
                  script.accept(new Stage(run));
                  run.heal();
                })
            .violation();
    if (violation != null) {
      throw violation;
    }
  }

  private static void loadsGoOnAndTheNodesAreEmptied(Consumer<Drive> fault) {
    play(
        5,
        stage -> {
          List<Host> failed = stage.neighbours();
          failed.forEach(host -> fault.accept(host.drive()));
          assertThat(stage.loadsWithin(SOON)).isTrue();
          long shared =
              IntStream.range(0, 10)
                  .filter(shard -> stage.holdersOf(shard).containsAll(failed))
                  .count();
          assertThat(stage.replicasOn(failed))
              .as("one replica is moved for each shard")
              .isEqualTo(12 - shared);

          stage.pass(REPAIR_AFTER);
          assertThat(stage.replicasOn(failed)).isZero();

          failed.forEach(host -> host.drive().mend());
          stage.pass(SOON);
          // An even share is six, and placement comes within one of that.
          assertThat(stage.cluster.hosts())
              .allSatisfy(host -> assertThat(stage.replicasOn(List.of(host))).isBetween(5, 7));
          assertThat(stage.layout().moves()).isEmpty();
        });
  }

  @Test
  void fullDisksAreRepairedAway() {
    loadsGoOnAndTheNodesAreEmptied(drive -> drive.leaveRoomFor(0));
  }

  @Test
  void deadDisksAreRepairedAway() {
    loadsGoOnAndTheNodesAreEmptied(drive -> drive.failOperations(100));
  }

  @Test
  void aDeadDiskIsNoticedWithNoLoad() {
    play(
        5,
        stage -> {
          List<Host> failed = stage.neighbours().subList(0, 1);
          failed.getFirst().drive().failOperations(100);
          stage.pass(REPAIR_AFTER.minus(SOON));
          assertThat(stage.layout().epoch()).isEqualTo(stage.before.epoch());
          stage.pass(SOON.multipliedBy(2));
          assertThat(stage.replicasOn(failed)).isZero();
        });
  }

  @Test
  void loadsGoOnWhenTwoDisksHang() {
    play(
        5,
        stage -> {
          List<SimProcess> hung = stage.neighbours().stream().map(Host::process).toList();
          CompletableFuture<Boolean> mended = new CompletableFuture<>();
          stage.cluster.observe(
              new Observer() {
                @Override
                public void disk(SimProcess process, String operation, String file) {
                  if (hung.contains(process) && operation.equals("sync")) {
                    process.join(mended);
                  }
                }
              });
          assertThat(stage.loadsWithin(SOON.plusSeconds(25))).isTrue();
          mended.complete(true);
        });
  }

  @Test
  void loadsGoOnWhenTheLeaderAndItsNeighbourDie() {
    play(
        5,
        stage -> {
          Host leader = stage.cluster.leader().orElseThrow();
          int shard = stage.before.shardsOf(stage.id(leader))[0];
          stage.holdersOf(shard).stream()
              .filter(host -> !host.equals(leader))
              .findFirst()
              .orElseThrow()
              .losePower();
          leader.losePower();
          assertThat(stage.loadsWithin(SOON)).isTrue();
        });
  }

  @Test
  void aHolderThatReturnsCallsTheRescueOff() {
    play(
        5,
        stage -> {
          AtomicBoolean held = new AtomicBoolean(true);
          stage.holdUpCopying(held);
          List<Host> dead = stage.neighbours();
          dead.forEach(Host::losePower);
          stage.pass(Duration.ofSeconds(9));
          assertThat(stage.layout().moves()).isEmpty();
          stage.awaitMoves();

          dead.getFirst().startIfDown();
          stage.pass(Duration.ofSeconds(5));
          held.set(false);
          stage.pass(SOON);
          assertThat(stage.layout().moves()).isEmpty();
          assertThat(stage.layout().epoch()).isEqualTo(stage.before.epoch());
        });
  }

  @Test
  void aRescueWaitsForItsCopy() {
    play(
        5,
        stage -> {
          AtomicBoolean held = new AtomicBoolean(true);
          stage.holdUpCopying(held);
          stage.neighbours().forEach(Host::losePower);
          stage.awaitMoves();
          stage.pass(SOON);
          assertThat(stage.layout().holders()).isEqualTo(stage.before.holders());
          held.set(false);
          assertThat(stage.loadsWithin(SOON.multipliedBy(2))).isTrue();
        });
  }

  @Test
  void noReplicaIsRebuiltFromACopyThatLacksAConfirmedLoad() {
    play(
        5,
        stage -> {
          List<Host> dead = stage.neighbours();
          Host survivor =
              stage.holdersOf(0).stream().filter(it -> !dead.contains(it)).findAny().orElseThrow();
          survivor.losePower();
          assertThat(stage.loadsWithin(SOON)).isTrue();
          dead.forEach(Host::losePower);
          survivor.startIfDown();

          assertThat(stage.loadsWithin(REPAIR_AFTER.plus(SOON))).isFalse();
          assertThat(stage.layout().holdersOf(0))
              .containsExactlyInAnyOrder(stage.before.holdersOf(0));
        });
  }

  @Test
  void nodesThatAreLateAfterAColdStartGetTheirFullTime() {
    play(
        3,
        stage -> {
          List<Host> all = stage.cluster.hosts();
          List<Host> late = all.subList(3, 5);
          all.forEach(Host::losePower);
          all.subList(0, 3).forEach(Host::startIfDown);
          stage.pass(SOON);
          // The next leader finds most nodes in service, as after any election.
          stage.cluster.leader().orElseThrow().handOverLead();
          stage.pass(SOON.plusSeconds(10));
          assertThat(stage.replicasOn(late)).isEqualTo(12);

          assertThat(stage.loadsWithin(REPAIR_AFTER)).isTrue();
        });
  }
}

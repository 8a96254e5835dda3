package dev.permacode.simulator;

import dev.permacode.simulator.checks.Checks;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Coverage;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.faults.Nemesis;
import dev.permacode.simulator.workload.AlterDrill;
import dev.permacode.simulator.workload.AmnesiaDrill;
import dev.permacode.simulator.workload.DeadFileDrill;
import dev.permacode.simulator.workload.FailedNodesDrill;
import dev.permacode.simulator.workload.FlippedBitDrill;
import dev.permacode.simulator.workload.FoldDrill;
import dev.permacode.simulator.workload.HistoriesDrill;
import dev.permacode.simulator.workload.MinorityDrill;
import dev.permacode.simulator.workload.OddReplicaDrill;
import dev.permacode.simulator.workload.OldPulseDrill;
import dev.permacode.simulator.workload.PausedWriterDrill;
import dev.permacode.simulator.workload.ScrubDrill;
import dev.permacode.simulator.workload.SnapshotDrill;
import dev.permacode.simulator.workload.StalledCommitDrill;
import dev.permacode.simulator.workload.StreamDrill;
import dev.permacode.simulator.workload.Workload;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.DiskSpeed;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed: a new cluster goes through storms of faults under load, and must heal after each. */
final class Simulation {
  record Outcome(
      @Nullable Violation violation,
      Coverage coverage,
      int versions,
      long faults,
      long events,
      long fingerprint) {}

  final World world;
  final Cluster cluster;
  final Checks checks;
  final Workload workload;
  private final List<Workload> workloads = new ArrayList<>();
  private final Chance chance;
  private final Nemesis nemesis;

  private Simulation(
      long seed, @Nullable Consumer<String> trace, Function<Chance, Settings> settings) {
    world = new World(seed, trace);
    chance = world.chance();
    cluster = new Cluster(world, settings.apply(chance));
    checks = Checks.watch(cluster);
    workload = new Workload(cluster, checks);
    workloads.add(workload);
    nemesis = new Nemesis(cluster);
    world.log("setup", cluster.settings::toString);
  }

  static Outcome run(long seed, @Nullable Consumer<String> trace) {
    return run(seed, trace, Settings::choose, Simulation::play);
  }

  /** Follows a script in place of the storms, under the same checks. */
  static Outcome run(
      long seed,
      @Nullable Consumer<String> trace,
      Function<Chance, Settings> settings,
      Consumer<Simulation> script) {
    Simulation run = new Simulation(seed, trace, settings);
    Violation violation = null;
    try {
      script.accept(run);
    } catch (Violation found) {
      violation = run.unlessLeftToAnOperator(found);
    } catch (RuntimeException thrown) {
      // Checks run the product's code too, between events.
      violation = new Violation("Nothing is left uncaught", thrown.toString(), thrown);
    }
    return new Outcome(
        violation,
        run.cluster.coverage,
        run.cluster.ledger.latest(),
        run.nemesis.faults(),
        run.world.eventCount(),
        run.world.fingerprint());
  }

  private @Nullable Violation unlessLeftToAnOperator(Violation found) {
    String what = String.valueOf(found.getMessage());
    boolean hasLostEntries = cluster.log.hasLostEntries() && what.startsWith("OneLog");
    if (!hasLostEntries && !(what.startsWith("Recovery") && cluster.lacksMostVotersBy(what))) {
      return found;
    }
    world.log("CHECK", () -> "an operator takes over from: " + what);
    cluster.coverage.reach(
        hasLostEntries ? Case.UNWITNESSED_ENTRIES_LOST : Case.RESUMED_WITHOUT_MOST_VOTERS);
    try {
      Checks.afterAResume(cluster, workloads.stream().map(Workload::checks).toList());
      return null;
    } catch (Violation still) {
      return still;
    }
  }

  private void play() {
    cluster.witness.takeLateWrites();
    if (cluster.settings.witnessLasts() && chance.oneIn(3)) {
      cluster.witness.swapIntoGaps();
    }
    // The rest are as a machine whose files are all in memory.
    if (!chance.oneIn(4)) {
      cluster.runDisksAt(DiskSpeed.choose(chance, cluster.settings.hashBits() < Long.SIZE));
    }
    // Otherwise hardly a seed would ask the leader for a list.
    if (cluster.settings.hashSeed() % 2 == 0) {
      cluster.witness.failFirstListReadOn(
          machine -> cluster.leader().filter(it -> !it.name().equals(machine)).isPresent());
    }
    workload.createDictionary();
    for (int more = chance.oneIn(5) ? chance.between(1, 3) : 0; more > 0; more--) {
      workloads.add(workload.inAnotherDictionary());
    }
    for (int storms = chance.between(1, 3); storms > 0; storms--) {
      if (chance.oneIn(8)) {
        // Long enough for the heartbeats to stretch.
        world.runFor(chance.millis(35_000, 50_000));
      }
      storm();
      heal();
    }
    if (chance.oneIn(6)) {
      FailedNodesDrill.run(workloads);
      heal();
    }
    if (cluster.voters() > 1 && chance.oneIn(8)) {
      stormWithoutTheWitnessInOneZone();
    }
    drill();
    nemesis.echoMinutesLater();
  }

  private void storm() {
    nemesis.letTimePass();
    Duration span = chance.millis(20, 4_000);
    workloads.forEach(each -> each.start(span));
    if (workloads.size() > 1) {
      chance.pick(workloads).startImports(span);
      chance.pick(workloads).startErasure(span);
      workloads.forEach(each -> each.startBackup(span));
      workload.startLifetime(span);
    }
    nemesis.startStorm(span);
    boolean lasts = cluster.hosts().size() > cluster.settings.replicas() && chance.oneIn(6);
    if (lasts) {
      nemesis.failNeighbours(span);
      // So that loads race with the rebuilding too.
      world.runFor(Duration.ofSeconds(10));
      workloads.forEach(each -> each.start(span));
    }
    world.runFor(span);
    world.runUntil(
        () -> workloads.stream().allMatch(Workload::isFinished), chance.millis(1_000, 20_000));
  }

  /**
   * The leader and some other machines lose their way to the witness. A storm falls when the lead
   * is due to move, and loads must then finish though they are still cut off.
   */
  private void stormWithoutTheWitnessInOneZone() {
    List<Host> zone =
        Stream.concat(
                cluster.leader().stream(), cluster.hosts().stream().filter(_ -> chance.oneIn(2)))
            .distinct()
            .limit(cluster.voters() - 1)
            .toList();
    world.log("FAULT", () -> zone.stream().map(Host::name).toList() + " can't reach the witness");
    zone.forEach(cluster.witness::cutOff);
    List<Host> before = cluster.hosts();
    List<SimProcess> running = before.stream().map(Host::process).toList();
    List<Host> voters = before.stream().filter(Host::isVoter).toList();
    workloads.forEach(each -> each.start(Duration.ofSeconds(1)));
    world.runFor(chance.millis(22_000, 27_000));
    storm();
    leaveOneWayToTheWitness(zone, before);
    if (voters.stream().anyMatch(Host::isRetired)) {
      letARestartedVoterFence(zone, running);
    }
    endStormAndAwaitLoads();
    cluster.coverage.reachIf(
        zone.size() > 1, Case.LOADS_GO_ON_WITH_A_ZONE_CUT_OFF_FROM_THE_WITNESS);
    cluster.witness.endCutOffs();
    heal();
  }

  /**
   * If the storm has destroyed every node outside the zone, the witness is down for the whole
   * cluster, and a new machine can't join. So one node gets its way back, and the rest stay cut
   * off.
   */
  private void leaveOneWayToTheWitness(List<Host> zone, List<Host> before) {
    if (cluster.hosts().stream()
        .filter(host -> !zone.contains(host))
        .anyMatch(host -> before.contains(host) || host.drive().names().contains("identity"))) {
      return;
    }
    List<Host> left = zone.stream().filter(host -> !host.isRetired()).toList();
    giveWayBack(left.getLast());
  }

  private void giveWayBack(Host host) {
    world.log("CALM", () -> host.name() + " reaches the witness again");
    cluster.witness.endCutOff(host);
  }

  /**
   * With a voter lost for good, one that restarts must fence, by itself or through another voter.
   * If all of them are in the zone it waits, as docs/catalog.md says. So if that leaves the catalog
   * with no leader, one of them gets its way back, and the rest stay cut off.
   */
  private void letARestartedVoterFence(List<Host> zone, List<SimProcess> before) {
    List<Host> left = cluster.hosts().stream().filter(Host::isVoter).toList();
    if (!zone.containsAll(left)
        || left.stream().map(Host::process).allMatch(it -> it.isAlive() && before.contains(it))) {
      return;
    }
    world.after(
        Duration.ofSeconds(10),
        () -> {
          if (cluster.leader().isEmpty()) {
            giveWayBack(left.getLast());
          }
        });
  }

  private void drill() {
    if (chance.oneIn(8)) {
      MinorityDrill.run(workload);
      heal();
    }
    if (chance.oneIn(8)) {
      OddReplicaDrill.run(workload);
    }
    if (chance.oneIn(4)) {
      FlippedBitDrill.run(workload);
      heal();
    }
    if (cluster.settings.foldPolicy().evenIfCached() && chance.oneIn(2)) {
      FoldDrill.run(workload);
      heal();
    }
    if (chance.oneIn(8)) {
      ScrubDrill.run(workload);
      heal();
    }
    List<Consumer<Workload>> rarer =
        List.of(DeadFileDrill::run, OldPulseDrill::run, StalledCommitDrill::run);
    if (chance.oneIn(4)) {
      chance.pick(rarer).accept(workload);
      heal();
    }
    if (chance.oneIn(20)) {
      PausedWriterDrill.run(workload);
      heal();
    }
    if (chance.oneIn(4)) {
      checks.recovery().awaitFreedSpace();
    }
    if (chance.oneIn(4)) {
      AlterDrill.run(workload);
    }
    if (chance.oneIn(10)) {
      StreamDrill.run(workload);
    }
    if (cluster.settings.witnessLasts() && chance.oneIn(3)) {
      HistoriesDrill.run(workload);
    }
    if (chance.oneIn(8) && cluster.ledger.latest() > 0) {
      AmnesiaDrill.run(workload, nemesis::echo);
    } else if (cluster.settings.witnessLasts() && chance.oneIn(4) && cluster.ledger.latest() > 0) {
      SnapshotDrill.run(workload, nemesis::echo);
    }
  }

  void heal() {
    endStormAndAwaitLoads();
    checks.recovery().awaitWholeness();
  }

  private void endStormAndAwaitLoads() {
    nemesis.endStorm();
    checks
        .recovery()
        .await(() -> workloads.stream().flatMap(each -> each.unfinished().stream()).toList());
  }
}

package dev.permacode.simulator;

import dev.permacode.simulator.checks.Checks;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Coverage;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.faults.Nemesis;
import dev.permacode.simulator.workload.AmnesiaDrill;
import dev.permacode.simulator.workload.MinorityDrill;
import dev.permacode.simulator.workload.OddReplicaDrill;
import dev.permacode.simulator.workload.ScrubDrill;
import dev.permacode.simulator.workload.Workload;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a new cluster goes through storms of faults under load, and must heal after each. */
final class Simulation {
  record Outcome(
      long seed,
      @Nullable Violation violation,
      Coverage coverage,
      int versions,
      long faults,
      long events,
      long fingerprint) {}

  private final World world;
  private final Chance chance;
  private final Cluster cluster;
  private final Checks checks;
  private final Workload workload;
  private final Nemesis nemesis;

  private Simulation(long seed, @Nullable Consumer<String> trace) {
    world = new World(seed, trace);
    chance = world.chance();
    cluster = new Cluster(world, Settings.choose(chance));
    checks = Checks.watch(cluster);
    workload = new Workload(cluster, checks);
    nemesis = new Nemesis(cluster);
  }

  static Outcome run(long seed, @Nullable Consumer<String> trace) {
    Simulation run = new Simulation(seed, trace);
    Violation violation = null;
    try {
      run.play();
    } catch (Violation found) {
      violation = found;
    }
    return new Outcome(
        seed,
        violation,
        run.cluster.coverage,
        run.cluster.ledger.latest(),
        run.nemesis.faults(),
        run.world.eventCount(),
        run.world.fingerprint());
  }

  private void play() {
    world.log("setup", cluster.settings::toString);
    workload.createDictionary();
    for (int storms = chance.between(1, 3); storms > 0; storms--) {
      nemesis.lull();
      Duration span = chance.millis(20, 4_000);
      workload.start(span);
      nemesis.startStorm(span);
      world.runFor(span);
      world.runUntil(workload::isFinished, chance.millis(1_000, 20_000));
      heal();
    }
    if (chance.oneIn(8)) {
      MinorityDrill.run(workload);
      heal();
    }
    if (chance.oneIn(8)) {
      OddReplicaDrill.run(workload);
    }
    if (chance.oneIn(8)) {
      ScrubDrill.run(workload);
      heal();
    }
    if (chance.oneIn(4)) {
      checks.recovery().awaitFreedSpace();
    }
    if (chance.oneIn(8) && cluster.ledger.latest() > 0) {
      AmnesiaDrill.run(workload);
    }
  }

  private void heal() {
    nemesis.endStorm();
    checks.recovery().await(workload::unfinished);
    checks.recovery().awaitWholeness();
  }
}

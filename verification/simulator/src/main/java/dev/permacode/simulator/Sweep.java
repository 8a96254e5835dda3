package dev.permacode.simulator;

import dev.permacode.simulator.Simulation.Outcome;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One calm script, run again and again, each time with the next mishap of a list: its point. */
abstract class Sweep<M> {
  private final long seed;

  Sweep(long seed) {
    this.seed = seed;
  }

  /** Follows the script with no mishap, and lists those that it offers. */
  abstract List<M> survey(Simulation run);

  abstract void play(Simulation run, M mishap);

  /** Three voters, which each hold every shard, and no scrub to find what verify misses. */
  private static Settings settings(Chance chance) {
    Duration minute = Duration.ofMinutes(1);
    return new Settings(
        3,
        3,
        2,
        3,
        chance.anyLong(),
        64,
        1,
        chance.pickOf(64 << 10, 1 << 30),
        minute,
        Duration.ofSeconds(3),
        Settings.SELDOM);
  }

  final List<M> mishaps() {
    List<M> found = new ArrayList<>();
    Violation violation =
        Simulation.run(seed, null, Sweep::settings, run -> found.addAll(survey(run))).violation();
    if (violation != null) {
      throw violation;
    }
    return found;
  }

  /** Ends at the first failure. */
  final Campaign runAll() {
    List<M> mishaps = mishaps();
    return Campaign.run(
        "point", 0, mishaps.size(), 1, point -> run(mishaps.get((int) point), null));
  }

  final Outcome replay(int point, Consumer<String> trace) {
    return run(mishaps().get(point), trace);
  }

  private Outcome run(M mishap, @Nullable Consumer<String> trace) {
    return Simulation.run(seed, trace, Sweep::settings, run -> play(run, mishap));
  }

  /** Loads until the first node has merged its pack files, and has a new one beside the result. */
  static void loadPastAMerge(Simulation run, BooleanSupplier enough) {
    Drive drive = run.cluster.hosts().getFirst().drive();
    for (int most = 0, now = 0; (now >= most || now < 2) && !enough.getAsBoolean(); ) {
      run.workload.loadWithin(Duration.ofSeconds(5));
      now = drive.packs().size();
      most = Math.max(most, now);
    }
  }
}

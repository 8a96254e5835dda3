package dev.permacode.simulator;

import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Damages each range of each kind of file in turn, under a running node. As soon as verify and
 * status say that all is well again, the next node gets the same damage, until all three have had
 * it.
 */
final class ByteSweep extends Sweep<ByteSweep.Harm> {
  private static final int MOST_RANGES = 16;
  private static final int LEAST_RANGE_BYTES = 8;

  /** Nodes' files differ, so a file is named by its kind, and a range by its place in the file. */
  record Harm(String kind, boolean largest, int range, int ranges, Damage.Shape shape) {}

  ByteSweep(long seed) {
    super(seed);
  }

  private static void fill(Simulation run) {
    run.workload.createDictionary();
    loadPastAMerge(run, () -> false);
    run.world.runFor(Duration.ofSeconds(3));
  }

  static String kindOf(String file) {
    return file.replaceAll("[0-9a-f]{16}", "*");
  }

  private static Optional<String> find(Drive drive, String kind, boolean largest) {
    Comparator<String> bySize = Comparator.comparingInt(drive::size);
    return drive.names().stream()
        .filter(name -> kindOf(name).equals(kind))
        .max(largest ? bySize : bySize.reversed());
  }

  /** The largest pack file is a merged one, and the smallest is one load's. */
  @Override
  List<Harm> survey(Simulation run) {
    fill(run);
    Drive drive = run.cluster.hosts().getFirst().drive();
    List<Harm> all = new ArrayList<>();
    for (String name : drive.names()) {
      String kind = kindOf(name);
      boolean largest = find(drive, kind, true).orElseThrow().equals(name);
      if (largest || find(drive, kind, false).orElseThrow().equals(name)) {
        int ranges = Math.min(MOST_RANGES, Math.ceilDiv(drive.size(name), LEAST_RANGE_BYTES));
        for (int range = 0; range < ranges; range++) {
          for (Damage.Shape shape : Damage.Shape.values()) {
            all.add(new Harm(kind, largest, range, ranges, shape));
          }
        }
        // A pack ends with its directory. Harm to a page beside it would give the file away.
        int slivers = Math.ceilDiv(drive.size(name), LEAST_RANGE_BYTES);
        if (slivers > ranges) {
          all.add(
              new Harm(kind, largest, slivers - 1, slivers, Damage.Shape.BIT_FLIPS_ON_THE_DEVICE));
        }
      }
    }
    return all;
  }

  @Override
  void play(Simulation run, Harm harm) {
    fill(run);
    for (Host host : run.cluster.hosts()) {
      Optional<String> file = find(host.drive(), harm.kind, harm.largest);
      if (file.isPresent()) {
        int size = host.drive().size(file.get());
        Damage damage =
            new Damage(
                harm.shape, size * harm.range / harm.ranges, size * (harm.range + 1) / harm.ranges);
        run.world.log("FAULT", () -> damage + " in " + file.get() + " on " + host.name());
        run.cluster.noteHarm(host);
        host.drive().damage(file.get(), damage);
        run.checks.recovery().awaitWholeness();
      }
    }
  }
}

package dev.permacode.bench.dense;

import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.LoadResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Plays some of a dense cluster's machines. Each node has the same fraction of a machine's strings,
 * hour, cache and disk rates, so the disks' seconds are those of the full size.
 */
@Command(
    name = "dense-machines",
    description = "Worst hours on scaled-down dense machines with capped disks, and a zone lost.")
public final class DenseMachines implements Callable<Integer> {
  private static final double NEW = 25e6;
  private static final double RETURNING = 20e6;
  private static final int HOURS_A_YEAR = 8760;
  private static final double CACHE_BYTES = 60e9;
  private static final double READS_A_SECOND = 300e3;
  private static final double BYTES_A_SECOND = 3e9;

  /** A lost node's shards can then go to two others in equal parts. */
  private static final int SHARDS_PER_NODE = 2;

  @Option(names = "--machines", description = "In the cluster that is played. Default: 6.")
  private int machines = 6;

  @Option(names = "--years", description = "Of hourly loads. Default: 1.")
  private double years = 1;

  @Option(names = "--nodes", description = "How many of the machines are played. Default: 3.")
  private int nodes = Nodes.ZONES;

  @Option(names = "--shrink", description = "A node is one part in so many. Default: 1000.")
  private int shrink = 1000;

  @Option(names = "--uncapped", description = "Count the reads, but don't slow them.")
  private boolean uncapped;

  @Mixin private RigOptions options = new RigOptions();
  @Spec private CommandSpec spec = CommandSpec.create();

  /** The played nodes' part of a count for the whole cluster. */
  private int played(double full) {
    return (int) Math.round(full * nodes / machines / shrink);
  }

  private DiskCap.Rates disk() {
    return new DiskCap.Rates(
        Math.round(READS_A_SECOND / shrink), Math.round(BYTES_A_SECOND / shrink));
  }

  @Override
  public Integer call() throws IOException {
    Report report =
        new Report(spec.commandLine().getOut(), spec.commandLine().getErr(), options.json);
    int each = played(NEW * HOURS_A_YEAR * years / options.versions);
    Past past = new Past(options.workload, nodes, SHARDS_PER_NODE * nodes, options.versions, each);
    long cacheMib = Math.round(CACHE_BYTES / shrink / (1 << 20));
    String summary;
    try (Rig rig = new Rig(options, past, !uncapped)) {
      rig.prepare(cacheMib, report);
      double floor = RETURNING / machines / READS_A_SECOND;
      report.add("floor", new Figures().with("whole_s", floor).with("zone_lost_s", 1.5 * floor));
      // The node learns what its disk charges.
      report.add("first hour", hour(rig));
      summary = hours("worst hour", rig, report);
      rig.nodes.loseZone();
      summary += ", " + hours("zone lost", rig, report);
    }
    report.finish(summary + "; every answer checked");
    return 0;
  }

  private String hours(String label, Rig rig, Report report) throws IOException {
    List<Figures> hours = new ArrayList<>();
    for (int number = 1; number <= options.hours; number++) {
      rig.nodes.awaitQuiet();
      hours.add(report.add(label + " " + number, hour(rig)));
    }
    return report.sumUp(label, hours);
  }

  private Figures hour(Rig rig) throws IOException {
    Supplier<LoadResult> load = rig.calls().hour(played(NEW), played(RETURNING));
    Figures phases = new Figures();
    rig.nodes.capDisks(disk());
    Figures used =
        rig.measure(
            () -> {
              LoadResult result = load.get();
              result
                  .phases()
                  .forEach((name, time) -> phases.with(name + "_s", (double) time.toNanos() / 1e9));
              phases.with("strikes", result.strikes());
            });
    rig.nodes.capDisks(DiskCap.Rates.UNLIMITED);
    return used.with("disk_s", disk().secondsFor(used.get("reads"), used.get("read_gb") * 1e9))
        .with(phases);
  }
}

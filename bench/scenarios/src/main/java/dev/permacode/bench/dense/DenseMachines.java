package dev.permacode.bench.dense;

import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.LoadResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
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

  /** A shard then has eight slices, which are small beside the cache. */
  private static final int FULL_SLICES_PER_SHARD = 6;

  /** Of a hundredth of the strings each. Every shard is then due. */
  private static final int LOADS_BEFORE_A_FOLD = 10;

  private static final int ERASED_IDS = 200;
  private static final Duration TIME_TO_BEGIN = Duration.ofSeconds(5);
  private static final Duration BETWEEN_HOURS = Duration.ofSeconds(4);

  /**
   * What goes on beside the hours. An erasure stands for a merge, since it rewrites large files.
   */
  enum Row {
    WORST,
    RESTART,
    MERGE,
    FOLD,
    ZONE,
    REPAIR;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(names = "--rows", split = ",", description = "${COMPLETION-CANDIDATES}. Default: all.")
  private Set<Row> rows = EnumSet.allOf(Row.class);

  @Option(names = "--machines", description = "In the cluster that is played. Default: 6.")
  private int machines = 6;

  @Option(names = "--years", description = "Of hourly loads. Default: 1.")
  private double years = 1;

  @Option(names = "--nodes", description = "How many of the machines are played. Default: 3.")
  private int nodes = Nodes.ZONES;

  @Option(names = "--shards", description = "That each node serves: an even number. Default: 2.")
  private int shardsPerNode = 2;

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
    Past past = new Past(options.workload, nodes, shardsPerNode * nodes, options.versions, each);
    List<String> summary = new ArrayList<>();
    try (Rig rig = new Rig(options, past, !uncapped)) {
      long sliceEntries = past.size() / past.shards() / FULL_SLICES_PER_SHARD;
      rig.nodes.javaOptions = "-Dpermacode.sliceEntries=" + sliceEntries;
      rig.prepare(cacheMib(), report);
      report.add("stored", rig.stored());
      double floor = RETURNING / machines / READS_A_SECOND;
      report.add("floor", new Figures().with("whole_s", floor).with("zone_lost_s", 1.5 * floor));
      rig.nodes.capDisks(disk());
      // The nodes measure their disks after a start.
      rig.nodes.stop();
      Figures start = new Figures().with("ready_s", rig.start(cacheMib()));
      report.add("start", start.with("quiet_s", rig.nodes.awaitQuiet()));
      report.add("first hour", hour(rig));
      report.add("heap", rig.heap());
      for (Row row : EnumSet.copyOf(rows)) {
        bringAbout(row, rig, past);
        summary.add(hours(row, rig, report));
      }
    }
    report.finish(String.join(", ", summary) + "; every answer checked");
    return 0;
  }

  private long cacheMib() {
    return Math.round(CACHE_BYTES / shrink / (1 << 20));
  }

  /** Lets earlier background work end at full speed, and starts the row's under the caps. */
  private void bringAbout(Row row, Rig rig, Past past) throws IOException {
    rig.nodes.capDisks(DiskCap.Rates.UNLIMITED);
    rig.nodes.awaitQuiet();
    if (row == Row.FOLD) {
      for (int load = 0; load < LOADS_BEFORE_A_FOLD; load++) {
        var _ = rig.calls().hour((int) (past.size() / 100), 0).get();
      }
    }
    rig.nodes.capDisks(disk());
    switch (row) {
      case WORST, FOLD -> {}
      case RESTART -> {
        return;
      }
      case MERGE -> rig.calls().erase(ERASED_IDS);
      case ZONE -> rig.nodes.loseZone();
      case REPAIR -> {
        rig.nodes.loseZone();
        rig.nodes.wipeLost();
        rig.launch(cacheMib());
      }
    }
    Meter.pause(TIME_TO_BEGIN);
  }

  private String hours(Row row, Rig rig, Report report) throws IOException {
    List<Figures> hours = new ArrayList<>();
    for (int number = 1; number <= options.hours; number++) {
      if (row == Row.RESTART) {
        rig.nodes.stop();
        Figures ready = new Figures().with("ready_s", rig.start(cacheMib()));
        hours.add(report.add(row + " " + number, hour(rig).with(ready)));
        continue;
      }
      double beside = rig.measure(() -> Meter.pause(BETWEEN_HOURS)).get("read_gb") * 1e9;
      double share = disk().secondsFor(0, beside) / (double) BETWEEN_HOURS.toSeconds();
      hours.add(report.add(row + " " + number, hour(rig).with("disk_busy_before", share)));
    }
    return report.sumUp(row.toString(), hours);
  }

  private Figures hour(Rig rig) throws IOException {
    Supplier<LoadResult> load = rig.calls().hour(played(NEW), played(RETURNING));
    Figures phases = new Figures();
    Figures used =
        rig.measure(
            () -> {
              LoadResult result = load.get();
              result
                  .phases()
                  .forEach((name, time) -> phases.with(name + "_s", (double) time.toNanos() / 1e9));
              phases.with("strikes", result.strikes());
            });
    return used.with("disk_s", disk().secondsFor(used.get("reads"), used.get("read_gb") * 1e9))
        .with(phases);
  }
}

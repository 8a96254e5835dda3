package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.CORE;
import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.DuckDb;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main benchmark. */
@Command(name = "hourly", description = "Build the dictionary, then time and check fresh hours.")
public final class Hourly extends Scenario {
  private static final int REST_MILLIS = 10_000;

  @Option(names = "--hours", description = "Default: 3.")
  private int hours = 3;

  @Option(names = "--duckdb", description = "Run DuckDB on the same files, in turns.")
  private boolean withDuckDb;

  @Override
  void prepare(Lab lab, Report report) throws IOException {
    if (lab.isBuilt() || !withDuckDb) {
      super.prepare(lab, report);
      return;
    }
    try (DuckDb duckDb = lab.duckDb()) {
      Input base = lab.writeBase();
      rest(lab);
      report.add("duckdb build", duckDb.build(base));
      rest(lab);
      lab.build(base, report);
      lab.remember(duckDb);
      lab.clearScratch();
    }
  }

  /**
   * A virtual machine may give idle memory back to its host, and then pays to touch it again.
   * Without a rest, whichever ran second would get the memory that the first had just freed.
   */
  private static void rest(Lab lab) {
    Meter.pause(Duration.ofMillis((long) (REST_MILLIS * Math.min(1, lab.traffic().scale()))));
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    List<Figures> ours = new ArrayList<>();
    List<Figures> theirs = new ArrayList<>();
    for (int hour = 1; hour <= hours; hour++) {
      Input input = lab.writeNextHour();
      if (withDuckDb) {
        try (DuckDb duckDb = lab.duckDb()) {
          rest(lab);
          theirs.add(report.add("duckdb hour " + hour, duckDb.load(input)));
          lab.remember(duckDb);
        }
        rest(lab);
      }
      ours.add(report.add("hour " + hour, lab.timedLoad(input)));
      lab.clearScratch();
    }
    if (ours.isEmpty()) {
      return "built";
    }
    report.add("shards", lab.shardBalance());
    report.addSpread("hour", ours);
    Figures median = Figures.median(ours);
    String summary =
        "median hour %s s, %s core-seconds; worst %s s"
            .formatted(
                show(median.get(WALL)),
                show(median.get(CORE)),
                show(Figures.worst(ours).get(WALL)));
    if (!withDuckDb) {
      return summary;
    }
    report.addSpread("duckdb hour", theirs);
    double wall = median.get(WALL) / Figures.median(theirs).get(WALL);
    double core = median.get(CORE) / Figures.median(theirs).get(CORE);
    report.add("share of duckdb", new Figures().with("wall", wall).with("core", core));
    return "%s; %s of DuckDB's time, %s of its core-seconds"
        .formatted(summary, show(wall), show(core));
  }
}

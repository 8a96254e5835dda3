package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.CORE;
import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.lab.DuckDb;
import dev.permacode.bench.lab.DuckDb.Plan;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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

  @Option(names = "--and-back", description = "After each hour, decode its codes, and export.")
  private boolean andBack;

  @Override
  void prepare(Lab lab, Report report) throws IOException {
    if (lab.isBuilt() || !withDuckDb) {
      super.prepare(lab, report);
      return;
    }
    Input base = lab.writeBase();
    for (Plan plan : plans(lab)) {
      try (DuckDb duckDb = lab.duckDb(plan)) {
        rest(lab);
        report.add(plan + " build", duckDb.build(base));
      }
    }
    rest(lab);
    lab.build(base, report);
    lab.noteDuckDbIsLevel();
    lab.clearScratch();
  }

  private static List<Plan> plans(Lab lab) {
    return Plan.fitting(lab.traffic().workload());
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
    Map<Plan, List<Figures>> theirs = new EnumMap<>(Plan.class);
    for (int hour = 1; hour <= hours; hour++) {
      Input input = lab.writeNextHour();
      if (withDuckDb) {
        for (Plan plan : plans(lab)) {
          try (DuckDb duckDb = lab.duckDb(plan)) {
            rest(lab);
            theirs
                .computeIfAbsent(plan, _ -> new ArrayList<>())
                .add(report.add(plan + " hour " + hour, duckDb.load(input)));
          }
        }
        rest(lab);
      }
      LocalDateTime start = LocalDateTime.now(ZoneId.systemDefault());
      ours.add(report.add("hour " + hour, lab.timedLoad(input)));
      // The nodes say whether a slow hour met a slow disk, a pause or an election.
      lab.logsSince(start).forEach(line -> report.note("  " + line));
      if (withDuckDb) {
        lab.noteDuckDbIsLevel();
      }
      lab.clearScratch();
      if (andBack) {
        decodeAndExport(lab, report, input.rows(), hour);
      }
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
    theirs.forEach((plan, runs) -> report.addSpread(plan + " hour", runs));
    double wall = median.get(WALL) / bestMedian(theirs.values(), WALL);
    double core = median.get(CORE) / bestMedian(theirs.values(), CORE);
    report.add("share of duckdb", new Figures().with("wall", wall).with("core", core));
    return "%s; %s of DuckDB's time, %s of its core-seconds"
        .formatted(summary, show(wall), show(core));
  }

  private void decodeAndExport(Lab lab, Report report, Rows rows, int hour) throws IOException {
    Input codes = new Input(rows, lab.format(), lab.scratch("codes"));
    codes.writeCodes(lab.ledger()::code);
    report.add("decode " + hour, Decode.timed(lab, codes, "--assume-same"));
    report.add("export " + hour, Commands.timedExport(lab));
    lab.clearScratch();
    for (Plan plan : withDuckDb ? plans(lab) : List.<Plan>of()) {
      try (DuckDb duckDb = lab.duckDb(plan)) {
        report.add(plan + " decode " + hour, duckDb.decode(rows, lab.traffic()));
        report.add(plan + " export " + hour, duckDb.export(lab.traffic()));
      }
    }
  }

  private static double bestMedian(Collection<List<Figures>> plans, String figure) {
    return plans.stream().mapToDouble(runs -> Figures.median(runs).get(figure)).min().orElseThrow();
  }
}

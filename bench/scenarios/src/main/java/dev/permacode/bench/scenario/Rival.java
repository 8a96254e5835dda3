package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.CORE;
import static dev.permacode.bench.lab.Figures.WALL;

import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.DiskTrial;
import dev.permacode.bench.lab.DuckDb;
import dev.permacode.bench.lab.DuckDb.Plan;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** DuckDB's turns at the same work, with each plan that fits the ids. */
final class Rival {
  interface Turn {
    Figures take(DuckDb duckDb) throws IOException;
  }

  @Option(names = "--plan", description = "DuckDB's: TEXT or UUID. Default: each that fits.")
  private List<Plan> plans = new ArrayList<>();

  @Option(names = "--rest", description = "Seconds before each turn, at scale 1. Default: 10.")
  private double restSeconds = 10;

  private final Map<Plan, List<Figures>> turns = new EnumMap<>(Plan.class);

  /** Builds DuckDB's dictionaries, and then the cluster's. */
  void buildBoth(Lab lab, Report report) throws IOException {
    Input base = lab.writeBase();
    takeTurns(
        lab,
        report,
        "build",
        duckDb -> {
          lab.restDisk();
          return duckDb.build(base);
        });
    turns.clear();
    lab.restDisk();
    lab.build(base, report);
    lab.restDisk();
    report.add(
        "dd of as many bytes", DiskTrial.run(lab.scratch("disk"), lab.cluster().packBytes()));
    lab.noteDuckDbIsLevel();
    lab.clearScratch();
  }

  /** Ends with the rest before the product's turn. */
  void takeTurns(Lab lab, Report report, String label, Turn turn) throws IOException {
    for (Plan plan : plans.isEmpty() ? Plan.fitting(lab.traffic().workload()) : plans) {
      try (DuckDb duckDb = lab.duckDb(plan)) {
        rest(lab);
        Figures figures = report.add(plan + " " + label, turn.take(duckDb));
        turns.computeIfAbsent(plan, _ -> new ArrayList<>()).add(figures);
      }
    }
    rest(lab);
  }

  /**
   * A virtual machine may give idle memory back to its host, and then pays to touch it again.
   * Without a rest, whichever ran second would get the memory that the first had just freed.
   */
  private void rest(Lab lab) {
    Meter.pause(
        Duration.ofMillis((long) (1000 * restSeconds * Math.min(1, lab.traffic().scale()))));
  }

  /** How many times as fast these runs are as the best plan's turns since the last call. */
  Figures speedOf(List<Figures> runs) {
    Figures speed = new Figures();
    for (String figure : List.of(WALL, CORE)) {
      double own = Figures.median(runs).get(figure);
      double best =
          turns.values().stream()
              .mapToDouble(each -> Figures.median(each).get(figure))
              .min()
              .orElseThrow();
      speed.with(figure, own).with("duckdb_" + figure, best);
      speed.with(figure.replace("_s", "_speed"), best / own);
    }
    turns.clear();
    return speed.with("worst_" + WALL, Figures.worst(runs).get(WALL));
  }
}

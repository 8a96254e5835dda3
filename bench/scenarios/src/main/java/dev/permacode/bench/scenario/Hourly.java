package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.CORE;
import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The main benchmark. */
@Command(name = "hourly", description = "Build the dictionary, then time and check fresh hours.")
public final class Hourly extends Scenario {

  @Option(names = "--hours", description = "Default: 3.")
  private int hours = 3;

  @Option(names = "--duckdb", description = "Run DuckDB on the same files, in turns.")
  private boolean withDuckDb;

  @Mixin private Rival rival = new Rival();

  @Override
  void prepare(Lab lab, Report report) throws IOException {
    if (lab.isBuilt() || !withDuckDb) {
      super.prepare(lab, report);
    } else {
      rival.buildBoth(lab, report);
    }
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    List<Figures> ours = new ArrayList<>();

    for (int hour = 1; hour <= hours; hour++) {
      Input input = lab.writeNextHour();
      if (withDuckDb) {
        rival.takeTurns(lab, report, "hour " + hour, duckDb -> duckDb.load(input));
      }
      LocalDateTime start = LocalDateTime.now(ZoneId.systemDefault());
      ours.add(report.add("hour " + hour, lab.timedLoad(input)));
      // The nodes say whether a slow hour met a slow disk, a pause or an election.
      lab.logsSince(start).forEach(line -> report.note("  " + line));
      if (withDuckDb) {
        lab.noteDuckDbIsLevel();
      }
      lab.clearScratch();
    }
    if (ours.isEmpty()) {
      return "built";
    }
    report.add("shards", lab.shardBalance());
    report.addSpread("hour", ours);
    double allCore =
        ours.stream().mapToDouble(each -> each.get(CORE) + each.get("between_core_s")).sum();
    report.add(
        "hour mean",
        new Figures()
            .with(WALL, ours.stream().mapToDouble(each -> each.get(WALL)).sum() / hours)
            .with(CORE, allCore / hours));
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
    Figures speed = report.add("hour against duckdb", rival.speedOf(ours));
    return "%s; %s times DuckDB's speed, and %s times by core-seconds"
        .formatted(summary, show(speed.get("wall_speed")), show(speed.get("core_speed")));
  }
}

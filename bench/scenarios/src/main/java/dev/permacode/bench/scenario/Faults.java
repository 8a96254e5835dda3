package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Fault;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** What a failing node adds to the hour. */
@Command(name = "faults", description = "Kill, freeze or slow a node in the middle of an hour.")
public final class Faults extends Scenario {
  private static final String EXTRA = "extra_s";

  /** The leader also coordinates the load. */
  enum Victim {
    LEADER,
    OTHER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(names = "--fault", split = ",", description = "${COMPLETION-CANDIDATES}. Default: all.")
  private Fault[] faults = Fault.values();

  @Option(names = "--victim", split = ",", description = "${COMPLETION-CANDIDATES}. Default: both.")
  private Victim[] victims = Victim.values();

  @Option(
      names = "--at",
      split = ",",
      description = "When to strike, as shares of a healthy hour's time. Default: 0.5.")
  private double[] moments = {0.5};

  @Option(names = "--hours", description = "Healthy hours to compare with. Default: 3.")
  private int hours = 3;

  @Override
  String run(Lab lab, Report report) throws IOException {
    double healthy = Figures.median(lab.timedHours("healthy hour", hours, report)).get(WALL);
    List<Figures> runs = new ArrayList<>();
    for (Fault fault : faults) {
      for (Victim victim : victims) {
        for (double moment : moments) {
          Figures figures = faultyHour(lab, fault, victim, moment * healthy);
          figures.with(EXTRA, figures.get(WALL) - healthy);
          runs.add(report.add(victim + " " + fault + " at " + moment, figures));
        }
      }
    }
    return "a fault adds %s s at worst to an hour of %s s"
        .formatted(show(Figures.worst(runs).get(EXTRA)), show(healthy));
  }

  private static Figures faultyHour(Lab lab, Fault fault, Victim victim, double afterSeconds)
      throws IOException {
    Input input = lab.writeNextHour();
    Cluster cluster = lab.cluster();
    ProcessHandle node =
        cluster.node((cluster.leader() + (victim == Victim.LEADER ? 0 : 1)) % cluster.size());
    Measured<JsonNode> load =
        lab.measure(
            () ->
                lab.loadBeside(
                    input,
                    loaded -> {
                      Meter.pause(Duration.ofMillis((long) (1000 * afterSeconds)));
                      if (loaded.getAsBoolean()) {
                        throw new BenchException("The load ended before the fault. Lower --at.");
                      }
                      fault.inflict(node, loaded);
                    }));
    long start = System.nanoTime();
    cluster.start();
    cluster.awaitHealthy();
    double healing = Meter.secondsSince(start);
    lab.check(input, load.result());
    lab.clearScratch();
    return lab.describe(load).with("healing_s", healing);
  }
}

package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.CORE;
import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.Parallel;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Racing loads against the same loads in a row. */
@Command(
    name = "overlap",
    description = "Hours that share most new strings: one after another, then all at once.")
public final class Overlap extends Scenario {
  @Option(names = "--loads", description = "Default: 8.")
  private int loads = 8;

  private record Finished(Input input, JsonNode reported, double seconds) {
    long version() {
      return reported.required("version").asLong();
    }
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    double inARow = report.add("in a row", inARow(lab, report)).get(WALL);
    double atOnce = report.add("at once", atOnce(lab, report)).get(WALL);
    return "%d hours at once %s s, in a row %s s".formatted(loads, show(atOnce), show(inARow));
  }

  private Figures inARow(Lab lab, Report report) throws IOException {
    long known = lab.ledger().size();
    double wall = 0;
    double core = 0;
    for (int rival = 0; rival < loads; rival++) {
      Figures load = lab.timedLoad(lab.write("hour", lab.traffic().rivalHour(known, rival)));
      report.add("in a row " + (rival + 1), load);
      wall += load.get(WALL);
      core += load.get(CORE);
      lab.clearScratch();
    }
    return new Figures().with(WALL, wall).with(CORE, core);
  }

  private Figures atOnce(Lab lab, Report report) throws IOException {
    List<Input> inputs = new ArrayList<>();
    for (int rival = 0; rival < loads; rival++) {
      inputs.add(lab.write("hour-" + rival, lab.traffic().rivalHour(lab.ledger().size(), rival)));
    }
    Measured<List<Finished>> race = lab.measure(() -> race(lab, inputs));
    for (Finished load : race.result()) {
      lab.check(load.input(), load.reported());
      report.add("at once, version " + load.version(), new Figures().with(WALL, load.seconds()));
    }
    return race.figures();
  }

  /** Returns the loads in the order in which they committed. */
  private static List<Finished> race(Lab lab, List<Input> inputs) {
    Queue<Finished> finished = new ConcurrentLinkedQueue<>();
    long start = System.nanoTime();
    Parallel.allAtOnce(
        inputs.size(),
        rival -> {
          JsonNode reported = lab.load(inputs.get(rival));
          finished.add(new Finished(inputs.get(rival), reported, Meter.secondsSince(start)));
        });
    return finished.stream().sorted(Comparator.comparingLong(Finished::version)).toList();
  }
}

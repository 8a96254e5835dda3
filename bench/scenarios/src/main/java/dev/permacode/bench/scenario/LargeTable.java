package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.check.Outputs;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.lab.Child;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Lake;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** A table's first run, killed on the way, and then what the size of the table costs each run. */
@Command(
    name = "large-table",
    description = "Load an Iceberg table of many files in little memory, then five minutes' more.")
public final class LargeTable extends Scenario {
  private static final double FIVE_MINUTES = 1.0 / 12;

  @Option(names = "--table-files", description = "That the first load is in. Default: 100,000.")
  private int tableFiles = 100_000;

  @Option(names = "--memory", paramLabel = "<size>", description = "First run's. Default: 512m.")
  private String memory = "512m";

  @Option(names = "--step-size", paramLabel = "<size>", description = "For the first run.")
  private String stepSize = "";

  @Option(names = "--runs", description = "Of each kind. Default: 5.")
  private int runs = 5;

  @Option(names = "--warm-up", description = "Runs before those, left out. Default: 1.")
  private int warmUp = 1;

  @Override
  void prepare(Lab lab, Report report) throws IOException {
    if (lab.isBuilt()) {
      throw new BenchException("This benchmark needs a new --dir.");
    }
    lab.cluster().start();
    lab.create(Lab.DICTIONARY);
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    try (Lake lake = new Lake(lab.subfolder("lake"))) {
      String first = firstRun(lab, lake, report);
      Traffic usual = lab.traffic();
      Traffic fiveMinutes =
          new Traffic(usual.workload(), usual.seed(), usual.scale() * FIVE_MINUTES, usual.files());
      List<Figures> changed = new ArrayList<>();
      List<Figures> unchanged = new ArrayList<>();
      for (int run = 1 - warmUp; run <= runs; run++) {
        Input input = lab.write("minutes" + run, fiveMinutes.hour(lab.ledger().size()));
        changed.add(report.add("five minutes " + run, Tables.intoTable(lab, lake, input)));
        unchanged.add(report.add("nothing new " + run, withNothingNew(lab, lake)));
        lab.clearScratch();
      }
      return String.join(
          "; ",
          first,
          report.sumUp("five minutes", changed.subList(warmUp, changed.size())),
          report.sumUp("nothing new", unchanged.subList(warmUp, unchanged.size())));
    }
  }

  private static Figures withNothingNew(Lab lab, Lake lake) throws IOException {
    Measured<JsonNode> load = lab.measure(() -> lake.load(lab.cluster()));
    if (load.result().required("changed").asBoolean()) {
      throw new BenchException("A second run changed the table: " + load.result());
    }
    return load.figures();
  }

  private String firstRun(Lab lab, Lake lake, Report report) throws IOException {
    Input base = lab.write("base", Rows.even(lab.baseSize(), tableFiles, lab.baseSize(), id -> id));
    double gigabytes = (double) FileUtils.sizeOfDirectory(base.folder().toFile()) / 1e9;
    int hour = lake.append(Lake.EVENTS, base);
    List<String> options =
        stepSize.isEmpty()
            ? List.of("--memory", memory)
            : List.of("--memory", memory, "--step-size", stepSize);

    Measured<Long> killed = lab.measure(() -> killedOnTheWay(lab, lake, options));
    report.add("until the kill", killed.figures().with("files_staged", (double) killed.result()));
    Measured<JsonNode> resumed = lab.measure(() -> lake.load(lab.cluster(), options.toArray()));
    long made = resumed.result().required("files_made").asLong();
    report.add("after the kill", resumed.figures().with("files_made", (double) made));
    if (killed.result() + made != tableFiles) {
      throw new BenchException("The run after the kill made staged files again.");
    }

    JsonNode counts = resumed.result().required("counts").required(0);
    Ledger.Version all = lab.ledger().nextVersion(lab.baseSize(), counts.required("size").asLong());
    lake.takeOutputOf(hour, base);
    Outputs.codesInOrder(Lab.outputOf(base), Lake.CODE_COLUMN, all::record);
    lab.acceptUpTo(counts.required("version").asLong(), all);
    lab.clearScratch();
    List<Figures> both = List.of(killed.figures(), resumed.figures());
    return "first run of %s GB %s s, in at most %s GB"
        .formatted(
            show(gigabytes),
            show(both.stream().mapToDouble(it -> it.get(WALL)).sum()),
            show(Figures.worst(both).get("command_peak_gb")));
  }

  /** Kills the run once it has staged a third of the files, and returns how many it has then. */
  private long killedOnTheWay(Lab lab, Lake lake, List<String> options) {
    AtomicBoolean hasEnded = new AtomicBoolean();
    AtomicBoolean isKilled = new AtomicBoolean();
    Parallel.allAtOnce(
        2,
        task -> {
          if (task == 1) {
            while (!hasEnded.get() && lake.filesStaged() < Math.ceilDiv(tableFiles, 3)) {
              Meter.pause(Duration.ofMillis(100));
            }
            isKilled.set(true);
            Child.running().forEach(ProcessHandle::destroyForcibly);
            return;
          }
          try {
            lake.load(lab.cluster(), options.toArray());
            throw new BenchException("The run ended before its kill. Give a smaller --step-size.");
          } catch (BenchException failure) {
            if (!isKilled.get()) {
              throw failure;
            }
          } finally {
            hasEnded.set(true);
          }
        });
    return lake.filesStaged();
  }
}

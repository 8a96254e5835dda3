package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.LabOptions;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A benchmark on a cluster that holds the base dictionary. */
abstract class Scenario implements Callable<Integer> {
  @Mixin private LabOptions options = new LabOptions();

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--json", description = "Print one JSON object, and progress on standard error.")
  private boolean json;

  /** Adds its rows to the report, and returns the summary. */
  abstract String run(Lab lab, Report report) throws IOException;

  /** Sets the defaults in which this benchmark differs from the others. */
  void adjust(LabOptions options) throws IOException {}

  void prepare(Lab lab, Report report) throws IOException {
    if (lab.isBuilt()) {
      lab.resume();
    } else {
      lab.build(lab.writeBase(), report);
      lab.clearScratch();
    }
  }

  @Override
  public final Integer call() throws IOException {
    Report report = new Report(spec.commandLine().getOut(), spec.commandLine().getErr(), json);
    String summary;
    adjust(options);
    try (Lab lab = new Lab(options)) {
      try {
        prepare(lab, report);
        summary = run(lab, report);
      } catch (BenchException e) {
        throw new BenchException(e.getMessage() + lab.logTails());
      }
    }
    report.finish(summary + "; every answer checked");
    return 0;
  }
}

package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.check.Outputs;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import dev.permacode.bench.lab.SparkApplication;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The connector against the same job in Spark alone. */
@Command(
    name = "spark",
    description = "Hours through the Spark connector and in plain Spark, in one warm application.")
public final class Spark extends Scenario {
  @Option(names = "--hours", description = "Default: 3.")
  private int hours = 3;

  @Option(names = "--warm-up", description = "Hours before those, left out. Default: 1.")
  private int warmUp = 1;

  @Mixin private SparkOptions sparkOptions = new SparkOptions();

  @Option(names = "--no-plain", description = "Time only the connector.")
  private boolean withoutPlain;

  @Override
  String run(Lab lab, Report report) throws IOException {
    if (lab.format() != Format.PARQUET || hours < 1) {
      throw new BenchException("This needs --format parquet, and at least one hour.");
    }
    List<Figures> loads = new ArrayList<>();
    List<Figures> encodes = new ArrayList<>();
    List<Figures> plains = new ArrayList<>();
    try (SparkApplication spark = sparkOptions.start(lab, List.of());
        Ledger plainLedger = lab.copyOfLedger(spark.file("ledger"))) {
      if (!withoutPlain) {
        report.add("decode into a bucketed table", spark.time("copy").figures());
      }
      for (int hour = 1 - warmUp; hour <= hours; hour++) {
        Input input = lab.writeNextHour();
        spark.ask("survey", input.folder());
        if (!withoutPlain) {
          plains.add(report.add("plain hour " + hour, plain(lab, spark, input, plainLedger)));
        }
        loads.add(report.add("hour " + hour, load(lab, spark, input)));
        encodes.add(report.add("encode " + hour, encode(lab, spark, input)));
        lab.clearScratch();
      }
    }
    warmMedian("encode", encodes, report);
    double ours = warmMedian("hour", loads, report);
    if (withoutPlain) {
      return "median hour %s s".formatted(show(ours));
    }
    double theirs = warmMedian("plain hour", plains, report);
    return "median hour %s s, and %s s in plain Spark: %s times as fast"
        .formatted(show(ours), show(theirs), show(theirs / ours));
  }

  private double warmMedian(String label, List<Figures> runs, Report report) {
    List<Figures> warm = runs.subList(warmUp, runs.size());
    report.addSpread(label, warm);
    return Figures.median(warm).get(WALL);
  }

  private static Figures plain(Lab lab, SparkApplication spark, Input input, Ledger ledger)
      throws IOException {
    Path out = lab.scratch("plain");
    Measured<JsonNode> run = spark.time("plain", input.folder(), out);
    recorded(input, out, ledger, run.result()).finish();
    return run.figures();
  }

  private static Figures load(Lab lab, SparkApplication spark, Input input) throws IOException {
    Path out = lab.scratch("loaded");
    Measured<JsonNode> run = spark.time("load", input.folder(), out);
    lab.accept(
        run.result().required("version").asLong(),
        recorded(input, out, lab.ledger(), run.result()));
    return run.figures();
  }

  private static Figures encode(Lab lab, SparkApplication spark, Input input) throws IOException {
    Path out = lab.scratch("encoded");
    Figures figures = spark.time("encode", input.folder(), out).figures();
    Outputs.codesInAnyOrder(input.rows(), out, lab.ledger()::expect);
    return figures;
  }

  private static Ledger.Version recorded(Input input, Path out, Ledger ledger, JsonNode reported)
      throws IOException {
    Ledger.Version version =
        ledger.nextVersion(input.rows().idLimit(), reported.required("size").asLong());
    Outputs.codesInAnyOrder(input.rows(), out, version::record);
    return version;
  }
}

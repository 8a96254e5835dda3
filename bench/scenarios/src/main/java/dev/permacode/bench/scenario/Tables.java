package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.check.Outputs;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.DiskTrial;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Lake;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import dev.permacode.bench.lab.SparkApplication;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Fresh hours from table to table, in turns with the other ways of writing the same columns. */
@Command(
    name = "tables",
    description = "Hours from one Iceberg table into another, against folders and against Spark.")
public final class Tables extends Scenario {
  private static final String SPARKS_EVENTS = "spark_events";

  @Option(names = "--hours", description = "Of each way. Default: 3.")
  private int hours = 3;

  @Option(names = "--warm-up", description = "Hours before those, left out. Default: 2.")
  private int warmUp = 2;

  @Option(names = "--rest", description = "Seconds before each turn, at scale 1. Default: 10.")
  private double restSeconds = 10;

  @Option(names = "--in-spark", description = "Time the Spark connector too.")
  private boolean inSpark;

  @Mixin private SparkOptions sparkOptions = new SparkOptions();

  /** Loads an hour, and checks its codes. */
  private interface Loader {
    Figures load(Input hour) throws IOException;
  }

  private record Way(String name, Loader loader, List<Figures> runs) {
    Way(String name, Loader loader) {
      this(name, loader, new ArrayList<>());
    }

    double seconds() {
      return Figures.median(runs).get(WALL);
    }
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    if (lab.format() != Format.PARQUET || hours < 1) {
      throw new BenchException("This needs --format parquet, and at least one hour.");
    }
    try (Lake lake = new Lake(lab.subfolder("lake"));
        SparkApplication spark = inSpark ? sparkOptions.startWith(lake, lab) : null) {
      Way table = new Way("table", hour -> intoTable(lab, lake, hour));
      Way folder = new Way("folder", hour -> intoFolder(lab, hour));
      List<Way> ways =
          new ArrayList<>(List.of(table, folder, new Way("dd", hour -> diskAlone(lab, hour))));
      if (spark != null) {
        ways.add(new Way("spark", hour -> inSpark(lab, lake, spark, hour)));
      }
      takeTurns(lab, ways, report);
      return ways.stream()
          .map(
              way ->
                  "%s, %s of the folder's time"
                      .formatted(
                          report.sumUp(way.name, way.runs), show(way.seconds() / folder.seconds())))
          .collect(Collectors.joining("; "));
    }
  }

  private void takeTurns(Lab lab, List<Way> ways, Report report) throws IOException {
    for (int hour = 1 - warmUp; hour <= hours; hour++) {
      for (Way way : hour % 2 == 0 ? ways : ways.reversed()) {
        Input input = lab.write(way.name + hour, lab.traffic().hour(lab.ledger().size()));
        // A virtual disk takes a burst quickly, and then crawls until its host has stored that.
        Meter.pause(
            Duration.ofMillis((long) (1000 * restSeconds * Math.min(1, lab.traffic().scale()))));
        Figures figures = report.add(way.name + " " + hour, way.loader.load(input));
        if (hour >= 1) {
          way.runs.add(figures);
        }
        lab.clearScratch();
      }
    }
  }

  /** Times the command on some new files of the events, and checks their codes. */
  static Figures intoTable(Lab lab, Lake lake, Input input) throws IOException {
    int hour = lake.append(Lake.EVENTS, input);
    Measured<JsonNode> load = lab.measure(() -> lake.load(lab.cluster()));
    lake.takeOutputOf(hour, input);
    lab.check(input, Lake.CODE_COLUMN, load.result().required("counts").required(0));
    return load.figures().with(Lab.phasesOf(load.result()));
  }

  private static Figures intoFolder(Lab lab, Input input) throws IOException {
    Path out = Lab.outputOf(input).folder();
    Measured<JsonNode> load =
        lab.measure(() -> lab.cluster().run("load", Lab.DICTIONARY, input.folder(), "--out", out));
    lab.check(input, load.result());
    return load.figures().with(Lab.phasesOf(load.result()));
  }

  /** The least that a flushed copy of the input can take, and how much the disk itself varies. */
  private static Figures diskAlone(Lab lab, Input input) throws IOException {
    long bytes = FileUtils.sizeOfDirectory(input.folder().toFile());
    return new Figures().with(WALL, DiskTrial.run(lab.scratch("disk"), bytes).get("disk_s"));
  }

  private static Figures inSpark(Lab lab, Lake lake, SparkApplication spark, Input input)
      throws IOException {
    int hour = lake.append(SPARKS_EVENTS, input);
    String target = "spark_coded_" + hour;
    Measured<JsonNode> run =
        spark.time("table", Lake.nameInSpark(SPARKS_EVENTS), hour, Lake.nameInSpark(target));
    Ledger.Version version =
        lab.ledger().nextVersion(input.rows().idLimit(), run.result().required("size").asLong());
    Outputs.codesInAnyOrder(
        input.rows(), lake.dataFolderOf(target), Input.CODE_COLUMN, version::record);
    lab.accept(run.result().required("version").asLong(), version);
    FileUtils.deleteDirectory(lake.dataFolderOf(target).toFile());
    return run.figures();
  }
}

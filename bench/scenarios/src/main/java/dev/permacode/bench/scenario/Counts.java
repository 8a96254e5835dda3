package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.ColumnWriter;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Share;
import dev.permacode.bench.data.Speller;
import dev.permacode.bench.data.Zipf;
import dev.permacode.bench.lab.DuckDb;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import dev.permacode.bench.lab.SparkApplication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Distinct users by campaign: from bitmaps of codes, and in DuckDB from the strings. */
@Command(
    name = "counts",
    description =
        "Make each day's table of bitmaps, and count users and retention, against DuckDB.")
public final class Counts extends Scenario {
  private static final String CAMPAIGN = "campaign";

  /** The users of the first half of the days who came back in the second. */
  private static final List<String> RETENTION =
      List.of("--set=a:half=1", "--set=b:half=2", "--of=a&b");

  /** Its defaults, in place of a task for each file. */
  private static final List<String> SPARKS_OWN_SPLITS =
      List.of(
          "spark.sql.files.maxPartitionBytes=128m",
          "spark.sql.files.openCostInBytes=4m",
          "spark.sql.files.minPartitionNum=" + Runtime.getRuntime().availableProcessors());

  @Option(names = "--days", description = "Each has an hour's rows. Default: 3.")
  private int days = 3;

  @Option(names = "--campaigns", description = "Their sizes are skewed. Default: 1,000.")
  private int campaigns = 1_000;

  @Option(names = "--runs", description = "Of each step. Default: 3.")
  private int runs = 3;

  @Option(names = "--in-spark", description = "Also count users in Spark SQL, both ways.")
  private boolean inSpark;

  @Mixin private SparkOptions sparkOptions = new SparkOptions();

  @Override
  String run(Lab lab, Report report) throws IOException {
    List<String> summary = new ArrayList<>();
    for (int day = 1; day <= days; day++) {
      Input events = writeDay(lab, day);
      Path coded = Lab.outputOf(events).folder();
      JsonNode load =
          lab.cluster()
              .run(
                  "load",
                  Lab.DICTIONARY,
                  events.folder(),
                  "--column",
                  Input.COLUMN,
                  "--out",
                  coded);
      Path bitmaps = lab.scratch("bitmaps/" + folderOf(day));
      bitmap(lab, coded, bitmaps);
      if (day == days) {
        summary.add(
            compare(
                report,
                "bitmap",
                () -> bitmap(lab, coded, bitmaps),
                () ->
                    duckDbAgreeing(
                        lab, "count", events.folder(), count(lab, bitmaps, List.of()).result())));
      }
      lab.check(events, load);
      FileUtils.deleteDirectory(coded.toFile());
    }
    summary.add(ask(lab, report, "count", List.of()));
    summary.add(ask(lab, report, "retention", RETENTION));
    if (inSpark) {
      summary.add(askSpark(lab, report));
    }
    return String.join("; ", summary);
  }

  private interface Step {
    Figures run() throws IOException;
  }

  /** Runs a step on codes and its rival on the strings, in turns. */
  private String compare(Report report, String name, Step onCodes, Step onStrings)
      throws IOException {
    List<Figures> ours = new ArrayList<>();
    List<Figures> theirs = new ArrayList<>();
    for (int run = 0; run < runs; run++) {
      ours.add(onCodes.run());
      theirs.add(onStrings.run());
    }
    return report.sumUp(name, ours) + ", " + report.sumUp(name + "'s rival", theirs);
  }

  private String ask(Lab lab, Report report, String question, List<String> options)
      throws IOException {
    JsonNode first = count(lab, lab.scratch("bitmaps"), options).result();
    return compare(
        report,
        question,
        () -> {
          Measured<JsonNode> again = count(lab, lab.scratch("bitmaps"), options);
          checkSame(first, linesOf(again.result()), "the first run");
          return again.figures();
        },
        () -> duckDbAgreeing(lab, question, lab.scratch("days/*/*"), first));
  }

  private String askSpark(Lab lab, Report report) throws IOException {
    JsonNode counts = count(lab, lab.scratch("bitmaps"), List.of()).result();
    Path answer = lab.scratch("spark.tsv");
    try (SparkApplication spark = sparkOptions.start(lab, SPARKS_OWN_SPLITS)) {
      BiFunction<String, String, Step> query =
          (users, folder) ->
              () -> {
                String sql = "SELECT campaign, " + users + " FROM input GROUP BY campaign";
                Figures figures = spark.time("query", sql, lab.scratch(folder), answer).figures();
                checkSame(counts, Files.readAllLines(answer), "Spark");
                return figures;
              };
      Step ours = query.apply("permacode_count(permacode_union_agg(bitmap))", "bitmaps");
      Step theirs = query.apply("count(DISTINCT user_id)", "days");
      report.add("spark warm-up", ours.run());
      report.add("spark's rival warm-up", theirs.run());
      return compare(report, "spark", ours, theirs);
    }
  }

  private String folderOf(int day) {
    return "half=%d/day=%d".formatted(2 * day <= days ? 1 : 2, day);
  }

  private Input writeDay(Lab lab, int day) throws IOException {
    Input events =
        new Input(
            lab.traffic().hour(lab.ledger().size()),
            Format.PARQUET,
            Files.createDirectories(lab.scratch("days/" + folderOf(day))));
    Zipf campaign = new Zipf(campaigns, 0);
    Share.ALL.forEachFile(
        events.rows(),
        file -> {
          Speller speller = lab.traffic().speller();
          long firstDraw = ((long) day << 40) + events.rows().fileStarts()[file];
          new ColumnWriter(
                  events.file(file), Format.PARQUET, Input.COLUMN, events.rows().count(file))
              .stringsBeside(
                  CAMPAIGN,
                  row -> "campaign-" + campaign.draw(firstDraw + row),
                  row -> speller.spell(events.rows().id(file, row)));
        });
    return events;
  }

  private static Figures bitmap(Lab lab, Path coded, Path out) throws IOException {
    FileUtils.deleteDirectory(out.toFile());
    List<String> columns = List.of("--column", Input.CODE_COLUMN, "--by", CAMPAIGN, "--table");
    return Meter.alone(
            lab.cluster(), () -> lab.cluster().run("bitmap", coded, columns, "--out", out))
        .figures()
        .with("output_mb", FileUtils.sizeOfDirectory(out.toFile()) / 1e6);
  }

  private static Measured<JsonNode> count(Lab lab, Path bitmaps, List<String> options)
      throws IOException {
    return Meter.alone(
        lab.cluster(), () -> lab.cluster().run("count", bitmaps, "--by", CAMPAIGN, options));
  }

  private static Figures duckDbAgreeing(Lab lab, String script, Path events, JsonNode counts)
      throws IOException {
    Path answer = lab.scratch("duckdb.tsv");
    Figures figures = DuckDb.run(script, "", events, answer);
    checkSame(counts, Files.readAllLines(answer), "DuckDB on " + events);
    return figures;
  }

  private static void checkSame(JsonNode counts, List<String> lines, String whose) {
    if (!linesOf(counts).equals(lines.stream().sorted().toList())) {
      throw new BenchException("The counts differ from those of " + whose + ".");
    }
  }

  private static List<String> linesOf(JsonNode counts) {
    return counts
        .valueStream()
        .map(
            row ->
                row.required("group").required(CAMPAIGN).asString()
                    + "\t"
                    + row.required("count").asLong())
        .sorted()
        .toList();
  }
}

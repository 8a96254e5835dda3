package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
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

  @Option(names = "--days", description = "Each has an hour's rows. Default: 3.")
  private int days = 3;

  @Option(names = "--campaigns", description = "Their sizes are skewed. Default: 1,000.")
  private int campaigns = 1_000;

  @Option(names = "--runs", description = "Of each step. Default: 3.")
  private int runs = 3;

  @Override
  String run(Lab lab, Report report) throws IOException {
    double bitmapSeconds = 0;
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
      List<Figures> ours = new ArrayList<>();
      List<Figures> theirs = new ArrayList<>();
      for (int run = 0; run < runs; run++) {
        ours.add(bitmap(lab, coded, bitmaps));
        theirs.add(
            duckDbAgreeing(lab, "count", events.folder(), count(lab, bitmaps, List.of()).result()));
      }
      report.addSpread("bitmap of day " + day, ours);
      report.addSpread("duckdb on day " + day, theirs);
      bitmapSeconds += Figures.median(ours).get(WALL);
      lab.check(events, load);
    }
    return "all days' bitmaps %s s; %s; %s"
        .formatted(
            show(bitmapSeconds),
            ask(lab, report, "count", List.of()),
            ask(lab, report, "retention", RETENTION));
  }

  private String ask(Lab lab, Report report, String question, List<String> options)
      throws IOException {
    List<Figures> ours = new ArrayList<>();
    List<Figures> theirs = new ArrayList<>();
    for (int run = 0; run < runs; run++) {
      Measured<JsonNode> count = count(lab, lab.scratch("bitmaps"), options);
      ours.add(count.figures());
      theirs.add(duckDbAgreeing(lab, question, lab.scratch("days/*/*"), count.result()));
    }
    report.addSpread(question + " of all days", ours);
    report.addSpread("duckdb's " + question, theirs);
    return "%s %s s, DuckDB %s s"
        .formatted(
            question, show(Figures.median(ours).get(WALL)), show(Figures.median(theirs).get(WALL)));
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
    Set<String> ours =
        counts
            .valueStream()
            .map(
                row ->
                    row.required("group").required(CAMPAIGN).asString()
                        + "\t"
                        + row.required("count").asLong())
            .collect(Collectors.toSet());
    if (!ours.equals(Set.copyOf(Files.readAllLines(answer)))) {
      throw new BenchException("The counts of " + events + " differ from DuckDB's.");
    }
    return figures;
  }
}

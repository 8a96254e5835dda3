package dev.permacode.bench.scenario;

import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Share;
import dev.permacode.bench.data.Table;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Workload;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The paths that the standard hour doesn't take. */
@Command(
    name = "inputs",
    description = "Hours in other kinds of files, decode and export, each in turns with DuckDB.")
public final class Inputs extends Scenario {
  private static final int SMALL_FILES = 20_000;

  enum Work {
    PARQUET,
    SMALL_FILES,
    ONE_FILE,
    WIDE_ZSTD,
    WIDE_DICTIONARY,
    FEW,
    CSV,
    CSV_GZ,
    JSONL,
    DECODE,
    EXPORT;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Option(names = "--work", split = ",", description = "Default: ${COMPLETION-CANDIDATES}.")
  private List<Work> works = List.of(Work.values());

  @Option(names = "--runs", description = "Of each. Default: 3.")
  private int runs = 3;

  @Option(names = "--small-files", description = "How many. Default: 20,000 times the scale.")
  private int smallFiles;

  @Mixin private Rival rival = new Rival();

  @Override
  void prepare(Lab lab, Report report) throws IOException {
    if (lab.isBuilt()) {
      lab.resume();
    } else {
      rival.buildBoth(lab, report);
    }
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    List<String> speeds = new ArrayList<>();
    for (Work work : works) {
      List<Figures> own = new ArrayList<>();
      for (int run = 1; run <= runs; run++) {
        String label = work + " " + run;
        own.add(report.add(label, time(work, lab, report, label)));
        lab.clearScratch();
      }
      Figures speed = report.add(work + " against duckdb", rival.speedOf(own));
      speeds.add(work + " " + Figures.show(speed.get("wall_speed")));
    }
    return "times DuckDB's speed: " + String.join(", ", speeds);
  }

  private Figures time(Work work, Lab lab, Report report, String label) throws IOException {
    if (work == Work.EXPORT) {
      rival.takeTurns(lab, report, label, duckDb -> duckDb.export(lab.traffic()));
      return Commands.timedExport(lab);
    } else if (work == Work.DECODE) {
      Rows rows = lab.traffic().hour(lab.ledger().size() - lab.traffic().newIdsAnHour());
      Input codes = new Input(rows, Format.PARQUET, lab.scratch("codes"));
      codes.writeCodes(lab.ledger()::code);
      rival.takeTurns(lab, report, label, duckDb -> duckDb.decode(rows, lab.traffic()));
      return Decode.timed(lab, codes, "--assume-same");
    }
    Input hour = write(work, lab);
    rival.takeTurns(
        lab, report, label, duckDb -> work == Work.FEW ? duckDb.loadFew(hour) : duckDb.load(hour));
    Figures figures = lab.timedLoad(hour, "--column", Input.COLUMN);
    lab.noteDuckDbIsLevel();
    return figures;
  }

  private Input write(Work work, Lab lab) throws IOException {
    Traffic usual = lab.traffic();
    int files =
        switch (work) {
          case SMALL_FILES ->
              smallFiles > 0 ? smallFiles : (int) Math.ceil(SMALL_FILES * usual.scale());
          case ONE_FILE -> 1;
          default -> usual.files();
        };
    Format format =
        switch (work) {
          case CSV, CSV_GZ, JSONL -> Format.valueOf(work.name());
          default -> Format.PARQUET;
        };
    Table table =
        switch (work) {
          case WIDE_ZSTD, WIDE_DICTIONARY -> Table.valueOf(work.name());
          default -> format == Format.PARQUET ? Table.IDS_ALONE : Table.WITH_PLACES;
        };
    Workload rows = work == Work.FEW ? Workload.FEW : usual.workload();
    Traffic traffic = new Traffic(rows, usual.seed(), usual.scale(), files);
    Input hour = new Input(traffic.hour(lab.ledger().size()), format, lab.scratch("hour"));
    hour.write(usual, Share.ALL, table);
    return hour;
  }
}

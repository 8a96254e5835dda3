package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.check.Outputs;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.WideTable;
import dev.permacode.bench.lab.DiskTrial;
import dev.permacode.bench.lab.DuckDb;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** An hour with three columns of ids, written whole: in one pass, in three, and by DuckDB. */
@Command(
    name = "columns",
    description = "Load three columns of a wide table in one pass, against three loads and DuckDB.")
public final class Columns extends Scenario {
  private static final List<String> DICTIONARIES = List.of(Lab.DICTIONARY, "devices", "campaigns");

  @Option(names = "--hours", description = "Of each kind. Default: 3.")
  private int hours = 3;

  /** Of the dictionaries that the lab doesn't know, and of DuckDB's. */
  private final Map<String, Ledger> ledgers = new HashMap<>();

  @Override
  void prepare(Lab lab, Report report) throws IOException {
    if (lab.isBuilt()) {
      throw new BenchException("This benchmark needs a new --dir.");
    }
    lab.cluster().start();
    for (String dictionary : DICTIONARIES) {
      lab.cluster().run("create", dictionary, "--replicas", lab.replicas());
    }
    Input base = WideTable.around(lab.writeBase(), lab.scratch("events"));
    report.add("build", check(lab, base, lab.measure(() -> inOnePass(lab, base))));
    report.add("duckdb's build", duckDb(lab, base));
    lab.clearScratch();
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    List<Figures> one = new ArrayList<>();
    List<Figures> three = new ArrayList<>();
    List<Figures> theirs = new ArrayList<>();
    for (int hour = 1; hour <= 2 * hours; hour++) {
      Input events = WideTable.around(lab.writeNextHour(), lab.scratch("events"));
      if (hour % 2 == 0) {
        one.add(
            report.add(
                "one pass " + hour, check(lab, events, lab.measure(() -> inOnePass(lab, events)))));
      } else {
        three.add(
            report.add(
                "three loads " + hour,
                check(lab, events, lab.measure(() -> inThreeLoads(lab, events)))));
      }
      theirs.add(report.add("duckdb " + hour, duckDb(lab, events)));
      lab.clearScratch();
    }
    for (Ledger ledger : ledgers.values()) {
      ledger.close();
    }
    return String.join(
        "; ",
        report.sumUp("one pass", one),
        report.sumUp("three loads", three),
        report.sumUp("duckdb", theirs));
  }

  private static JsonNode inOnePass(Lab lab, Input events) throws IOException {
    List<String> also =
        IntStream.range(1, DICTIONARIES.size())
            .mapToObj(i -> "--also=" + DICTIONARIES.get(i) + "=" + WideTable.IDS.get(i))
            .toList();
    return lab.cluster()
        .run(
            "load",
            Lab.DICTIONARY,
            events.folder(),
            "--column",
            Input.COLUMN,
            also,
            "--out",
            Lab.outputOf(events).folder());
  }

  /** Each reads the output of the one before. Returns the first one's report. */
  private static JsonNode inThreeLoads(Lab lab, Input events) throws IOException {
    List<Path> tables =
        List.of(
            events.folder(),
            lab.scratch("first"),
            lab.scratch("second"),
            Lab.outputOf(events).folder());
    List<JsonNode> reports = new ArrayList<>();
    for (int i = 0; i < DICTIONARIES.size(); i++) {
      reports.add(
          lab.cluster()
              .run(
                  "load",
                  DICTIONARIES.get(i),
                  tables.get(i),
                  "--column",
                  WideTable.IDS.get(i),
                  "--out",
                  tables.get(i + 1)));
    }
    return reports.getFirst();
  }

  private Figures check(Lab lab, Input events, Meter.Measured<JsonNode> load) throws IOException {
    for (String column : WideTable.IDS.subList(1, WideTable.IDS.size())) {
      Rows ids = WideTable.idsOf(column, events.rows());
      Ledger.Version version = nextVersion(lab, column, ids);
      Outputs.codesInOrder(
          new Input(ids, events.format(), Lab.outputOf(events).folder()),
          column + "_code",
          version::record);
      version.finish();
    }
    Figures disk = DiskTrial.ofOutput(Lab.outputOf(events).folder());
    lab.check(events, load.result());
    return lab.describe(load).with(disk);
  }

  private Figures duckDb(Lab lab, Input events) throws IOException {
    Path out = lab.scratch("duckdb");
    Figures figures =
        DuckDb.run("columns", lab.subfolder("columns.duckdb").toString(), events.folder(), out);
    for (String column : WideTable.IDS) {
      Rows ids = WideTable.idsOf(column, events.rows());
      Ledger.Version version = nextVersion(lab, "duckdb-" + column, ids);
      Outputs.codesInAnyOrder(ids, out, column + "_code", version::record);
      version.finish();
    }
    return figures;
  }

  private Ledger.Version nextVersion(Lab lab, String name, Rows ids) throws IOException {
    Ledger ledger = ledgers.get(name);
    if (ledger == null) {
      ledger = new Ledger(lab.subfolder(name + ".ledger"), 0);
      ledgers.put(name, ledger);
    }
    return ledger.nextVersion(ids.idLimit(), ids.idLimit());
  }
}

package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;
import static dev.permacode.bench.lab.Lab.DICTIONARY;

import dev.permacode.bench.check.Outputs;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.lab.DiskTrial;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Every command that moves rows, in each format. */
@Command(
    name = "commands",
    description = "Load, encode and decode 1,000 rows and an hour in each format; export; verify.")
public final class Commands extends Scenario {
  private static final double THOUSAND_ROWS = 1000 / 83e6;

  @Option(names = "--formats", split = ",", description = "Default: ${DEFAULT-VALUE}.")
  private List<Format> formats =
      List.of(Format.PARQUET, Format.TXT, Format.CSV, Format.JSONL, Format.CSV_GZ, Format.TXT_ZST);

  @Override
  String run(Lab lab, Report report) throws IOException {
    Traffic large = lab.traffic();
    Traffic small = new Traffic(large.workload(), large.seed(), THOUSAND_ROWS, 1);
    for (Format format : formats) {
      roundTrip(lab, report, small, format, "small " + format);
      roundTrip(lab, report, large, format, "large " + format);
    }
    Figures export = report.add("export", timedExport(lab));
    Figures verify = lab.measure(() -> lab.cluster().run("verify", DICTIONARY)).figures();
    report.add("verify", verify);
    return "%d strings: export %s s, verify %s s"
        .formatted(lab.ledger().size(), show(export.get(WALL)), show(verify.get(WALL)));
  }

  static Figures timedExport(Lab lab) throws IOException {
    Path exported = lab.scratch("export");
    Figures export =
        lab.measure(() -> lab.cluster().run("export", DICTIONARY, "--out", exported)).figures();
    Outputs.export(exported, lab.ledger(), lab.traffic());
    return export.with(DiskTrial.ofOutput(exported));
  }

  private static void roundTrip(Lab lab, Report report, Traffic traffic, Format format, String name)
      throws IOException {
    Input input = lab.write("hour", traffic.hour(lab.ledger().size()), format);
    report.add("load " + name, lab.timedLoad(input));

    Figures encode = lab.measure(() -> lab.encode(input)).figures();
    Outputs.codesInOrder(Lab.outputOf(input), lab.ledger()::expect);
    report.add("encode " + name, encode);

    report.add("decode " + name, Decode.timed(lab, Lab.outputOf(input)));
    lab.clearScratch();
  }
}

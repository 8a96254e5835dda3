package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.check.Outputs;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Permutation;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.lab.DiskTrial;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Turning an audience back into ids. */
@Command(
    name = "decode",
    description = "Decode one file of distinct codes from all over the dictionary, in no order.")
public final class Decode extends Scenario {
  @Option(names = "--codes", description = "Default: 10 million, or all if there are fewer.")
  private long wanted = 10_000_000;

  @Option(names = "--runs", description = "Each has other codes. Default: 3.")
  private int runs = 3;

  @Override
  String run(Lab lab, Report report) throws IOException {
    long count = Math.min(wanted, lab.ledger().size());
    return "median %s s for %d codes"
        .formatted(show(medianSeconds("decode", lab, count, runs, report)), count);
  }

  static double medianSeconds(String label, Lab lab, long count, int runs, Report report)
      throws IOException {
    long size = lab.ledger().size();
    List<Figures> all = new ArrayList<>();
    for (int run = 1; run <= runs; run++) {
      Rows rows = Rows.even(count, 1, size, new Permutation(size, run)::apply);
      Input codes = new Input(rows, lab.format(), lab.scratch("codes"));
      codes.writeCodes(lab.ledger()::code);
      all.add(report.add(label + " " + run, timed(lab, codes, "--assume-same")));
      lab.clearScratch();
    }
    report.addSpread(label, all);
    return Figures.median(all).get(WALL);
  }

  /** Times the decode command on files of codes, and checks every value. */
  static Figures timed(Lab lab, Input codes, String... options) throws IOException {
    Input values = Lab.outputOf(codes);
    Figures figures =
        lab.measure(
                () ->
                    lab.cluster()
                        .run(
                            "decode",
                            Lab.DICTIONARY,
                            codes.folder(),
                            "--out",
                            values.folder(),
                            List.of(options)))
            .figures();
    Outputs.values(values, lab.traffic());
    return figures.with(DiskTrial.ofOutput(values.folder()));
  }
}

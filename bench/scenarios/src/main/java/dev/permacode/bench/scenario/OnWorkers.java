package dev.permacode.bench.scenario;

import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Hours that workers share, each on cores of its own, with even files and with one large one. */
@Command(
    name = "workers",
    description = "Load hours on workers: of even files, and with one of 8 times their size.")
public final class OnWorkers extends Scenario {
  private static final int TIMES_LARGER = 8;

  @Option(names = "--cores", description = "Of each worker. Together they have all. Default: 2.")
  private int cores = 2;

  @Option(names = "--worker-memory", paramLabel = "<size>", description = "Default: 3g.")
  private String memory = "3g";

  @Option(names = "--hours", description = "Of each kind, after one that warms up. Default: 3.")
  private int hours = 3;

  @Override
  String run(Lab lab, Report report) throws IOException {
    lab.cluster().startWorkers("--root=" + Files.createDirectories(lab.scratch("")), cores, memory);
    List<Figures> even = new ArrayList<>();
    List<Figures> uneven = new ArrayList<>();
    for (int hour = 0; hour <= hours; hour++) {
      even.add(report.add("even " + hour, load(lab, 1)));
      uneven.add(report.add("one large " + hour, load(lab, TIMES_LARGER)));
    }
    return report.sumUp("one large", uneven.subList(1, hours + 1))
        + "; "
        + report.sumUp("even", even.subList(1, hours + 1));
  }

  private static Figures load(Lab lab, int filesJoined) throws IOException {
    Input input =
        lab.write("hour", lab.traffic().hour(lab.ledger().size()).joiningFirst(filesJoined));
    Meter.Measured<JsonNode> load =
        lab.measure(
            () ->
                lab.cluster()
                    .run(
                        "load",
                        Lab.DICTIONARY,
                        input.folder(),
                        "--on-workers",
                        "--codes-only",
                        "--out",
                        Lab.outputOf(input).folder()));
    lab.check(input, load.result());
    lab.clearScratch();
    return lab.describe(load);
  }
}

package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.check.Outputs;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What a standby costs each hour, and how long loads stop for a promotion or for more shards. */
@Command(
    name = "copies",
    description =
        "Time a restore that catches up with each hour, its promotion, and a change of the shard count.")
public final class Copies extends Scenario {
  private static final String COPY = "copy";

  @Option(names = "--hours", description = "Default: 3.")
  private int hours = 3;

  @Option(names = "--factor", description = "What the shard count is multiplied by. Default: 4.")
  private int factor = 4;

  /** The dictionary is its own standby: it is dropped, and restored one backup at a time. */
  @Override
  String run(Lab lab, Report report) throws IOException {
    Path backup = Files.createDirectories(lab.subfolder("backups")).resolve(Lab.DICTIONARY);
    report.add("full backup", timed(lab, "backup", Lab.DICTIONARY, "--to", backup));
    List<Long> versions = new ArrayList<>(List.of(lab.version()));
    List<Figures> backups = new ArrayList<>();
    for (int hour = 1; hour <= hours; hour++) {
      var _ = lab.timedHours("load before backup " + hour + ", run", 1, report);
      backups.add(
          report.add("backup " + hour, timed(lab, "backup", Lab.DICTIONARY, "--to", backup)));
      versions.add(lab.version());
    }
    var _ = timed(lab, "drop", Lab.DICTIONARY, "--confirm", Lab.DICTIONARY);
    List<Figures> restores = new ArrayList<>();
    for (long version : versions) {
      String label = restores.isEmpty() ? "full restore" : "catch-up " + restores.size();
      restores.add(
          report.add(
              label,
              timed(lab, "restore", Lab.DICTIONARY, "--from", backup, "--version", version)));
    }
    Figures promotion =
        report.add(
            "promotion",
            lab.measure(
                    () -> {
                      lab.openToLoads();
                      return true;
                    })
                .figures());
    Figures takeOver = grow(lab, backup, report);
    FileUtils.deleteDirectory(backup.toFile());

    Input all = lab.write("all", lab.traffic().distinct(0, lab.ledger().size()));
    var _ = lab.encode(all);
    Outputs.codesInOrder(Lab.outputOf(all), lab.ledger()::expect);
    lab.clearScratch();
    lab.cluster().run("verify", Lab.DICTIONARY);
    var _ = lab.timedHours("hour in more shards", 1, report);
    return "an hour's backup takes %s s and its catch-up %s; a promotion takes %s s; loads stop for %s s for more shards"
        .formatted(
            show(Figures.median(backups).get(WALL)),
            show(Figures.median(restores.subList(1, restores.size())).get(WALL)),
            show(promotion.get(WALL)),
            show(takeOver.get(WALL)));
  }

  /** Returns the figures of the steps for which loads stop. The copy is then an hour behind. */
  private Figures grow(Lab lab, Path backup, Report report) throws IOException {
    int shards = factor * lab.cluster().run("list").required(0).required("shards").asInt();
    report.add(
        "restore in " + shards + " shards",
        timed(lab, "restore", COPY, "--from", backup, "--shards", shards));
    var _ = lab.timedHours("hour beside the copy", 1, report);
    return report.add(
        "taking over",
        lab.measure(
                () -> {
                  lab.cluster().run("hold", Lab.DICTIONARY);
                  lab.cluster().run("backup", Lab.DICTIONARY, "--to", backup);
                  lab.cluster().run("restore", COPY, "--from", backup);
                  lab.cluster().run("replace", Lab.DICTIONARY, "--with", COPY);
                  lab.openToLoads();
                  return true;
                })
            .figures());
  }

  private static Figures timed(Lab lab, String command, Object... words) throws IOException {
    return lab.measure(() -> lab.cluster().run(command, List.of(words))).figures();
  }
}

package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.check.Outputs;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.DiskTrial;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** How fast a dictionary leaves the cluster, and comes back. */
@Command(
    name = "backups",
    description = "Time full backups, an hour's backup, and restores, against the disk's speed.")
public final class BackupAndRestore extends Scenario {
  private static final String SPEED = "mb_s";

  @Option(names = "--runs", description = "Default: 3.")
  private int runs = 3;

  @Option(names = "--worker-cores", description = "Also time --on-workers, with so many each.")
  private int workerCores;

  @Override
  String run(Lab lab, Report report) throws IOException {
    Path root = Files.createDirectories(lab.subfolder("backups"));
    Path backup = root.resolve(Lab.DICTIONARY);
    if (workerCores > 0) {
      lab.cluster().startWorkers("--backup-root=" + root, workerCores, "3g");
    }
    long bytes = lab.cluster().packBytes();
    List<Figures> backups =
        inTurns(
            "full backup",
            report,
            way -> {
              FileUtils.deleteDirectory(backup.toFile());
              Figures disk = DiskTrial.run(lab.scratch("disk"), bytes / lab.replicas());
              return timed(lab, 1, "backup", way, "--to", backup).with(disk);
            });
    double growth = backUpAnHour(lab, backup, report);
    report.add("check", timed(lab, 1, "restore", List.of(), "--from", backup, "--check-only"));
    List<Figures> restores = inTurns("restore", report, way -> restore(lab, backup, bytes, way));
    FileUtils.deleteDirectory(root.toFile());
    lab.openToLoads();
    lab.cluster().run("verify", Lab.DICTIONARY);
    var _ = lab.timedHours("restored hour", 1, report);
    return "backup %s; restore %s; an hour's backup is %s times a replica's growth"
        .formatted(speeds(backups), speeds(restores), show(growth));
  }

  private interface Step {
    Figures run(List<String> way) throws IOException;
  }

  /** Returns the runs without workers. */
  private List<Figures> inTurns(String label, Report report, Step step) throws IOException {
    List<Figures> plain = new ArrayList<>();
    for (int run = 1; run <= runs; run++) {
      plain.add(report.add(label + " " + run, step.run(List.of())));
      if (workerCores > 0) {
        report.add(label + " on workers " + run, step.run(List.of("--on-workers")));
      }
    }
    return plain;
  }

  private static Figures restore(Lab lab, Path backup, long bytes, List<String> way)
      throws IOException {
    // Measured only to wait until the nodes have deleted its files.
    var _ =
        lab.measure(() -> lab.cluster().run("drop", Lab.DICTIONARY, "--confirm", Lab.DICTIONARY));
    Figures disk = DiskTrial.run(lab.scratch("disk"), bytes);
    Figures figures = timed(lab, lab.replicas(), "restore", way, "--from", backup).with(disk);
    Input all = lab.write("all", lab.traffic().distinct(0, lab.ledger().size()));
    var _ = lab.encode(all);
    Outputs.codesInOrder(Lab.outputOf(all), lab.ledger()::expect);
    lab.clearScratch();
    return figures;
  }

  private static String speeds(List<Figures> runs) {
    Figures median = Figures.median(runs);
    return show(median.get(SPEED)) + " MB/s on a disk of " + show(median.get(DiskTrial.WRITING));
  }

  /** Returns its size, over that of one replica's strings for as many codes. */
  private static double backUpAnHour(Lab lab, Path backup, Report report) throws IOException {
    long before = lab.ledger().size();
    double bytesAString = (double) lab.cluster().packBytes() / (double) (before * lab.replicas());
    var _ = lab.timedHours("hour", 1, report);
    Figures figures =
        report.add("an hour's backup", timed(lab, 1, "backup", List.of(), "--to", backup));
    return figures.get("mb") * 1e6 / bytesAString / (double) (lab.ledger().size() - before);
  }

  /** The speed is that of all of the copies that it writes, since they share one disk. */
  private static Figures timed(
      Lab lab, int copies, String command, List<String> way, Object... options) throws IOException {
    Measured<JsonNode> run =
        lab.measure(() -> lab.cluster().run(command, Lab.DICTIONARY, way, List.of(options)));
    if (run.result().required("size").asLong() != lab.ledger().size()) {
      throw new BenchException("It is not of the whole dictionary: " + run.result());
    }
    double megabytes = run.result().required("bytes").asDouble() / 1e6;
    return new Figures()
        .with("mb", megabytes)
        .with(SPEED, copies * megabytes / run.figures().get(WALL))
        .with(run.figures());
  }
}

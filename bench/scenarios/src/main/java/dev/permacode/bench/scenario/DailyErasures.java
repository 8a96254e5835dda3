package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Permutation;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** What an erasure with a deadline costs the nodes and the next backup. */
@Command(
    name = "erasures",
    description =
        "Erase with a deadline, back up, and purge, and count the bytes that each writes.")
public final class DailyErasures extends Scenario {
  private static final String NODES_WROTE = "nodes_written_gb";

  @Option(names = "--values", description = "How many each erasure has. Default: 10.")
  private int values = 10;

  @Option(names = "--days", description = "How many erasures share the purge. Default: 3.")
  private int days = 3;

  @Override
  String run(Lab lab, Report report) throws IOException {
    Path backup = Files.createDirectories(lab.subfolder("backups")).resolve(Lab.DICTIONARY);
    double whole = report.add("full backup", backUp(lab, backup)).get("mb");
    double nodesWrote = 0;
    double backedUp = 0;
    for (int day = 0; day < days; day++) {
      Figures erasure = erase(lab, day, List.of("--purge-within", "30d"));
      nodesWrote = Math.max(nodesWrote, report.add("erasure " + day, erasure).get(NODES_WROTE));
      backedUp = Math.max(backedUp, report.add("backup " + day, backUp(lab, backup)).get("mb"));
    }
    lab.cluster().run("restore", Lab.DICTIONARY, "--from", backup, "--check-only");
    FileUtils.deleteDirectory(backup.toFile());
    double purge = report.add("purge", erase(lab, days - 1, List.of())).get(NODES_WROTE);
    lab.cluster().run("verify", Lab.DICTIONARY);
    return "an erasure has all nodes write %s MB, and its purge %s MB; the next backup writes %s of %s MB"
        .formatted(show(1e3 * nodesWrote), show(1e3 * purge), show(backedUp), show(whole));
  }

  private Figures erase(Lab lab, int day, List<String> options) throws IOException {
    long size = lab.ledger().size();
    Input ids =
        lab.write(
            "erased-" + day + "-" + options.size(),
            Rows.even(Math.min(values, size), 1, size, new Permutation(size, day)::apply));
    lab.awaitIdleNodes();
    Measured<JsonNode> run =
        lab.measure(
            () ->
                lab.cluster()
                    .run(
                        "erase",
                        Lab.DICTIONARY,
                        ids.folder(),
                        "--confirm",
                        Lab.DICTIONARY,
                        options));
    if (run.result().required("found").asLong() != ids.rows().count()) {
      throw new BenchException("The erasure is not whole: " + run.result());
    }
    return run.figures();
  }

  /** Its size is that of all the files that it adds. */
  private static Figures backUp(Lab lab, Path backup) throws IOException {
    Set<File> before = Set.of(filesIn(backup));
    Figures figures =
        lab.measure(() -> lab.cluster().run("backup", Lab.DICTIONARY, "--to", backup)).figures();
    long bytes =
        Stream.of(filesIn(backup)).filter(it -> !before.contains(it)).mapToLong(File::length).sum();
    return new Figures().with("mb", bytes / 1e6).with(figures);
  }

  private static File[] filesIn(Path folder) {
    return Objects.requireNonNullElse(folder.toFile().listFiles(), new File[0]);
  }
}

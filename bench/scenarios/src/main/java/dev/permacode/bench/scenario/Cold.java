package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.MemoryCap;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A dictionary larger than memory. */
@Command(
    name = "cold",
    description = "Hours in memory, then from cold with the nodes' memory and page cache capped.")
public final class Cold extends Scenario {
  @Option(names = "--ratio", description = "The nodes' files over their memory. Default: 10.")
  private double ratio = 10;

  @Option(
      names = "--capped-node-memory",
      paramLabel = "<size>",
      description = "Each node's own budget. Default: four fifths of its share of the cap.")
  private @Nullable String cappedNodeMemory;

  @Option(names = "--hours", description = "Of each kind. Default: 3.")
  private int hours = 3;

  @Override
  String run(Lab lab, Report report) throws IOException {
    double inMemory = Figures.median(lab.timedHours("hour in memory", hours, report)).get(WALL);
    double files = (double) lab.cluster().diskBytes();
    long cap = (long) (files / ratio);
    report.add("cap", new Figures().with("files_gb", files / 1e9).with("memory_gb", cap / 1e9));
    String share = ((cap / lab.cluster().size() * 4 / 5) >> 20) + "m";
    Cluster cluster =
        lab.cluster().withNodeMemory(cappedNodeMemory == null ? share : cappedNodeMemory);
    try (MemoryCap memory = new MemoryCap(cluster)) {
      memory.restartWithin(cap);
      cluster.awaitHealthy();
      List<Figures> capped = lab.timedHours("capped hour", hours, report);
      memory.requireAllNodesInside();
      double worst = Figures.worst(capped).get(WALL);
      return "worst capped hour %s s, %s times the hour in memory"
          .formatted(show(worst), show(worst / inMemory));
    }
  }
}

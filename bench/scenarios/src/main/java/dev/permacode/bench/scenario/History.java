package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What a long history costs. */
@Command(
    name = "history",
    description = "Hours before and after many small versions, and a node's restart.")
public final class History extends Scenario {
  private static final int VERSIONS_A_ROW = 5000;

  @Option(names = "--versions", description = "Default: 20000.")
  private int versions = 20_000;

  @Option(names = "--hours", description = "Before, and again after. Default: 3.")
  private int hours = 3;

  @Override
  String run(Lab lab, Report report) throws IOException {
    double before = Figures.median(lab.timedHours("hour before", hours, report)).get(WALL);
    try (SmallLoader loader = new SmallLoader(lab)) {
      for (int done = 0; done < versions; done += VERSIONS_A_ROW) {
        int loads = Math.min(VERSIONS_A_ROW, versions - done);
        report.add("small loads to " + (done + loads), loader.loadAndCheck(loads));
      }
    }
    double after = Figures.median(lab.timedHours("hour after", hours, report)).get(WALL);
    double restart = report.add("restart", restartOneNode(lab.cluster())).get(WALL);
    return "after %d versions the hour takes %s times as long, and a restart %s s"
        .formatted(versions, show(after / before), show(restart));
  }

  /** From the start command until the status shows the killed node up, with nothing to catch up. */
  private static Figures restartOneNode(Cluster cluster) throws IOException {
    cluster.node((cluster.leader() + 1) % cluster.size()).destroyForcibly();
    cluster.awaitNodeSeenDown();
    long start = System.nanoTime();
    cluster.start();
    cluster.awaitHealthy();
    return new Figures().with(WALL, Meter.secondsSince(start));
  }
}

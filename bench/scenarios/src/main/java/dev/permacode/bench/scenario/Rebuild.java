package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** How fast a node that has lost its strings gets them back. */
@Command(
    name = "rebuild",
    description = "Delete a node's strings, and time their copying, alone and beside an hour.")
public final class Rebuild extends Scenario {
  private static final int RUNS = 3;
  private static final String SPEED = "mb_s";

  @Override
  String run(Lab lab, Report report) throws IOException {
    double usual = Figures.median(lab.timedHours("usual hour", RUNS, report)).get(WALL);
    Cluster cluster = lab.cluster();
    List<Figures> alone = new ArrayList<>();
    List<Figures> beside = new ArrayList<>();
    for (int run = 1; run <= RUNS; run++) {
      long bytes = wipeANode(cluster);
      Figures took =
          lab.measure(
                  () -> {
                    cluster.start();
                    return cluster.awaitHealthy();
                  })
              .figures();
      alone.add(
          report.add("start and rebuild " + run, took.with(SPEED, bytes / 1e6 / took.get(WALL))));

      Input hour = lab.writeNextHour();
      var _ = wipeANode(cluster);
      cluster.start();
      beside.add(report.add("hour beside a rebuild " + run, lab.timedLoad(hour)));
      cluster.awaitHealthy();
      lab.clearScratch();
    }
    cluster.run("verify", Lab.DICTIONARY);
    return "%s MB/s, start included; an hour beside it takes %s times as long"
        .formatted(
            show(Figures.median(alone).get(SPEED)), show(Figures.median(beside).get(WALL) / usual));
  }

  /** Leaves it stopped, and returns the size that its packs had. */
  private static long wipeANode(Cluster cluster) throws IOException {
    int number = (cluster.leader() + 1) % cluster.size();
    ProcessHandle node = cluster.node(number);
    node.destroyForcibly();
    node.onExit().join();
    long bytes = 0;
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            cluster.folder().resolve("node-" + number + "/data"), "*.{pack,index}")) {
      for (Path file : files) {
        bytes += file.toString().endsWith(".pack") ? Files.size(file) : 0;
        Files.delete(file);
      }
    }
    return bytes;
  }
}

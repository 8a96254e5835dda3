package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.DiskTrial;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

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
    try (Permacode client = cluster.connect()) {
      for (int run = 1; run <= RUNS; run++) {
        alone.add(report.add("rebuild " + run, rebuild(lab, client)));
        beside.add(report.add("hour beside a rebuild " + run, hourBesideARebuild(lab, client)));
      }
    }
    cluster.run("verify", Lab.DICTIONARY);
    Figures median = Figures.median(alone);
    return "%s MB/s on a disk of %s; an hour beside it takes %s times as long"
        .formatted(
            show(median.get(SPEED)),
            show(median.get(DiskTrial.WRITING)),
            show(Figures.median(beside).get(WALL) / usual));
  }

  /** The speed is from when the node has joined. The wall time has its start too. */
  private static Figures rebuild(Lab lab, Permacode client) throws IOException {
    long bytes = wipeANode(lab.cluster());
    Figures disk = DiskTrial.run(lab.scratch("disk"), bytes);
    Measured<Double> copying =
        lab.measure(
            () -> {
              rejoin(lab.cluster(), client);
              long start = System.nanoTime();
              Cluster.await(client, Rebuild::isWhole);
              return Meter.secondsSince(start);
            });
    return new Figures()
        .with(SPEED, bytes / 1e6 / copying.result())
        .with(disk)
        .with(copying.figures());
  }

  private static Figures hourBesideARebuild(Lab lab, Permacode client) throws IOException {
    Input hour = lab.writeNextHour();
    var _ = wipeANode(lab.cluster());
    rejoin(lab.cluster(), client);
    Figures left = new Figures();
    Measured<JsonNode> load =
        lab.measure(
            () -> {
              JsonNode receipt = lab.load(hour);
              // With none, the rebuild was too short for the hour to show much.
              left.with(
                  "replicas_left",
                  client.status().nodes().stream().mapToInt(NodeStatus::replicasBehind).sum());
              return receipt;
            });
    lab.check(hour, load.result());
    Cluster.await(client, Rebuild::isWhole);
    lab.clearScratch();
    return left.with(lab.describe(load));
  }

  private static void rejoin(Cluster cluster, Permacode client) throws IOException {
    cluster.launch();
    Cluster.await(
        client, status -> status.ready() && status.nodes().stream().allMatch(NodeStatus::up));
  }

  private static boolean isWhole(ClusterStatus status) {
    return status.ready()
        && status.nodes().stream().allMatch(node -> node.up() && node.replicasBehind() == 0);
  }

  /** Leaves it stopped, and returns the size that its packs had. */
  private static long wipeANode(Cluster cluster) throws IOException {
    int number = (cluster.leader() + 1) % cluster.size();
    ProcessHandle node = cluster.node(number);
    node.destroyForcibly();
    node.onExit().join();
    cluster.awaitNodeSeenDown();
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

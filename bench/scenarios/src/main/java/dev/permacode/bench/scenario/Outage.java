package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** How long loads stop when shards lose their majority. */
@Command(
    name = "outage",
    description =
        "Lose two neighbours, and time how soon every dictionary takes a load. Give it --nodes 5 or more.")
public final class Outage extends Scenario {

  @Option(names = "--dictionaries", description = "All but one have 1,000 strings. Default: 1.")
  private int dictionaries = 1;

  @Option(names = "--disks", description = "The nodes run on, but can no longer reach their data/.")
  private boolean disks;

  @Override
  String run(Lab lab, Report report) throws IOException {
    Cluster cluster = lab.cluster();
    if (cluster.size() < 5) {
      throw new BenchException("It needs --nodes 5 or more.");
    }
    try (Permacode client = cluster.connect()) {
      SmallDictionaries small = new SmallDictionaries(client, dictionaries - 1);
      Input hour = lab.writeNextHour();
      // Measured only to wait until the nodes are idle.
      var _ = lab.measure(cluster::awaitHealthy);

      long start = System.nanoTime();
      fail(cluster, cluster.size() - 1);
      fail(cluster, cluster.size() - 2);
      Figures took = new Figures();
      JsonNode load =
          lab.loadBeside(
              hour,
              _ -> {
                Cluster.await(client, status -> !status.ready());
                took.with("seen_s", Meter.secondsSince(start));
                Cluster.await(client, ClusterStatus::ready);
                took.with("ready_s", Meter.secondsSince(start));
                small.loadMore();
              });
      took.with("loaded_s", Meter.secondsSince(start));
      report.add("outage", took.with("healthy_loads_s", small.firstLoadsSeconds));
      lab.check(hour, load);
      return "seen after %s s, and every dictionary had taken a load after %s"
          .formatted(show(took.get("seen_s")), show(took.get("loaded_s")));
    }
  }

  private void fail(Cluster cluster, int node) throws IOException {
    if (disks) {
      Path data = cluster.folder().resolve("node-" + node + "/data");
      Files.move(data, data.resolveSibling("lost"));
      Files.createFile(data);
    } else {
      cluster.node(node).destroyForcibly();
    }
  }
}

package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.BusiestNode;
import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Many node processes on one machine. */
@Command(
    name = "scale",
    description = "Time the start of many nodes, and hours on them: healthy, and with some killed.")
public final class Scale extends Scenario {
  /** The first node of each group of so many relays for the rest. */
  private static final int GROUP = 32;

  @Option(names = "--hours", description = "Healthy hours. Default: 3.")
  private int hours = 3;

  @Option(
      names = "--kill",
      description =
          "The nodes killed in one more hour: the leader, then relays. Default: 1 in 100.")
  private int kill = -1;

  private double readySeconds;

  @Override
  void prepare(Lab lab, Report report) throws IOException {
    long start = System.nanoTime();
    lab.cluster().start();
    readySeconds = Meter.secondsSince(start);
    report.add("start", new Figures().with(WALL, readySeconds));
    super.prepare(lab, report);
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    if (hours < 1) {
      throw new BenchException("--hours must be 1 or more.");
    }
    List<Figures> healthy = new ArrayList<>();
    for (int hour = 1; hour <= hours; hour++) {
      healthy.add(hour(lab, report, "hour " + hour, _ -> {}));
    }
    double median = Figures.median(healthy).get(WALL);
    String summary =
        "%d nodes ready in %s s; median hour %s s, worst %s s"
            .formatted(
                lab.cluster().size(),
                show(readySeconds),
                show(median),
                show(Figures.worst(healthy).get(WALL)));
    List<ProcessHandle> victims = victims(lab.cluster());
    if (victims.isEmpty()) {
      return summary;
    }
    Duration midway = Duration.ofMillis((long) (400 * median));
    Figures faulty =
        hour(lab, report, "hour with nodes killed", loaded -> killAfter(midway, victims, loaded));
    long start = System.nanoTime();
    lab.cluster().start();
    lab.cluster().awaitHealthy();
    report.add("healing", new Figures().with(WALL, Meter.secondsSince(start)));
    return "%s; %s s with %d killed".formatted(summary, show(faulty.get(WALL)), victims.size());
  }

  private static Figures hour(Lab lab, Report report, String label, Lab.Meanwhile first)
      throws IOException {
    Input input = lab.writeNextHour();
    Cluster cluster = lab.cluster();
    BusiestNode busiest = new BusiestNode(cluster.runningNodes(), cluster.node(cluster.leader()));
    Measured<JsonNode> load =
        lab.measure(
            () ->
                lab.loadBeside(
                    input,
                    loaded -> {
                      first.run(loaded);
                      busiest.watchUntil(loaded);
                    }));
    Figures nodes = busiest.figures();
    lab.check(input, load.result());
    lab.clearScratch();
    Figures figures = lab.describe(load).with("strikes", load.result().path("strikes").asDouble(0));
    report.add(label, figures);
    report.add(label + ", one node", nodes);
    return figures;
  }

  /** Far apart in the ring, so that every shard keeps its majority. */
  private List<ProcessHandle> victims(Cluster cluster) throws IOException {
    int count = kill >= 0 ? kill : Math.ceilDiv(cluster.size(), 100);
    if (count > Math.ceilDiv(cluster.size(), GROUP)) {
      throw new BenchException("--kill can be one node in " + GROUP + " at most.");
    }
    List<ProcessHandle> victims = new ArrayList<>();
    JsonNode members = cluster.awaitHealthy().required("nodes");
    for (int i = 0; i < count; i++) {
      int node =
          i == 0
              ? cluster.leader()
              : cluster.numberOf(members.required(i * GROUP).required("address").asString());
      victims.add(cluster.node(node));
    }
    return victims;
  }

  private static void killAfter(Duration time, List<ProcessHandle> nodes, BooleanSupplier loaded) {
    Meter.pause(time);
    if (loaded.getAsBoolean()) {
      throw new BenchException("The load ended before the nodes were killed.");
    }
    nodes.forEach(ProcessHandle::destroyForcibly);
  }
}

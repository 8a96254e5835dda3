package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Fault;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.LabOptions;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.PinnedNodes;
import dev.permacode.bench.lab.Proc;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A few nodes of a fleet of 250, each with a real node's strings, rows and small pieces. */
@Command(name = "fleet", description = "Give a few nodes their share of an hour on 250 machines.")
public final class Fleet extends Scenario {
  private static final String NODE = "node_core_s";

  /** What happens to the cluster in, or just before, an hour. */
  enum Mishap {
    /** One node runs for an eighth of the time, from the start. */
    SLOW,
    KILLED,
    FROZEN,
    LEADER_KILLED,
    LEADER_FROZEN,
    /** Every node has restarted, and had the time to settle. */
    RESTARTED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Option(names = "--cores", description = "Of each node. Default: 2.")
  private int cores = 2;

  @Option(names = "--warm-up", paramLabel = "<hours>", description = "Default: 10.")
  private int warmUpHours = 10;

  @Option(names = "--hours", description = "Healthy ones that count. Default: 16.")
  private int hours = 16;

  @Option(names = "--mishap", split = ",", description = "${COMPLETION-CANDIDATES}. Default: none.")
  private List<Mishap> mishaps = new ArrayList<>();

  @Option(names = "--repeats", description = "Of each mishap. Default: 3.")
  private int repeats = 3;

  @Option(names = "--at", description = "When a node fails, as a share of an hour. Default: 0.3.")
  private double moment = 0.3;

  @Option(names = "--gap", paramLabel = "<ms>", description = "After each hour. Default: 1500.")
  private long gapMillis = 1500;

  @Option(names = "--each-node", description = "Also show each node, to compare their settings.")
  private boolean showsEachNode;

  @Option(names = "--connect-late", description = "After a restart, only as the hour begins.")
  private boolean connectsLate;

  @Override
  void adjust(LabOptions options) throws IOException {
    if (cores < 1 || hours < 1 || repeats < 1) {
      throw new BenchException("--cores, --hours and --repeats must be above 0.");
    }
    options.defaultToPartOfAFleet(Math.max(1, Proc.allowedCores().size() / cores));
  }

  @Override
  String run(Lab lab, Report report) throws IOException {
    PinnedNodes nodes = new PinnedNodes(lab.cluster(), cores);
    nodes.restartAll();
    lab.awaitIdleNodes();
    try (Crowd crowd = new Crowd(lab, lab.traffic().files())) {
      for (int hour = 1; hour <= warmUpHours; hour++) {
        report.add("warm-up " + hour, hour(lab, crowd, _ -> {}));
      }
      List<Figures> healthy = new ArrayList<>();
      for (int hour = 1; hour <= hours; hour++) {
        healthy.add(report.add("hour " + hour, hour(lab, crowd, _ -> {})));
      }
      StringBuilder summary = new StringBuilder(report.sumUp("hour", healthy));
      double mean = healthy.stream().mapToDouble(it -> it.get(NODE)).average().orElseThrow();
      summary.append(", a node's mean %s core-s".formatted(show(mean)));
      double usual = Figures.median(healthy).get(WALL);
      for (Mishap mishap : mishaps) {
        List<Figures> runs = new ArrayList<>();
        for (int run = 1; run <= repeats; run++) {
          Figures figures = hourWith(mishap, lab, crowd, nodes, usual);
          runs.add(
              report.add(mishap + " " + run, figures.with("times", figures.get(WALL) / usual)));
        }
        summary.append("; ").append(report.sumUp(mishap.toString(), runs));
      }
      return summary.toString();
    }
  }

  private Figures hourWith(Mishap mishap, Lab lab, Crowd crowd, PinnedNodes nodes, double usual)
      throws IOException {
    Cluster cluster = lab.cluster();
    if (mishap == Mishap.RESTARTED) {
      nodes.restartAll();
      if (!connectsLate) {
        crowd.connect();
      }
      lab.awaitIdleNodes();
      return hour(lab, crowd, _ -> {});
    }
    boolean hitsLeader = mishap == Mishap.LEADER_KILLED || mishap == Mishap.LEADER_FROZEN;
    int leader = cluster.leader();
    int victim = hitsLeader ? leader : (leader + cluster.size() - 1) % cluster.size();
    ProcessHandle process = cluster.node(victim);
    boolean kills = mishap == Mishap.KILLED || mishap == Mishap.LEADER_KILLED;
    Figures figures =
        hour(
            lab,
            crowd,
            loaded -> {
              if (mishap == Mishap.SLOW) {
                Fault.runAnEighthOfTheTime(process, loaded);
                return;
              }
              Meter.pause(Duration.ofMillis((long) (1000 * moment * usual)));
              (kills ? Fault.KILLED : Fault.FROZEN).inflict(process, loaded);
            });
    if (kills) {
      nodes.restart(victim);
    }
    cluster.awaitHealthy();
    lab.awaitIdleNodes();
    // Or the next mishap would also be charged for a cold node.
    for (int hour = 0; kills && hour < warmUpHours / 2; hour++) {
      var _ = hour(lab, crowd, _ -> {});
    }
    return figures;
  }

  /** A node's figures are the mean of those that don't lead, since a fleet has one leader. */
  private Figures hour(Lab lab, Crowd crowd, Lab.Meanwhile meanwhile) throws IOException {
    int leader = crowd.leader();
    List<ProcessHandle> nodes = lab.cluster().runningNodes();
    double[] all = nodes.stream().mapToDouble(Proc::coreSeconds).toArray();
    double[] compilers = nodes.stream().mapToDouble(Proc::compilerCoreSeconds).toArray();
    Crowd.Timed load = crowd.load(lab.traffic().hour(lab.ledger().size()), meanwhile);
    Meter.pause(Duration.ofMillis(gapMillis));
    Arrays.setAll(all, node -> Proc.coreSeconds(nodes.get(node)) - all[node]);
    Arrays.setAll(compilers, node -> Proc.compilerCoreSeconds(nodes.get(node)) - compilers[node]);
    int[] followers =
        IntStream.range(0, nodes.size())
            .filter(node -> nodes.get(node).isAlive() && (node != leader || nodes.size() == 1))
            .toArray();
    Figures figures =
        new Figures()
            .with(WALL, load.seconds())
            .with("strikes", (double) load.strikes())
            .with(NODE, meanOf(all, followers))
            .with("compilers_core_s", meanOf(compilers, followers));
    for (int node = 0; showsEachNode && node < nodes.size(); node++) {
      String name = (node == leader ? "leader_" : "node_") + node;
      figures.with(name, all[node]).with(name + "_compilers", compilers[node]);
    }
    return figures;
  }

  private static double meanOf(double[] seconds, int[] nodes) {
    return Arrays.stream(nodes).mapToDouble(node -> seconds[node]).average().orElse(0);
  }
}

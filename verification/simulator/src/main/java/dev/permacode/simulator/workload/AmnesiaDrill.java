package dev.permacode.simulator.workload;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Takes the last commits from every voter. That can't be survived: the cluster must stop before it
 * gives the same codes to other strings, and must keep its data. After the operator's word it goes
 * on, above every code that was given out.
 */
public final class AmnesiaDrill {
  /** Nodes write down the newest version about once a second. */
  private static final Duration TIME_TO_NOTE = Duration.ofSeconds(3);

  /** So many that the surviving versions' files are merged with lost ones. */
  private static final int COMMITS_FOR_A_MERGE = 12;

  private AmnesiaDrill() {}

  /** The cluster must be whole, and is of no use afterwards. The echo repeats old messages. */
  public static void run(Workload workload, Runnable echo) {
    Cluster cluster = workload.cluster;
    cluster.clients().forEach(SimProcess::kill);
    Resumption resumption =
        anyOneNodeHasAll(cluster) && cluster.chance.oneIn(2)
            ? loseDisks(workload)
            : restoreCatalogs(workload);
    resumption.run(echo);
    cluster.coverage.reach(Case.RESUMED_AFTER_LOST_HISTORY);
  }

  private static boolean anyOneNodeHasAll(Cluster cluster) {
    int replicas = cluster.settings.replicas();
    return replicas >= 3
        && cluster.hosts().size() == replicas
        && cluster.voters() == replicas
        && cluster.hosts().stream().allMatch(cluster::hasSeedBesides);
  }

  /** Every voter gets an old catalog, so only the nodes' data can tell. */
  private static Resumption restoreCatalogs(Workload workload) {
    Cluster cluster = workload.cluster;
    Map<Host, Drive.Image> before = new LinkedHashMap<>();
    cluster.hosts().forEach(host -> before.put(host, host.drive().durableImage()));
    Resumption resumption = commit(workload, cluster.chance.pickOf(1, COMMITS_FOR_A_MERGE));
    cluster.world.log("FAULT", () -> "every voter gets its old catalog");
    before.forEach(
        (host, old) -> {
          if (host.isVoter()) {
            host.stopWith(withCatalogOf(old, host.drive().imageAfterPowerLoss()));
          } else if (cluster.chance.oneIn(2)) {
            host.losePower();
          }
        });
    restartAndAwaitHalt(workload);
    cluster.coverage.reach(Case.LOST_CATALOG_HISTORY_HALTS_LOADS);
    resumption.tryTooLow();
    return resumption;
  }

  /** One node misses a commit and all others lose their disks, so no node has seen it. */
  private static Resumption loseDisks(Workload workload) {
    Cluster cluster = workload.cluster;
    cluster.world.runFor(TIME_TO_NOTE);
    Host survivor = cluster.chance.pick(cluster.hosts());
    survivor.losePower();
    Resumption resumption = commit(workload, 1);
    cluster.world.log("FAULT", () -> "every disk is lost but that of " + survivor.name());
    List<Host> others = cluster.hosts().stream().filter(host -> !host.equals(survivor)).toList();
    others.forEach(host -> host.stopWith(Drive.Image.EMPTY));
    restartAndAwaitHalt(workload);
    resumption.tryAnotherDictionary();
    resumption.doWithout(others);
    awaitHalt(workload);
    cluster.coverage.reach(Case.LOST_DISKS_OF_MOST_VOTERS_HALT_LOADS);
    return resumption;
  }

  private static Resumption commit(Workload workload, int toBeLost) {
    int kept = workload.cluster.ledger.latest();
    for (int i = 0; i < toBeLost; i++) {
      workload.commitOneMore();
    }
    Resumption resumption = new Resumption(workload, kept);
    workload.cluster.world.runFor(TIME_TO_NOTE);
    return resumption;
  }

  static void restartAndAwaitHalt(Workload workload) {
    Cluster cluster = workload.cluster;
    cluster.truth.freeze();
    cluster.world.allowLoggedErrors(true);
    cluster
        .hosts()
        .forEach(host -> cluster.world.after(cluster.chance.millis(1, 3_000), host::startIfDown));
    awaitHalt(workload);
    cluster.world.runFor(TIME_TO_NOTE);
  }

  private static void awaitHalt(Workload workload) {
    SimProcess writer = workload.cluster.newClient("writer");
    writer.execute(
        () -> {
          try (Permacode client = workload.connect(writer)) {
            while (!isRefusedAsHalted(workload, writer, client)) {
              writer.sleep(Duration.ofMillis(100));
            }
          }
          writer.kill();
        });
    workload.checks.recovery().await(() -> writer.isAlive() ? List.of("no halt") : List.of());
  }

  private static Drive.Image withCatalogOf(Drive.Image old, Drive.Image current) {
    SortedMap<String, byte[]> files = new TreeMap<>(current.files());
    files.keySet().removeIf(name -> name.startsWith(Host.CATALOG));
    old.files().entrySet().stream()
        .filter(file -> file.getKey().startsWith(Host.CATALOG))
        .forEach(file -> files.put(file.getKey(), file.getValue()));
    return new Drive.Image(files);
  }

  private static boolean isRefusedAsHalted(Workload workload, SimProcess writer, Permacode client) {
    try {
      client.dictionary(Cluster.DICTIONARY).load(Strings.of(workload.values.rows()));
    } catch (PermacodeException failure) {
      if (failure.kind() == PermacodeException.Kind.HALTED) {
        return true;
      }
      workload.tolerate(writer, failure);
    }
    return false;
  }
}

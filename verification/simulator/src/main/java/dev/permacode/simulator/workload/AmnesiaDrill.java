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
 * Takes every voter back to before the last commit. That can't be survived: the nodes must stop the
 * cluster before it gives the same codes to other strings, and must keep their data. After the
 * operator's word it goes on, above every code that was given out.
 */
public final class AmnesiaDrill {
  /** Nodes write down the newest version about once a second. */
  private static final Duration TIME_TO_WITNESS = Duration.ofSeconds(3);

  private AmnesiaDrill() {}

  /** The cluster must be whole, and is of no use afterwards. The echo repeats old messages. */
  public static void run(Workload workload, Runnable echo) {
    Cluster cluster = workload.cluster;
    cluster.clients().forEach(SimProcess::kill);
    Map<Host, Drive.Image> before = new LinkedHashMap<>();
    cluster.hosts().forEach(host -> before.put(host, host.drive().durableImage()));
    int kept = cluster.ledger.latest();
    workload.commitOneMore();
    cluster.world.runFor(TIME_TO_WITNESS);
    cluster.world.log("FAULT", () -> "every voter forgets the versions after " + kept);
    before.forEach(
        (host, old) -> {
          if (host.isVoter()) {
            host.stopWith(withCatalogOf(old, host.drive().imageAfterPowerLoss()));
          } else if (cluster.chance.oneIn(2)) {
            host.losePower();
          }
        });
    cluster.truth.freeze();
    cluster.world.allowLoggedErrors(true);
    cluster
        .hosts()
        .forEach(host -> cluster.world.after(cluster.chance.millis(1, 3_000), host::startIfDown));
    SimProcess writer = cluster.newClient("writer");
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
    cluster.world.runFor(TIME_TO_WITNESS);
    cluster.coverage.reach(Case.LOST_CATALOG_HISTORY_HALTS_LOADS);
    new Resumption(workload, kept).run(echo);
    cluster.coverage.reach(Case.RESUMED_AFTER_LOST_HISTORY);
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

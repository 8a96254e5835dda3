package dev.permacode.simulator.workload;

import dev.permacode.core.protocol.Layout;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Takes every disk back to a snapshot, so that only the witness knows of the later versions. It may
 * be out of reach at first. The cluster must stop, and go on only above every code that was given.
 * A first try may forget the strings, and must not be resumed.
 */
public final class SnapshotDrill {
  private SnapshotDrill() {}

  /** The cluster must be whole, and is of no use afterwards. The echo repeats old messages. */
  public static void run(Workload workload, Runnable echo) {
    Cluster cluster = workload.cluster;
    cluster.clients().forEach(SimProcess::kill);
    Map<Host, Drive.Image> snapshots = new LinkedHashMap<>();
    cluster.hosts().forEach(host -> snapshots.put(host, host.drive().imageAfterPowerLoss()));
    int kept = cluster.ledger.latest();
    Layout layout = cluster.truth.layout();
    boolean hadStrings = cluster.ledger.entries().stream().anyMatch(it -> !it.added().isEmpty());
    for (int left = cluster.chance.between(1, 3); left > 0; left--) {
      workload.commitOneMore();
    }
    Resumption resumption = new Resumption(workload, kept);

    cluster.ledger.loseVersionsAfter(kept);
    if (hadStrings && cluster.chance.oneIn(2)) {
      cluster.world.log("FAULT", () -> "every disk goes back to its snapshot, but for the strings");
      snapshots.forEach((host, image) -> host.stopWith(withoutPacks(image)));
      AmnesiaDrill.restartAndAwaitHalt(workload);
      resumption.tryWithoutStrings();
      cluster.coverage.reach(Case.RESUME_REFUSED_FOR_A_LACKING_SHARD);
    }
    cluster.world.log("FAULT", () -> "every disk goes back to its snapshot");
    snapshots.forEach(Host::stopWith);
    cluster.truth.goBackTo(layout);
    cluster.witness.setHealth(cluster.chance.pick(List.of(SimWitness.Health.values())));
    cluster.world.after(
        cluster.chance.millis(1_000, 30_000),
        () -> cluster.witness.setHealth(SimWitness.Health.SOUND));
    AmnesiaDrill.restartAndAwaitHalt(workload);
    cluster.coverage.reach(Case.RESTORE_OF_EVERY_DISK_HALTS_LOADS);
    resumption.tryTooLow();
    resumption.run(echo);
  }

  private static Drive.Image withoutPacks(Drive.Image image) {
    SortedMap<String, byte[]> files = new TreeMap<>(image.files());
    files.keySet().removeIf(name -> name.endsWith(".pack"));
    return new Drive.Image(files);
  }
}

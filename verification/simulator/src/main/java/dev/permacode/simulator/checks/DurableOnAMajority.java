package dev.permacode.simulator.checks;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 1. From the instant of its commit, a version would survive a power loss on a majority of
 * each shard's holders. A disk that a fault has harmed is excused until the cluster has healed.
 */
final class DurableOnAMajority extends Check {
  /**
   * What some files hold of the versions so far. Synced arrays never change, so neither does this.
   */
  private record Finding(
      Drive.Image image, int version, Autopsy autopsy, Map<Integer, Boolean> byShard) {
    boolean holds(int member, int shard) {
      return autopsy.member() == member && byShard.computeIfAbsent(shard, autopsy::holdsAllOf);
    }
  }

  private final Map<Drive, Finding> findings = new HashMap<>();
  private boolean mayHaveDeleted;

  DurableOnAMajority(Cluster cluster, Ledger ledger) {
    super(cluster, ledger);
    cluster.world.afterEachEvent(
        () -> {
          if (mayHaveDeleted) {
            mayHaveDeleted = false;
            check();
          }
        });
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    mayHaveDeleted |= operation.equals("delete") && file.endsWith(".pack");
  }

  @Override
  public void logged(Command command) {
    if (command instanceof Command.Commit || command instanceof Command.Place) {
      check();
    }
  }

  private void check() {
    if (ledger.latestKept() == 0) {
      return;
    }
    // A restored catalog never had the lost layout, and may have made another.
    Layout layout = cluster.truth.layoutSinceTheLoss(ledger).orElse(layout());
    Topology topology = cluster.truth.catalog().topology();
    List<Finding> disks = cluster.hosts().stream().map(Host::drive).map(this::lookAt).toList();
    for (int each = 0; each < layout.spec().shards(); each++) {
      int shard = each;
      long machines =
          Arrays.stream(layout.holdersOf(shard))
              .filter(holder -> cluster.harmed.contains(holder) || holds(disks, holder, shard))
              .mapToObj(holder -> topology.member(holder).address())
              .distinct()
              .limit(cluster.settings.majority())
              .count();
      require(
          machines >= cluster.settings.majority(),
          () ->
              "version %d of shard %d is durable on %d of the holders %s"
                  .formatted(
                      ledger.latestKept(),
                      shard,
                      machines,
                      Arrays.toString(layout.holdersOf(shard))));
    }
  }

  private Finding lookAt(Drive drive) {
    Drive.Image image = drive.durableImage();
    String own = layout().spec().identity();
    image
        .files()
        .keySet()
        .removeIf(name -> !name.startsWith(own) && !name.equals(Autopsy.IDENTITY));
    Finding last = findings.get(drive);
    if (last == null
        || last.version() != ledger.latestKept()
        || !last.image().files().equals(image.files())) {
      last = new Finding(image, ledger.latestKept(), examine(image), new HashMap<>());
      findings.put(drive, last);
    }
    return last;
  }

  private static boolean holds(List<Finding> disks, int member, int shard) {
    return disks.stream().anyMatch(disk -> disk.holds(member, shard));
  }
}

package dev.permacode.simulator.faults;

import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.Drive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Destroys data, but never its last copy. A commit may rest on only two disks, so one disk at most
 * is harmed until the cluster is whole again.
 */
final class DiskHarm {
  private final Cluster cluster;
  private final Chance chance;
  private final Map<Drive, List<Drive.Image>> backups = new HashMap<>();
  private @Nullable Host victim;

  DiskHarm(Cluster cluster) {
    this.cluster = cluster;
    this.chance = cluster.chance;
  }

  void aimAt(@Nullable Host host) {
    victim = host;
  }

  /** Returns what restarts the victim. */
  Runnable strike() {
    Host host = victim;
    if (host == null) {
      return () -> {};
    }
    cluster.noteHarm(host);
    List<String> names = host.drive().names().stream().filter(name -> !isLastCopy(name)).toList();
    int kind = chance.below(7);
    if (kind < 2) {
      cluster.world.log("FAULT", () -> host.name() + " is wiped");
      cluster.coverage.reach(Case.R10_WIPED_NODE_AT_ITS_OLD_ADDRESS);
      host.stopWith(withLastCopies(host, Drive.Image.EMPTY));
    } else if (kind < 4) {
      cluster.world.log("FAULT", () -> host.name() + " gets an old copy of its disk");
      cluster.coverage.reach(Case.R10_OLD_DISK);
      if (host.isVoter()) {
        cluster.log.noteOldLog();
      }
      host.stopWith(withLastCopies(host, chance.pick(backupsOf(host))));
    } else if (kind == 4 && !names.isEmpty()) {
      String name = chance.pick(names);
      cluster.world.log("FAULT", () -> name + " vanishes from " + host.name());
      host.drive().loseFile(name);
    } else {
      rot(host, names);
    }
    return host::startIfDown;
  }

  /** A sole voter's log has no other copy. */
  private boolean isLastCopy(String file) {
    return cluster.voters() == 1 && file.startsWith(Host.CATALOG);
  }

  private Drive.Image withLastCopies(Host host, Drive.Image image) {
    SortedMap<String, byte[]> files = new TreeMap<>(host.drive().currentImage().files());
    files.keySet().removeIf(name -> !isLastCopy(name));
    image
        .files()
        .forEach(
            (name, bytes) -> {
              if (!isLastCopy(name)) {
                files.put(name, bytes);
              }
            });
    return new Drive.Image(files);
  }

  /**
   * While every replica is known to be whole, all but one may rot. The catalog's log needs more.
   */
  void rotAllButOne() {
    for (int rotten = 1; rotten < cluster.settings.replicas(); rotten++) {
      Host host = chance.pick(cluster.hosts());
      cluster.noteHarm(host);
      rot(host, host.drive().names().stream().filter(it -> !it.startsWith(Host.CATALOG)).toList());
    }
  }

  void loseForGood(Host host) {
    cluster.world.log("FAULT", () -> host.name() + " is lost for good");
    cluster.coverage.reach(Case.NODE_LOST_FOR_GOOD);
    cluster.noteHarm(host);
    host.retire();
  }

  void backUp(Host host) {
    backupsOf(host).add(host.drive().imageAfterPowerLoss());
  }

  private List<Drive.Image> backupsOf(Host host) {
    return backups.computeIfAbsent(host.drive(), _ -> new ArrayList<>(List.of(Drive.Image.EMPTY)));
  }

  private void rot(Host host, List<String> names) {
    for (int left = chance.between(1, 4); left > 0 && !names.isEmpty(); left--) {
      String name = chance.pick(names);
      int from = chance.below(host.drive().size(name) + 1);
      Damage damage =
          new Damage(
              chance.pick(List.of(Damage.Shape.values())),
              from,
              from + (int) chance.anyScale(1, 600));
      cluster.world.log("FAULT", () -> damage + " in " + name + " on " + host.name());
      if (name.startsWith(Host.CATALOG)) {
        cluster.log.noteDoubtfulLog();
      }
      host.drive().damage(name, damage);
    }
  }
}

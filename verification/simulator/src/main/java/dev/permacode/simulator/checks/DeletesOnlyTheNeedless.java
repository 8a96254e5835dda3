package dev.permacode.simulator.checks;

import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.PackFile;
import dev.permacode.storage.PackWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;

/**
 * R8. No node deletes its only copy of strings that are committed, and placed on it. One whose disk
 * was harmed is excused, since it may not know that yet.
 */
final class DeletesOnlyTheNeedless extends Check {
  private record Deletion(SimProcess process, String file) {}

  private final Set<Deletion> deletions = new HashSet<>();

  DeletesOnlyTheNeedless(Cluster cluster) {
    super(cluster);
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (!operation.equals("delete") || !file.contains(PackFile.SUFFIX)) {
      return;
    }
    deletions.add(new Deletion(process, file));
    // A writer that fails deletes both names. Its file may be whole, but nothing rests on it.
    if (!file.endsWith(PackFile.SUFFIX)
        || deletions.contains(new Deletion(process, file + PackWriter.UNFINISHED))) {
      return;
    }
    Drive.Image with = cluster.host(process.name()).orElseThrow().drive().durableImage();
    Drive.Image without = new Drive.Image(new TreeMap<>(with.files()));
    if (without.files().remove(file) == null) {
      return;
    }
    Autopsy after = new Autopsy(cluster.truth, without);
    if (cluster.harmed.contains(after.member())) {
      return;
    }
    for (int shard : cluster.truth.layout().shardsOf(after.member())) {
      require(
          after.holdsAllOf(shard)
              || !new Autopsy(cluster.truth, with).readsAllOf(shard, ledger.latest()),
          () -> process.name() + " deletes " + file + ", which its shard " + shard + " needs");
    }
  }
}

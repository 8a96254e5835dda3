package dev.permacode.simulator.checks;

import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.PackFile;
import dev.permacode.storage.PackWriter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * R8. No node deletes its only copy of strings that are committed, and placed on it. One whose disk
 * was harmed is excused, since it may not know that yet. So is one that has no room for a second
 * copy of the file, if a majority of the holders can read the shard without it.
 */
final class DeletesOnlyTheNeedless extends Check {
  private record Deletion(SimProcess process, String file) {}

  private final Set<Deletion> deletions = new HashSet<>();

  /** The files that were larger than the free space when their node heard of another's copy. */
  private final Set<Deletion> tooLarge = new HashSet<>();

  DeletesOnlyTheNeedless(Cluster cluster) {
    super(cluster);
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (request instanceof NodeRequest.Verify) {
      cluster
          .host(to.name())
          .map(Host::drive)
          .ifPresent(
              drive ->
                  drive.packs().stream()
                      .filter(file -> drive.size(file) > drive.freeBytes())
                      .forEach(file -> tooLarge.add(new Deletion(to, file))));
    }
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
              || !new Autopsy(cluster.truth, with).readsAllOf(shard, ledger.latest())
              || (tooLarge.contains(new Deletion(process, file))
                  && isOnAMajorityWithout(after.member(), shard)),
          () -> process.name() + " deletes " + file + ", which its shard " + shard + " needs");
    }
  }

  /** As in {@link DurableOnAMajority}, a harmed disk counts: the harm may have come since. */
  private boolean isOnAMajorityWithout(int member, int shard) {
    List<Autopsy> disks =
        cluster.hosts().stream()
            .map(host -> new Autopsy(cluster.truth, host.drive().durableImage()))
            .toList();
    return Arrays.stream(cluster.truth.layout().holdersOf(shard))
            .filter(holder -> holder != member)
            .filter(
                holder ->
                    cluster.harmed.contains(holder)
                        || disks.stream()
                            .anyMatch(
                                disk ->
                                    disk.member() == holder
                                        && disk.readsAllOf(shard, ledger.latest())))
            .count()
        >= cluster.settings.majority();
  }
}

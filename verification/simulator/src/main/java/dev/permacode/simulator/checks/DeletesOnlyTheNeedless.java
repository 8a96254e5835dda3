package dev.permacode.simulator.checks;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;

/**
 * R8. No node deletes its only copy of strings that are committed, and placed on it, unless it has
 * no room to rewrite a large file and a majority of the holders can do without it. One whose disk
 * was harmed is excused, since it may not know that yet.
 */
final class DeletesOnlyTheNeedless extends Check {
  private record Deletion(SimProcess process, String file) {}

  private static final int WORTH_A_COPY_BYTES = 256 << 10;

  private final Set<Deletion> deletions = new HashSet<>();

  /** The files that had no room to be rewritten when their node heard of another's copy. */
  private final Set<Deletion> tooLarge = new HashSet<>();

  DeletesOnlyTheNeedless(Cluster cluster, Ledger ledger) {
    super(cluster, ledger);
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
                      .filter(file -> isTooLarge(drive.size(file), drive.freeBytes()))
                      .forEach(file -> tooLarge.add(new Deletion(to, file))));
    }
  }

  /** A rewrite leaves an eighth of the free space alone. */
  private static boolean isTooLarge(int bytes, long freeBytes) {
    return bytes > WORTH_A_COPY_BYTES && bytes > freeBytes / 8 * 7;
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (!exists() || !operation.equals("delete") || !file.contains(StoredFile.SUFFIX)) {
      return;
    }
    deletions.add(new Deletion(process, file));
    // A writer that fails deletes both names. Its file may be whole, but nothing rests on it.
    if (!file.endsWith(StoredFile.SUFFIX)
        || deletions.contains(new Deletion(process, file + StoredFile.UNFINISHED))) {
      return;
    }
    Drive.Image with = cluster.host(process.name()).orElseThrow().drive().durableImage();
    Drive.Image without = new Drive.Image(new TreeMap<>(with.files()));
    if (without.files().remove(file) == null) {
      return;
    }
    Autopsy after = examine(without);
    if (cluster.harmed.contains(after.member())) {
      return;
    }
    for (int shard : layout().shardsOf(after.member())) {
      if (after.holdsAllOf(shard)
          || !examine(with).readsAllOf(shard, ledger.latestKept())
          || wasHandedOn(shard, after.member())) {
        continue;
      }
      String deed = process.name() + " deletes " + file + ", which its shard " + shard + " needs";
      require(tooLarge.contains(new Deletion(process, file)), () -> deed);
      long others = otherHoldersThatRead(shard, after.newestLacking(shard), after.member());
      require(
          others >= cluster.settings.majority(),
          () -> deed + ", while " + others + " other holders can read those strings");
    }
  }

  /** Whether it has been moved since history was lost, to holders of which one can read it. */
  private boolean wasHandedOn(int shard, int deleter) {
    Layout now = cluster.truth.layoutSinceTheLoss(ledger).orElse(layout());
    return !now.holds(deleter, shard)
        && cluster.hosts().stream()
            .map(host -> examine(host.drive().durableImage()))
            .anyMatch(
                disk ->
                    now.holds(disk.member(), shard) && disk.readsAllOf(shard, ledger.latestKept()));
  }

  private long otherHoldersThatRead(int shard, int version, int deleter) {
    return cluster.hosts().stream()
        .map(host -> examine(host.drive().durableImage()))
        .filter(disk -> disk.member() != deleter)
        .filter(disk -> layout().holds(disk.member(), shard))
        .filter(disk -> disk.readsAllOf(shard, version))
        .map(Autopsy::member)
        .distinct()
        .count();
  }
}

package dev.permacode.simulator.checks;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Disk;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.records.NodeIdentity;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.cluster.Truth;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import dev.permacode.storage.Chain;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.RecordFile;
import dev.permacode.storage.RepairFile;
import dev.permacode.storage.RepairWriter;
import dev.permacode.storage.ShardHolding;
import dev.permacode.storage.Step;
import dev.permacode.storage.cache.Cache;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a node would find of one dictionary if it started on a disk image, with no other node to
 * copy from.
 */
final class Autopsy {

  static final String IDENTITY = "identity";

  private final List<Change> changes;
  private final Holdings holdings;
  private final int member;
  private final List<Holdings.Claim> merged;

  Autopsy(Truth truth, Ledger ledger, Drive.Image image) {
    this.changes = List.copyOf(ledger.changes.subList(0, ledger.latestKept()));
    SimProcess examiner = new SimProcess(new World(0, null), "examiner");
    Disk disk = mount(examiner, image);
    member = memberIn(image, IDENTITY);
    DictionarySpec spec = truth.layout(ledger).spec();
    holdings =
        Holdings.open(
            examiner,
            new Cache(examiner, disk, 0),
            spec,
            IntStream.range(0, spec.shards()).toArray());
    merged = holdings.unconfirmed();
    // A merged slab that the catalog would disown fails to link with the steps around it.
    holdings.confirm(_ -> true, _ -> true);
  }

  private static Disk mount(SimProcess examiner, Drive.Image image) {
    Drive copy = new Drive(new World(0, null));
    copy.restore(image);
    return copy.mount(examiner);
  }

  /** The id in an identity file, or -1 if that is missing or damaged. */
  static int memberIn(Drive.Image image, String file) {
    SimProcess examiner = new SimProcess(new World(0, null), "examiner");
    Disk disk = mount(examiner, new Drive.Image(image.files().subMap(file, file + "\0")));
    return new RecordFile<>(examiner, disk, file, NodeIdentity.class)
        .read()
        .map(NodeIdentity::node)
        .orElse(-1);
  }

  static int memberOn(Host host) {
    return memberIn(host.drive().currentImage(), IDENTITY);
  }

  int member() {
    return member;
  }

  /** Whether every string of the shard up to the version can be read, and has its code. */
  boolean readsAllOf(int shard, int version) {
    try {
      if (!holds(shard, version)) {
        return false;
      }
      Chain chain = holdings.shard(shard).chain();
      holdings.checks().verify(chain, chain.through().size());
      return true;
    } catch (PermacodeException e) {
      e.rethrowUnless(Kind.DAMAGED);
      // The slab is now marked, and the disk may have another with its strings.
      return readsAllOf(shard, version);
    }
  }

  /** Whether the disk has every committed string of the shard, with the catalog's digests. */
  boolean holdsAllOf(int shard) {
    return holds(shard, changes.size());
  }

  boolean holds(int shard, int version) {
    Head empty = holdings.spec().emptyHead();
    List<Step> steps = new ArrayList<>();
    Head parent = empty;
    for (Change change : changes.subList(0, version)) {
      for (Change.Segment segment : change.segments()) {
        if (segment.shard() == shard) {
          steps.add(new Step(parent, change.head(), change.staging(), segment));
        }
      }
      parent = change.head();
    }
    long digest = steps.isEmpty() ? 0 : steps.getLast().segment().shardDigest();
    ShardHolding holding = holdings.shard(shard);
    while (!holding.follow(empty, parent, steps)) {
      if (holding.gap(empty, steps).filter(this::fillFromOwnSlabs).isEmpty()) {
        return false;
      }
    }
    return holding.chain().through().version() > version || holding.chain().digest() == digest;
  }

  /** Slabs that overlap can hold every string and still not link up as they are. */
  private boolean fillFromOwnSlabs(RepairWriter.Gap gap) {
    try (RepairFile file = holdings.newRepairFile()) {
      RepairWriter writer = file.newWriter(gap);
      while (!writer.isComplete()) {
        byte[] found =
            holdings.salvage(gap.shard(), writer.wantedFirstCodes(), writer.wantedCounts(), false);
        if (PackedBlock.countOf(found) == 0) {
          return false;
        }
        writer.add(found);
      }
      writer.finish();
      return file.publish();
    }
  }

  /** Of a shard that is not whole. Each later version that added to it is here as it was staged. */
  int newestLacking(int shard) {
    int version = changes.size();
    while (version > 0 && !lacks(shard, changes.get(version - 1))) {
      version--;
    }
    return version > 0 ? version : changes.size();
  }

  private boolean lacks(int shard, Change change) {
    return change.segments().stream().anyMatch(segment -> segment.shard() == shard)
        && holdings.shard(shard).staged(change.staging()).isEmpty();
  }

  boolean hasMerged() {
    return !merged.isEmpty();
  }

  /** Whether a merged slab holds an earlier version too, of which no other slab is left. */
  boolean hasJoinedVersions() {
    // A shard that has left lacks slabs as well, but is not whole. That test changes the holdings.
    List<Holdings.Claim> suspects = merged.stream().filter(this::followsAMissingSlab).toList();
    return suspects.stream()
        .filter(slab -> slab.last().version() <= changes.size())
        .anyMatch(slab -> holds(slab.shard(), (int) slab.last().version()));
  }

  private boolean followsAMissingSlab(Holdings.Claim slab) {
    return changes.stream()
        .filter(change -> change.head().version() < slab.last().version())
        .anyMatch(change -> lacks(slab.shard(), change) && !endsAMergedSlab(slab.shard(), change));
  }

  private boolean endsAMergedSlab(int shard, Change change) {
    return merged.stream()
        .anyMatch(slab -> slab.shard() == shard && slab.last().equals(change.head()));
  }

  boolean hasStaged(StagingId id, int shard) {
    return holdings.find(shard).flatMap(it -> it.staged(id)).isPresent();
  }

  boolean hasStaged(StagingId id) {
    return holdings.shards().stream().anyMatch(shard -> shard.staged(id).isPresent());
  }
}

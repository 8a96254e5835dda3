package dev.permacode.simulator.checks;

import dev.permacode.core.env.Disk;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.NodeIdentity;
import dev.permacode.simulator.cluster.Truth;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.PackWriter;
import dev.permacode.storage.RecordFile;
import dev.permacode.storage.RepairWriter;
import dev.permacode.storage.Salvage;
import dev.permacode.storage.ShardHolding;
import dev.permacode.storage.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What a node would find if it started on a disk image, with no other node to copy from. */
final class Autopsy {

  private final Truth truth;
  private final SimProcess examiner;
  private final Disk disk;
  private final Holdings holdings;
  private final int member;
  private final boolean hasMerged;

  Autopsy(Truth truth, Drive.Image image) {
    this.truth = truth;
    World apart = new World(0, null);
    examiner = new SimProcess(apart, "examiner");
    Drive copy = new Drive(apart);
    copy.restore(image);
    disk = copy.mount(examiner);
    member =
        new RecordFile<>(examiner, disk, "identity", NodeIdentity.class)
            .read()
            .map(NodeIdentity::node)
            .orElse(-1);
    DictionarySpec spec = truth.layout().spec();
    holdings = new Holdings(examiner, disk, spec, IntStream.range(0, spec.shards()).toArray());
    hasMerged = !holdings.unconfirmed().isEmpty();
    // A merged slab that the catalog would disown fails to link with the steps around it.
    holdings.confirm(_ -> true, header -> true);
  }

  int member() {
    return member;
  }

  /** Whether the disk has every committed string of the shard, with the catalog's digests. */
  boolean holdsAllOf(int shard) {
    Head empty = truth.layout().spec().emptyHead();
    List<Step> steps = new ArrayList<>();
    Head parent = empty;
    for (Change change : truth.changes()) {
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
    return holding.chain().digest() == digest;
  }

  /** Slabs that overlap can hold every string and still not link up as they are. */
  private boolean fillFromOwnSlabs(RepairWriter.Gap gap) {
    try (PackWriter pack = new PackWriter(examiner, disk, holdings.spec())) {
      RepairWriter writer = new RepairWriter(pack, gap);
      while (!writer.isComplete()) {
        Strings found =
            Salvage.read(holdings, gap.shard(), writer.wantedFirstCodes(), writer.wantedCounts());
        if (found.count() == 0) {
          return false;
        }
        writer.add(found);
      }
      writer.finish();
      holdings.addMerged(pack.seal().orElseThrow());
      return true;
    }
  }

  boolean hasMerged() {
    return hasMerged;
  }

  boolean hasStaged(StagingId id) {
    return holdings.shards().stream().anyMatch(shard -> shard.staged(id).isPresent());
  }
}

package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.wire.Codec;
import dev.permacode.records.StoredSlab;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Segments that another node built, and that arrive an extent at a time. Not thread-safe. */
public final class SegmentCopies {
  private final PackWriter pack;
  private final StagingId id;
  private final Map<Integer, SlabHeader> headers = new TreeMap<>();

  /** For each shard that is still wanted, where its extents went so far. */
  private final Map<Integer, List<Long>> copied = new TreeMap<>();

  SegmentCopies(PackWriter pack, StagingId id, Collection<Integer> shards) {
    this.pack = pack;
    this.id = id;
    shards.forEach(shard -> copied.put(shard, new ArrayList<>()));
  }

  public List<Integer> wantedShards() {
    return List.copyOf(copied.keySet());
  }

  /** The number of the next extent of each of those. */
  public int[] wantedExtents() {
    return copied.values().stream().mapToInt(List::size).toArray();
  }

  /** Stops wanting those of the chosen shards that it has not begun, and returns them. */
  public List<Integer> giveUp(Predicate<Integer> chosen) {
    List<Integer> given =
        copied.keySet().stream().filter(it -> !headers.containsKey(it) && chosen.test(it)).toList();
    given.forEach(copied::remove);
    return given;
  }

  /** Returns the segment that the extent completes, if any. */
  public Optional<StagedSegment> add(Reply.Extent extent) {
    SlabHeader header = SlabHeader.of(Codec.decode(StoredSlab.class, extent.header()));
    if (!header.hasSealOf(pack.spec())) {
      throw PermacodeException.damaged("A copy of shard " + header.shard() + " has a bad seal.");
    }
    List<Long> positions = copied.get(header.shard());
    if (positions == null
        || positions.size() != extent.number()
        || !header.equals(headers.computeIfAbsent(header.shard(), shard -> header))
        || !(header.origin() instanceof SlabHeader.Staged origin && origin.id().equals(id))) {
      throw PermacodeException.unavailable("A segment changed while it was being copied.");
    }
    if (header.count() == 0) {
      copied.remove(header.shard());
      return Optional.of(StagedSegment.empty(pack, header.shard(), origin));
    }
    positions.add(pack.appendCopy(header, extent.number(), extent.pages()));
    if (positions.size() < header.extents()) {
      return Optional.empty();
    }
    Slab slab = pack.addCopy(header, positions.stream().mapToLong(Long::longValue).toArray());
    slab.keepDraft(extent.draft());
    copied.remove(header.shard());
    return Optional.of(StagedSegment.of(pack.spec(), slab));
  }
}

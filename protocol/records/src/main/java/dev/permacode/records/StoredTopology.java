package dev.permacode.records;

import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.core.wire.Tag;
import java.util.List;

/** A {@link Topology} on disk. */
public record StoredTopology(
    @Tag(1) long cluster,
    @Tag(2) long revision,
    @Tag(3) List<StoredMember> members,
    @Tag(4) List<StoredLayout> layouts,
    @Tag(5) int level,
    @Tag(600) List<StoredDropped> dropped) {

  /** A cluster of an earlier format runs at the oldest level that is written. */
  public StoredTopology {
    level = Math.max(level, FormatLevel.OLDEST);
  }

  public static StoredTopology of(Topology topology) {
    return new StoredTopology(
        topology.cluster(),
        topology.revision(),
        topology.members().stream().map(StoredMember::of).toList(),
        topology.layouts().stream().map(StoredLayout::of).toList(),
        topology.level(),
        topology.dropped().stream().map(StoredDropped::of).toList());
  }

  public Topology toTopology() {
    return new Topology(
        cluster,
        revision,
        members.stream().map(StoredMember::toMember).toList(),
        layouts.stream().map(StoredLayout::toLayout).toList(),
        level,
        dropped.stream().map(StoredDropped::toDropped).toList());
  }
}

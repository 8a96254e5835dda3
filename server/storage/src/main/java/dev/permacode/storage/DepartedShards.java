package dev.permacode.storage;

import dev.permacode.core.protocol.DictionarySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The slabs of the shards that have left this node and are not yet released, which may be their
 * only copies (R8). For the holder of the monitor of its {@link PackHoldings}.
 */
final class DepartedShards {
  private final DictionarySpec spec;
  private final Map<Integer, List<Slab>> slabs = new TreeMap<>();
  private final Map<Integer, ShardHolding> retraced = new TreeMap<>();

  DepartedShards(DictionarySpec spec) {
    this.spec = spec;
  }

  boolean isEmpty() {
    return slabs.isEmpty();
  }

  List<Integer> all() {
    return List.copyOf(slabs.keySet());
  }

  List<Integer> withSlabsOutside(Set<PackFile> files) {
    return slabs.entrySet().stream()
        .filter(left -> left.getValue().stream().anyMatch(slab -> !files.contains(slab.file())))
        .map(Map.Entry::getKey)
        .toList();
  }

  Stream<Slab> slabs() {
    return slabs.values().stream().flatMap(List::stream);
  }

  /** Empty unless it is one of these. */
  Optional<List<Slab>> slabsOf(int shard) {
    return Optional.ofNullable(slabs.get(shard)).map(List::copyOf);
  }

  /** For one whose slabs may be in a file that can't be read. */
  void note(int shard) {
    slabs.putIfAbsent(shard, new ArrayList<>());
  }

  void keep(Slab slab) {
    slabs.computeIfAbsent(slab.header().shard(), _ -> new ArrayList<>()).add(slab);
    retraced.remove(slab.header().shard());
  }

  void release(int shard) {
    slabs.remove(shard);
    retraced.remove(shard);
  }

  /** See {@link Holdings#retrace}. */
  ShardHolding retrace(int shard) {
    return retraced.computeIfAbsent(shard, this::newHolding);
  }

  private ShardHolding newHolding(int shard) {
    ShardHolding holding = new ShardHolding(shard, spec.emptyHead());
    for (Slab slab : slabs.getOrDefault(shard, List.of())) {
      switch (slab.header().origin()) {
        case SlabHeader.Staged _ -> holding.addStaged(StagedSegment.of(spec, slab));
        case SlabHeader.Merged _ -> holding.add(Link.merged(slab));
      }
    }
    return holding;
  }

  /** Its staged slabs, as far as retracing has given them their codes. */
  Stream<Link> adoptedBy(int shard) {
    return Optional.ofNullable(retraced.get(shard)).stream()
        .flatMap(holding -> holding.committed().stream())
        .filter(link -> link.adopted() != null);
  }
}

package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.storage.Holdings.Claim;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives the slabs of one dictionary's files to their shards, as those come and go. Only the holder
 * of the monitor of its {@link PackHoldings} changes it.
 */
final class SlabsByShard {
  private final DictionarySpec spec;
  private final PackFiles files;
  private final DepartedShards departed;
  private final List<Slab> unconfirmed = new ArrayList<>();
  private volatile Map<Integer, ShardHolding> shards = Map.of();

  /** Slabs with the same start can stand in for each other. */
  private record Start(int shard, Object stagingOrDigest) {
    static Start of(Slab slab) {
      return new Start(
          slab.header().shard(),
          switch (slab.header().origin()) {
            case SlabHeader.Staged staged -> staged.id();
            case SlabHeader.Merged merged -> merged.parentDigest();
          });
    }
  }

  SlabsByShard(DictionarySpec spec, PackFiles files, DepartedShards departed) {
    this.spec = spec;
    this.files = files;
    this.departed = departed;
  }

  Map<Integer, ShardHolding> placed() {
    return shards;
  }

  ShardHolding shard(int shard) {
    ShardHolding holding = shards.get(shard);
    if (holding == null) {
      throw PermacodeException.unavailable("Shard " + shard + " is not on this node.");
    }
    return holding;
  }

  List<Slab> inUse() {
    List<Slab> all = new ArrayList<>();
    shards.values().forEach(shard -> shard.forEachSlab(all::add));
    return all;
  }

  private Collection<List<Slab>> placedByStart(List<Slab> found) {
    return found.stream()
        .filter(slab -> shards.containsKey(slab.header().shard()))
        .collect(Collectors.groupingBy(Start::of, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** Only one will be kept, and another may have been written because this one is damaged. */
  void checkAlternatives(List<Slab> found) {
    placedByStart(found).stream()
        .filter(alternatives -> alternatives.size() > 1)
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(Slab::file, LinkedHashMap::new, Collectors.toList()))
        .forEach(PackCheck::markDamaged);
  }

  void takeIn(List<Slab> found) {
    found.forEach(this::keepIfDeparted);
    for (List<Slab> alternatives : placedByStart(found)) {
      for (Slab slab : alternatives) {
        switch (slab.header().origin()) {
          case SlabHeader.Staged _ ->
              shard(slab.header().shard()).addStaged(StagedSegment.of(spec, slab));
          case SlabHeader.Merged _ -> unconfirmed.add(slab);
        }
      }
    }
  }

  void place(int[] placed) {
    Set<Integer> held = shards.keySet();
    List<Slab> before = Stream.concat(inUse().stream(), unconfirmed.stream()).distinct().toList();
    Map<Integer, ShardHolding> next = new TreeMap<>();
    Arrays.stream(placed)
        .forEach(
            shard ->
                next.put(
                    shard, shards.getOrDefault(shard, new ShardHolding(shard, spec.emptyHead()))));
    // Hashed, since every lookup asks, and still in order.
    shards = new LinkedHashMap<>(next);
    before.forEach(this::keepIfDeparted);
    keepLeftoversOf(
        next.keySet().stream()
            .filter(shard -> !held.contains(shard) && departed.slabsOf(shard).isEmpty())
            .collect(Collectors.toSet()));
    if (files.hasUnreadable()) {
      held.forEach(this::noteIfDeparted);
    }
  }

  /** A shard that returns takes back even what it had released, if that is still in a file. */
  private void keepLeftoversOf(Set<Integer> arrived) {
    files.slabs().stream()
        .filter(slab -> arrived.contains(slab.header().shard()))
        .forEach(departed::keep);
  }

  void noteIfDeparted(int shard) {
    if (!shards.containsKey(shard)) {
      departed.note(shard);
    }
  }

  private void keepIfDeparted(Slab slab) {
    if (!shards.containsKey(slab.header().shard())) {
      departed.keep(slab);
    }
  }

  List<Integer> departedKeepingFiles() {
    if (departed.isEmpty() || files.hasUnreadable()) {
      return departed.all();
    }
    Set<PackFile> needed =
        Stream.concat(inUse().stream(), unconfirmed.stream())
            .map(Slab::file)
            .collect(Collectors.toSet());
    return departed.withSlabsOutside(needed);
  }

  boolean hasUnconfirmed() {
    return !unconfirmed.isEmpty();
  }

  List<Claim> claims() {
    return unconfirmed.stream().map(SlabsByShard::claimOf).toList();
  }

  private static Claim claimOf(Slab merged) {
    Link link = Link.merged(merged);
    return new Claim(merged.header().shard(), link.last(), link.digest());
  }

  void link(Predicate<Claim> confirmed) {
    unconfirmed.stream().filter(slab -> confirmed.test(claimOf(slab))).forEach(this::link);
  }

  void link(Slab merged) {
    Optional.ofNullable(shards.get(merged.header().shard()))
        .ifPresent(holding -> holding.add(Link.merged(merged)));
  }

  void discard(Predicate<Claim> chosen) {
    unconfirmed.removeIf(slab -> chosen.test(claimOf(slab)));
  }

  List<Link> unconfirmedOf(int shard) {
    Stream<Link> staged = departed.adoptedBy(shard);
    Stream<Link> merged =
        Stream.concat(unconfirmed.stream(), departed.slabsOf(shard).orElse(List.of()).stream())
            .filter(slab -> slab.header().shard() == shard)
            .filter(slab -> slab.header().origin() instanceof SlabHeader.Merged)
            .map(Link::merged);
    return Stream.concat(staged, merged).toList();
  }
}

package dev.permacode.server.witness;

import dev.permacode.core.protocol.Dropped;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.VersionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The records of dropped dictionaries that a witness lacks, since it is an old copy or a new one.
 * Every write renews a live dictionary's record, but only carries a dropped one's on.
 */
public record DroppedRecords(List<Reached> lacked) {
  /** Of the catalog's drops that count, those that these records tell too little of. */
  public static DroppedRecords lackedBy(
      List<Reached> seen, Catalog catalog, Predicate<Dropped> counts) {
    Map<Long, List<Reached>> byId =
        seen.stream().collect(Collectors.groupingBy(Reached::dictionary));
    return new DroppedRecords(
        catalog.topology().dropped().stream()
            .filter(counts)
            .flatMap(it -> catalog.lastOfDropped(it.dictionary()).stream())
            .filter(
                last ->
                    byId.getOrDefault(last.dictionary(), List.of()).stream()
                        .noneMatch(it -> it.head().size() > last.head().size() || covers(it, last)))
            .toList());
  }

  private static boolean covers(Reached later, Reached earlier) {
    return later.dictionary() == earlier.dictionary()
        && (later.head().equals(earlier.head())
            || VersionSet.of(later.eras()).contains(earlier.head().toHead()))
        && later.isAsFarAs(earlier);
  }

  /** Each takes the place of the earlier records of its history, with their eras and turn. */
  public List<Reached> addTo(List<Reached> carried) {
    List<Reached> all = new ArrayList<>(carried);
    for (Reached last : lacked) {
      List<Reached> earlier = all.stream().filter(it -> covers(last, it)).toList();
      VersionSet versions = VersionSet.of(last.eras());
      earlier.forEach(it -> versions.addAll(it.eras()));
      all.removeAll(earlier);
      all.add(
          last.withEras(versions.eras())
              .withTurn(earlier.stream().mapToLong(Reached::turn).max().orElse(0)));
    }
    return all;
  }
}

package dev.permacode.server.witness;

import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.records.WitnessEntry.Era;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Versions of one dictionary, from any number of histories, with all that led to them. One leader
 * commits an era and never goes back, so the last version of each era says it all.
 */
final class VersionSet {
  private final Map<Long, Long> lastByEra = new TreeMap<>();

  static VersionSet of(Lineage lineage) {
    VersionSet set = new VersionSet();
    long last = lineage.head().version();
    for (Lineage.Era era : lineage.eras().reversed()) {
      set.add(era.id(), last);
      last = era.firstVersion() - 1;
    }
    set.add(0, last);
    return set;
  }

  static VersionSet of(List<Era> eras) {
    return new VersionSet().addAll(eras);
  }

  private void add(long era, long lastVersion) {
    lastByEra.merge(era, lastVersion, Math::max);
  }

  VersionSet addAll(List<Era> eras) {
    eras.forEach(era -> add(era.id(), era.lastVersion()));
    return this;
  }

  void removeEra(long era) {
    lastByEra.remove(era);
  }

  boolean contains(Head head) {
    return head.version() <= lastByEra.getOrDefault(head.era(), 0L);
  }

  long lastSharedWith(VersionSet other) {
    return lastByEra.entrySet().stream()
        .mapToLong(era -> Math.min(era.getValue(), other.lastByEra.getOrDefault(era.getKey(), 0L)))
        .max()
        .orElse(0);
  }

  List<Era> eras() {
    return lastByEra.entrySet().stream().map(era -> new Era(era.getKey(), era.getValue())).toList();
  }
}

package dev.permacode.server.catalog;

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
public final class VersionSet {
  private final Map<Long, Long> lastByEra = new TreeMap<>();

  public static VersionSet of(Lineage lineage) {
    VersionSet set = new VersionSet();
    long last = lineage.head().version();
    for (Lineage.Era era : lineage.eras().reversed()) {
      set.add(era.id(), last);
      last = era.firstVersion() - 1;
    }
    set.add(0, last);
    return set;
  }

  public static VersionSet of(List<Era> eras) {
    return new VersionSet().addAll(eras);
  }

  private void add(long era, long lastVersion) {
    lastByEra.merge(era, lastVersion, Math::max);
  }

  public VersionSet addAll(List<Era> eras) {
    eras.forEach(era -> add(era.id(), era.lastVersion()));
    return this;
  }

  public void removeEra(long era) {
    lastByEra.remove(era);
  }

  public boolean contains(Head head) {
    return head.version() <= lastByEra.getOrDefault(head.era(), 0L);
  }

  public long lastSharedWith(VersionSet other) {
    return lastByEra.entrySet().stream()
        .mapToLong(era -> Math.min(era.getValue(), other.lastByEra.getOrDefault(era.getKey(), 0L)))
        .max()
        .orElse(0);
  }

  public List<Era> eras() {
    return lastByEra.entrySet().stream().map(era -> new Era(era.getKey(), era.getValue())).toList();
  }
}

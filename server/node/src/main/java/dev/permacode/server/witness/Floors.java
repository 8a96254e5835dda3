package dev.permacode.server.witness;

import dev.permacode.core.protocol.Layout;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Floor;
import dev.permacode.server.catalog.Catalog;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The highest code that is known of each origin, where no version stands behind it: a stop or a
 * drop remembers only the number. A floor stops nothing, since its code may never have been
 * confirmed. It only keeps each later resume above it, in any cluster.
 */
public final class Floors {
  private final SortedMap<Long, Long> byOrigin = new TreeMap<>();

  private Floors() {}

  public static Floors in(Collection<WitnessEntry> entries) {
    Floors floors = new Floors();
    entries.forEach(entry -> entry.floors().forEach(it -> floors.raise(it.origin(), it.code())));
    return floors;
  }

  private void raise(long origin, long code) {
    byOrigin.merge(origin, code, Math::max);
  }

  /** Adds what the catalog's stops and drops know. */
  public Floors raisedBy(Catalog catalog) {
    synchronized (catalog) {
      catalog.topology().dropped().forEach(it -> raise(it.origin(), it.highestCode()));
      for (Layout layout : catalog.topology().layouts()) {
        catalog
            .state(layout.spec().id())
            .closure()
            .ifPresent(it -> raise(layout.spec().origin(), it.highestGiven()));
      }
    }
    return this;
  }

  public long of(long origin) {
    return byOrigin.getOrDefault(origin, 0L);
  }

  /** Gives the entry those that its own records don't reach. */
  public WitnessEntry addTo(WitnessEntry entry) {
    SortedMap<Long, Long> lacked = new TreeMap<>(byOrigin);
    lacked.values().removeIf(code -> code == 0);
    WitnessFiles.reachedIn(List.of(entry)).stream()
        .filter(it -> it.head().size() >= of(it.origin()))
        .forEach(it -> lacked.remove(it.origin()));
    return entry.withFloors(
        lacked.entrySet().stream().map(it -> new Floor(it.getKey(), it.getValue())).toList());
  }
}

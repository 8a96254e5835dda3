package dev.permacode.server.witness;

import dev.permacode.core.protocol.Dropped;
import dev.permacode.core.protocol.Layout;
import dev.permacode.records.Closure;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Floor;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.DictionaryState;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The highest code that is known of each origin, where no version stands behind it: a stop or a
 * drop remembers only the number. A floor stops nothing, since its code may never have been
 * confirmed. It only keeps each later resume above it, in any cluster.
 */
public final class CodeFloors {
  private final SortedMap<Long, Long> byOrigin = new TreeMap<>();

  private final Set<Long> openEnded = new TreeSet<>();

  private CodeFloors() {}

  public static CodeFloors in(Collection<WitnessEntry> entries) {
    CodeFloors floors = new CodeFloors();
    for (Floor each : entries.stream().flatMap(it -> it.floors().stream()).toList()) {
      floors.raise(each.origin(), each.code());
      if (each.isOpenEnded()) {
        floors.openEnded.add(each.origin());
      }
    }
    return floors;
  }

  private void raise(long origin, long code) {
    byOrigin.merge(origin, code, Math::max);
  }

  /**
   * Adds what the catalog's stops and drops know. Of another cluster's copy it knew only from the
   * witness. So in a new one that origin's floor is open-ended, until it takes loads here.
   */
  public CodeFloors raisedBy(Catalog catalog, boolean isNewWitness) {
    synchronized (catalog) {
      for (Dropped each : catalog.topology().dropped()) {
        raise(each.origin(), each.highestCode());
        if (isNewWitness && (each.wasStopped() || each.wasFreshRestore())) {
          openEnded.add(each.origin());
        }
      }
      Set<Long> owned = new TreeSet<>();
      for (Layout layout : catalog.topology().layouts()) {
        long origin = layout.spec().origin();
        DictionaryState state = catalog.state(layout.spec().id());
        state.closure().ifPresent(it -> raise(origin, it.highestGiven()));
        if (!state.isUnresumedRestore() && state.closure().filter(Closure::hasRival).isEmpty()) {
          owned.add(origin);
        } else if (isNewWitness) {
          openEnded.add(origin);
        }
      }
      openEnded.removeAll(owned);
    }
    return this;
  }

  public long of(long origin) {
    return byOrigin.getOrDefault(origin, 0L);
  }

  public boolean isOpenEnded(long origin) {
    return openEnded.contains(origin);
  }

  /** Gives the entry those that its own records don't reach. */
  public WitnessEntry addTo(WitnessEntry entry) {
    SortedMap<Long, Long> lacked = new TreeMap<>(byOrigin);
    lacked.values().removeIf(code -> code == 0);
    WitnessFiles.reachedIn(List.of(entry)).stream()
        .filter(it -> it.head().size() >= of(it.origin()))
        .forEach(it -> lacked.remove(it.origin()));
    openEnded.forEach(origin -> lacked.putIfAbsent(origin, 0L));
    return entry.withFloors(
        lacked.entrySet().stream()
            .map(it -> new Floor(it.getKey(), it.getValue(), isOpenEnded(it.getKey())))
            .toList());
  }
}

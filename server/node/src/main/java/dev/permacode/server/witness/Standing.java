package dev.permacode.server.witness;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.records.StoredAlteredRule;
import dev.permacode.records.StoredHead;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** How far a catalog is, in the witness's terms, and whether it has what the witness tells of. */
public final class Standing {
  private final Catalog catalog;

  public Standing(Catalog catalog) {
    this.catalog = catalog;
  }

  public List<Reached> ofAll() {
    return catalog.topology().layouts().stream().map(this::of).toList();
  }

  public Reached of(long dictionary) {
    // The catalog's own words for a dictionary that it lacks.
    catalog.head(dictionary);
    return of(catalog.topology().layout(dictionary));
  }

  private Reached of(Layout layout) {
    long id = layout.spec().id();
    Lineage lineage = catalog.lineage(id);
    return new Reached(
        id,
        layout.spec().name(),
        StoredHead.of(lineage.head()),
        StoredAlteredRule.of(catalog.alteredRule(id)),
        resumptionsOf(lineage));
  }

  private static long[] resumptionsOf(Lineage lineage) {
    return lineage.resumptions().stream()
        .mapToLong(each -> Digests.fold(each.version(), lineage.eraOf(each.version())))
        .toArray();
  }

  /** Of what was seen, the furthest in each dictionary that is part of the catalog's history. */
  public Map<Long, Reached> furthestHeld(List<Reached> seen) {
    Map<Long, Reached> furthest = new LinkedHashMap<>();
    for (Reached each : seen) {
      if (catalog.knows(each.dictionary(), each.head().toHead())) {
        furthest.merge(each.dictionary(), each, (one, other) -> one.isAsFarAs(other) ? one : other);
      }
    }
    return furthest;
  }

  /** Whether the records reach these, in every dictionary that takes loads. */
  public boolean reach(Map<Long, Reached> records, List<Reached> wanted) {
    return wanted.stream()
        .filter(each -> catalog.closure(each.dictionary()).isEmpty())
        .allMatch(
            each -> {
              Reached record = records.get(each.dictionary());
              return record != null && record.isAsFarAs(each);
            });
  }

  /** The dictionary that would give the codes again: that very one, or else one of its name. */
  public OptionalLong heirOf(Reached seen) {
    return catalog.has(seen.dictionary())
        ? OptionalLong.of(seen.dictionary())
        : catalog.layout(seen.name()).stream().mapToLong(it -> it.spec().id()).findAny();
  }

  /** Whether the catalog lacks some of it, and no operator has given that up. */
  public boolean lacks(Reached seen) {
    OptionalLong heir = heirOf(seen);
    if (heir.isEmpty()) {
      return true;
    } else if (heir.getAsLong() != seen.dictionary()) {
      return seen.head().version() > 0 && !isGivenUp(seen, heir.getAsLong());
    }
    AlteredRule own = catalog.alteredRule(seen.dictionary());
    return (seen.rule().number() >= own.number() && !seen.rule().options().equals(own.options()))
        || !(catalog.knows(seen.dictionary(), seen.head().toHead())
            || isGivenUp(seen, seen.dictionary()));
  }

  /** By a resume that came after the two histories had parted. */
  private boolean isGivenUp(Reached seen, long heir) {
    Lineage lineage = catalog.lineage(heir);
    long[] own = resumptionsOf(lineage);
    return lineage.isResumedAfter(seen.head().size())
        && Arrays.stream(seen.resumptions()).noneMatch(id -> id == own[own.length - 1]);
  }
}

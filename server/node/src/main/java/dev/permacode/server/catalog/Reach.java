package dev.permacode.server.catalog;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.records.StoredAlteredRule;
import dev.permacode.records.StoredHead;
import dev.permacode.records.WitnessEntry.Reached;

/** Puts a dictionary into the witness's terms. */
public final class Reach {
  private Reach() {}

  /** With that part of its history, and all else as it is now. Hold the catalog's monitor. */
  public static Reached of(Catalog catalog, DictionarySpec spec, Lineage lineage) {
    long id = spec.id();
    return new Reached(
        id,
        spec.name(),
        StoredHead.of(lineage.head()),
        StoredAlteredRule.of(catalog.alteredRule(id)),
        resumptionsOf(lineage),
        VersionSet.of(lineage).eras(),
        spec.origin(),
        spec.formerNames().size(),
        false,
        catalog.state(id).isHeld(),
        catalog.state(id).isUnresumedRestore(),
        catalog.lastErasure(id),
        catalog.alteredRule(id).erasedMillis(),
        0,
        catalog.keepsToItself(id, catalog.lastErasureList(id)) ? 0 : catalog.lastErasureList(id));
  }

  public static long[] resumptionsOf(Lineage lineage) {
    return lineage.resumptions().stream().mapToLong(each -> idOf(each, lineage)).toArray();
  }

  public static long idOf(Lineage.Resumption resumption, Lineage lineage) {
    return Digests.fold(resumption.version(), lineage.eraOf(resumption.version()));
  }
}

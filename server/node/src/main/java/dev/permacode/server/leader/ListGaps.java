package dev.permacode.server.leader;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.legacy.DatedErasures;
import dev.permacode.server.witness.ErasureFiles;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Which of a dictionary's erasures only the witness has, and which only the catalog. */
final class ListGaps {
  private final Catalog catalog;
  private final WitnessKeeper witness;

  ListGaps(Catalog catalog, WitnessKeeper witness) {
    this.catalog = catalog;
    this.witness = witness;
  }

  /** The lists that the catalog lacks. */
  Set<Long> lacked(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> lists = listing.lists(spec.origin());
    synchronized (catalog) {
      lists.addAll(catalog.lackedLists(spec.id()));
      if (catalog.state(spec.id()).isStopped()) {
        lists.addAll(lastListsOf(spec, witness.otherHistories(false)));
        lists.addAll(listing.lost(spec.origin()));
      }
      lists.removeAll(catalog.erasureLists(spec.id()));
    }
    return lists;
  }

  /** The witness's entries name these, even if it has lost the lists themselves. */
  static Set<Long> lastListsOf(DictionarySpec spec, List<Reached> histories) {
    return histories.stream()
        .filter(it -> it.origin() == spec.origin() && it.lastList() != 0)
        .map(Reached::lastList)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  boolean lacksDated(DictionarySpec spec, List<Reached> others, ErasureFiles.Listing listing) {
    return DatedErasures.newestUnlisted(spec, catalog, others, listing.marks(spec.origin()))
        > catalog.alteredRule(spec.id()).erasedMillis();
  }

  boolean isListed(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> unlisted = unlisted(spec, listing);
    return unlisted.isEmpty()
        ? markToWrite(spec, listing).isEmpty()
        : unlisted.stream().allMatch(id -> catalog.keepsToItself(spec.id(), id));
  }

  /** The lists that the witness lacks, the oldest first. */
  Set<Long> unlisted(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> unlisted = catalog.erasureLists(spec.id());
    unlisted.removeAll(listing.lists(spec.origin()));
    unlisted.removeAll(listing.lost(spec.origin()));
    return unlisted;
  }

  OptionalLong markToWrite(DictionarySpec spec, ErasureFiles.Listing listing) {
    return LongStream.of(catalog.alteredRule(spec.id()).erasedMillis())
        .filter(millis -> millis > 0)
        .map(millis -> DatedErasures.markOf(spec.id(), millis))
        .filter(mark -> !listing.marks(spec.origin()).contains(mark))
        .findAny();
  }

  static long[] toArray(Set<Long> ids) {
    return ids.stream().mapToLong(id -> id).toArray();
  }
}

package dev.permacode.server.leader;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.DictionaryState;
import dev.permacode.server.catalog.Reach;
import dev.permacode.server.legacy.DatedErasures;
import dev.permacode.server.witness.ErasureFiles;
import dev.permacode.server.witness.ToldErasures;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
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
    synchronized (catalog) {
      Set<Long> noted = catalog.lackedLists(spec.id());
      Set<Long> lists = told(spec, listing).listsOf(spec.id(), spec.origin(), noted);
      DictionaryState state = catalog.state(spec.id());
      if (!state.isStopped() && !state.isUnresumedRestore()) {
        // Its resume has answered for the lost lists, even if an earlier release wrote no waiver.
        Set<Long> present = listing.lists(spec.origin());
        lists.removeIf(id -> !present.contains(id) && !noted.contains(id));
      }
      lists.removeAll(catalog.erasureLists(spec.id()));
      return lists;
    }
  }

  /** Those among them that the witness tells nothing of, so that only a catalog knows of them. */
  Set<Long> unmarked(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> lists = lacked(spec, listing);
    lists.removeAll(
        new ToldErasures(listing, List.of()).listsOf(spec.id(), spec.origin(), Set.of()));
    return lists;
  }

  /** Whether it is a restore that is not resumed, on another witness than its original's. */
  boolean isOnAnotherWitness(DictionarySpec spec, ErasureFiles.Listing listing) {
    return listing.isForeign(spec.origin(), spec.id())
        && !told(spec, listing).knowsOriginalOf(spec.id(), spec.origin());
  }

  /** With the catalog's own copies and drops, which the last round may have come too early for. */
  ToldErasures told(DictionarySpec spec, ErasureFiles.Listing listing) {
    List<Reached> records = new ArrayList<>(witness.otherHistories(true));
    synchronized (catalog) {
      catalog.topology().dropped().stream()
          .filter(it -> it.origin() == spec.origin())
          .forEach(it -> catalog.lastOfDropped(it.dictionary()).ifPresent(records::add));
      catalog.topology().layouts().stream()
          .map(Layout::spec)
          .filter(it -> it.origin() == spec.origin())
          .forEach(it -> records.add(Reach.of(catalog, it, catalog.lineage(it.id()))));
    }
    return new ToldErasures(listing, records);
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

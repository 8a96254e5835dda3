package dev.permacode.server.legacy;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Format 5 wrote no lists, and recorded only when a dictionary last erased. A leader lists its own
 * such erasures, and then marks that date as listed in the witness. But a dictionary that was
 * dropped or lost before the upgrade has no leader to do so. A copy that lacks its erasures is
 * restored or resumed only on an operator's word.
 */
public final class DatedErasures {
  private DatedErasures() {}

  /** The id of the mark that the dictionary's erasures up to that date all have lists. */
  public static long markOf(long dictionary, long millis) {
    return Digests.fold(dictionary, millis);
  }

  /** In milliseconds, or 0: the newest with no mark, in the original or any restore of it. */
  public static long newestUnlisted(
      DictionarySpec spec, Catalog catalog, List<Reached> witnessed, Set<Long> marks) {
    record Dated(long dictionary, long millis) {}
    List<Dated> all = new ArrayList<>();
    witnessed.stream()
        .filter(it -> it.origin() == spec.origin())
        .forEach(it -> all.add(new Dated(it.dictionary(), it.erasedMillis())));
    catalog.topology().dropped().stream()
        .filter(it -> it.origin() == spec.origin())
        .forEach(it -> all.add(new Dated(it.dictionary(), it.rule().erasedMillis())));
    catalog
        .state(spec.id())
        .closure()
        .ifPresent(it -> all.add(new Dated(spec.id(), it.erasedMillis())));
    return all.stream()
        .filter(it -> !marks.contains(markOf(it.dictionary(), it.millis())))
        .mapToLong(Dated::millis)
        .max()
        .orElse(0);
  }

  /** The backup's rules, which from now on answer for the newest unlisted erasure. */
  public static RuleRecord rulesToRestore(
      CatalogRequest.BeginRestore word, RuleRecord rules, long newestUnlisted) {
    // Format 4 kept no dates, so the number of its erasures stands for one.
    long own = Math.max(rules.erasedMillis(), word.erasures());
    if (newestUnlisted > own && !word.eraseAgain()) {
      throw PermacodeException.invalid(
          "The backup may lack an erasure by an earlier release, which has no list in the witness, so its values would be back. Restore a later backup, if there is one. To go on, add --erase-again, and repeat that erasure after the resume.");
    }
    return rules.withErasedMillis(Math.max(newestUnlisted, own));
  }
}

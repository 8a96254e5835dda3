package dev.permacode.server.witness;

import dev.permacode.records.WitnessEntry.Reached;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What the witness tells of erasures. It is the one rule for what a copy must hide, whether the
 * leader has read the witness or a node has. It goes by origin, since a restore has an id of its
 * own.
 *
 * @param records of any cluster, and of dropped dictionaries too
 */
public record ToldErasures(ErasureFiles.Listing listing, List<Reached> records) {
  /** Why a restore decodes nothing, unless the witness {@link #knowsOriginalOf} it. */
  public static final String ORIGINAL_IS_UNKNOWN =
      "It is a restore of a dictionary that this cluster's witness has never had, so any value may have been erased since the backup. Restore it in a cluster that has the original's witness, or a copy of that. Or run 'permacode resume DICT', and repeat the later erasures.";

  /**
   * The lists that the dictionary must hide, unless its history has them. If one of them can't be
   * read, it decodes nothing. An operator can waive only those that the witness has lost.
   *
   * @param noted those that a catalog knows it to lack
   */
  public Set<Long> listsOf(long dictionary, long origin, Set<Long> noted) {
    Set<Long> lists = new TreeSet<>(noted);
    lists.addAll(listing.lost(origin));
    lists.addAll(listing.missed(origin));
    lastListsOf(origin).map(Reached::lastList).forEach(lists::add);
    lists.removeIf(list -> listing.isWaived(origin, dictionary, list));
    // A repeated erasure has the id of the one that was waived.
    lastListsOf(origin)
        .filter(it -> it.dictionary() == dictionary)
        .map(Reached::lastList)
        .forEach(lists::add);
    lists.addAll(listing.lists(origin));
    return lists;
  }

  private Stream<Reached> lastListsOf(long origin) {
    return records.stream().filter(it -> it.origin() == origin && it.lastList() != 0);
  }

  /**
   * For a restore that is not resumed. A witness that no copy has ever taken loads under lacks all
   * of the original's erasures, so it takes an operator's word to go by it.
   */
  public boolean knowsOriginalOf(long dictionary, long origin) {
    return records.stream().anyMatch(it -> it.origin() == origin && !it.isFreshRestore())
        || listing.isWaived(origin, dictionary, ErasureFiles.UNKNOWN_LISTS);
  }
}

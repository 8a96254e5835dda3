package dev.permacode.server.witness;

import dev.permacode.records.WitnessEntry.Reached;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.LongStream;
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
    Set<Long> lists = namedFor(origin);
    lists.addAll(noted);
    lists.removeIf(waivedFor(dictionary, origin));
    // A repeated erasure has the id of the one that was waived.
    lastListsOf(origin)
        .filter(it -> it.dictionary() == dictionary)
        .map(Reached::lastList)
        .forEach(lists::add);
    lists.addAll(listing.lists(origin));
    return lists;
  }

  /** The lists that a mark or a record tells of, whether they are there or not. */
  public Set<Long> namedFor(long origin) {
    Set<Long> lists = new TreeSet<>();
    lists.addAll(listing.lost(origin));
    lists.addAll(listing.missed(origin));
    lastListsOf(origin).map(Reached::lastList).forEach(lists::add);
    return lists;
  }

  private Stream<Reached> lastListsOf(long origin) {
    return records.stream().filter(it -> it.origin() == origin && it.lastList() != 0);
  }

  /** A restore inherits the waivers of the resumes that its backup has. */
  private Predicate<Long> waivedFor(long dictionary, long origin) {
    long[] heirs =
        LongStream.concat(
                LongStream.of(dictionary),
                records.stream()
                    .filter(it -> it.dictionary() == dictionary)
                    .flatMapToLong(it -> Arrays.stream(it.resumptions())))
            .toArray();
    return list -> Arrays.stream(heirs).anyMatch(heir -> listing.isWaived(origin, heir, list));
  }

  /**
   * Whether a copy has taken loads under this witness, and did not come from another. Otherwise a
   * new restore is marked as foreign, since the witness may lack any of its original's erasures.
   */
  public boolean hasHadOriginal(long origin) {
    return records.stream()
        .anyMatch(
            it ->
                it.origin() == origin
                    && !it.isFreshRestore()
                    && !listing.isForeign(origin, it.dictionary()));
  }

  /** A foreign restore decodes only on an operator's word, which any resume is. */
  public boolean knowsOriginalOf(long dictionary, long origin) {
    return !listing.isForeign(origin, dictionary)
        || hasHadOriginal(origin)
        || waivedFor(dictionary, origin).test(ErasureFiles.UNKNOWN_LISTS)
        || records.stream().anyMatch(it -> it.dictionary() == dictionary && !it.isFreshRestore());
  }
}

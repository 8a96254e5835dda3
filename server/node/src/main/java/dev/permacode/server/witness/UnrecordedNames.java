package dev.permacode.server.witness;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.Dropped;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Tells the nodes that hear only the witness of a stopped dictionary's rename or drop. A stopped
 * catalog may yet be put aside, so it leaves the cluster's record alone, and writes a mark beside
 * it. A mark names the record's version, so it ends with that dictionary's next commit or resume.
 */
public final class UnrecordedNames {
  /** In place of a number of renames. */
  private static final int DROPPED = -1;

  private final Witness witness;
  private final Catalog catalog;

  public UnrecordedNames(Witness witness, Catalog catalog) {
    this.witness = witness;
    this.catalog = catalog;
  }

  private static long idOf(Reached record, int renames) {
    return Digests.fold(record.dictionary(), record.head().digest(), renames);
  }

  static boolean mayBeDropped(Reached record, ErasureFiles.Listing listing) {
    return !record.isDropped() && listing.isMarkedAsRenamed(record.origin(), idOf(record, DROPPED));
  }

  static int renamesOf(Reached record, ErasureFiles.Listing listing) {
    int renames = record.renames();
    while (listing.isMarkedAsRenamed(record.origin(), idOf(record, renames + 1))) {
      renames++;
    }
    return renames;
  }

  /** Does nothing unless the dictionary is stopped, or was when it was dropped. */
  public void mark(long dictionary, long cluster) {
    Optional<Reached> now = ifStopped(dictionary);
    if (now.isEmpty()) {
      return;
    }
    ErasureFiles files = witness.erasures();
    List<Reached> records =
        new ArrayList<>(Tidings.read(witness.files(), files, cluster).recordsOf(dictionary));
    // A witness with no record gives no lease, and a mark must not make its folder again.
    if (!records.isEmpty()) {
      int fewest = records.stream().mapToInt(Reached::renames).min().orElseThrow();
      // A write that began before the change may yet land, with the catalog's own version.
      records.add(now.get());
      for (Reached record : records) {
        (now.get().isDropped()
                ? IntStream.of(DROPPED)
                : IntStream.rangeClosed(fewest + 1, now.get().renames()))
            .forEach(renames -> files.markAsRenamed(record.origin(), idOf(record, renames)));
      }
    }
  }

  private Optional<Reached> ifStopped(long dictionary) {
    synchronized (catalog) {
      if (catalog.state(dictionary).isStopped()) {
        return Optional.of(new Standing(catalog).of(dictionary));
      }
      return catalog.topology().dropped().stream()
          .filter(it -> it.dictionary() == dictionary)
          .filter(Dropped::wasStopped)
          .findAny()
          .flatMap(_ -> catalog.lastOfDropped(dictionary));
    }
  }
}

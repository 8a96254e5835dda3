package dev.permacode.server.witness;

import dev.permacode.core.protocol.Lease;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a node that hears no leader has read in the witness. It can't tell a cut from an outage, in
 * which pinned reads go on, but the witness shows what others have done without it.
 */
public final class Tidings {
  private final List<Reached> records;
  private final ErasureFiles.Listing erasures;

  private Tidings(List<Reached> records, ErasureFiles.Listing erasures) {
    this.records = records;
    this.erasures = erasures;
  }

  /**
   * A node that has yet to learn its cluster's name there gives 0, and goes by all entries. So does
   * a cluster that has moved, until it has written. After that a relative's record may be an old
   * one.
   */
  public static Tidings read(WitnessFiles files, ErasureFiles erasures, long cluster) {
    ErasureFiles.Listing lists = erasures.list();
    WitnessFiles.Contents all = files.read(cluster, 0);
    Map<String, WitnessEntry> entries =
        all.entries().isEmpty() && !all.hasHadARecord()
            ? files.readStrangers(all).entries()
            : all.entries();
    List<Reached> records = new ArrayList<>();
    for (WitnessEntry entry : entries.values()) {
      Set<Long> present =
          entry.dictionaries().stream().map(Reached::dictionary).collect(Collectors.toSet());
      records.addAll(entry.dictionaries());
      entry.lost().stream().filter(it -> !present.contains(it.dictionary())).forEach(records::add);
    }
    return new Tidings(records, lists);
  }

  /** None if it doesn't know the dictionary: an empty or unmounted witness proves nothing. */
  public Optional<Lease> leaseOf(long dictionary) {
    List<Reached> own = records.stream().filter(it -> it.dictionary() == dictionary).toList();
    if (own.isEmpty()) {
      return Optional.empty();
    }
    Set<Long> lists = erasures.lists(own.getFirst().origin());
    // A node can't read these, and so decodes only if its own history has them.
    lists.addAll(erasures.lost(own.getFirst().origin()));
    own.stream().map(Reached::lastList).filter(id -> id != 0).forEach(lists::add);
    // Format 5 wrote no list, so the node must have that very version.
    long datedErasure =
        own.stream()
            .filter(it -> it.lastList() == 0)
            .mapToLong(Reached::lastErasure)
            .max()
            .orElse(0);
    return Optional.of(
        new Lease(
            Lease.LONGEST.toMillis(),
            own.stream().mapToInt(Reached::renames).max().orElseThrow(),
            own.stream().anyMatch(Reached::isDropped),
            datedErasure,
            0,
            lists.stream().mapToLong(id -> id).toArray(),
            ""));
  }
}

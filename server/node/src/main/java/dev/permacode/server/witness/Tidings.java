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
import java.util.stream.Stream;

/**
 * What a node that hears no leader has read in the witness. It can't tell a cut from an outage, in
 * which pinned reads go on, but the witness shows what others have done without it.
 */
public final class Tidings {
  private final List<Reached> records;
  private final ToldErasures erasures;

  private Tidings(List<Reached> records, ToldErasures erasures) {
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
    Map<String, WitnessEntry> strangers = files.readStrangers(all).entries();
    List<Reached> own =
        newestIn(all.entries().isEmpty() && !all.hasHadARecord() ? strangers : all.entries());
    // Another cluster's record of the same id is of a history that this one was moved from.
    Set<Long> ids = own.stream().map(Reached::dictionary).collect(Collectors.toSet());
    Stream<Reached> others =
        WitnessFiles.reachedIn(strangers.values()).stream()
            .filter(it -> !ids.contains(it.dictionary()));
    return new Tidings(own, new ToldErasures(lists, Stream.concat(own.stream(), others).toList()));
  }

  private static List<Reached> newestIn(Map<String, WitnessEntry> entries) {
    List<Reached> records = new ArrayList<>();
    for (WitnessEntry entry : entries.values()) {
      Set<Long> present =
          entry.dictionaries().stream().map(Reached::dictionary).collect(Collectors.toSet());
      records.addAll(entry.dictionaries());
      entry.lost().stream().filter(it -> !present.contains(it.dictionary())).forEach(records::add);
    }
    return records;
  }

  List<Reached> recordsOf(long dictionary) {
    return records.stream().filter(it -> it.dictionary() == dictionary).toList();
  }

  /**
   * None if it doesn't know the dictionary: an empty or unmounted witness proves nothing.
   *
   * @param noted the lists that the node's own catalog knows it to lack
   */
  public Optional<Lease> leaseOf(long dictionary, Set<Long> noted) {
    List<Reached> own = recordsOf(dictionary);
    ErasureFiles.Listing listing = erasures.listing();
    if (own.isEmpty() || own.stream().anyMatch(it -> UnrecordedNames.mayBeDropped(it, listing))) {
      return Optional.empty();
    }
    long origin = own.getFirst().origin();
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
            own.stream().mapToInt(it -> UnrecordedNames.renamesOf(it, listing)).max().orElseThrow(),
            own.stream().anyMatch(Reached::isDropped),
            datedErasure,
            0,
            erasures.listsOf(dictionary, origin, noted).stream().mapToLong(id -> id).toArray(),
            erasures.knowsOriginalOf(dictionary, origin) ? "" : ToldErasures.ORIGINAL_IS_UNKNOWN,
            false));
  }
}

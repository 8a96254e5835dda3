package dev.permacode.server.witness;

import dev.permacode.core.PermacodeException;
import dev.permacode.records.Frame;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.records.WitnessRecord;
import dev.permacode.server.legacy.LateWrites;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a witness has of each cluster.
 *
 * <ul>
 *   <li>CLUSTER-record is its {@link ClusterRecord}.
 *   <li>The empty CLUSTER-ID.witness is a <em>label</em>. It gives the witness the identity by
 *       which the catalog knows it.
 *   <li>CLUSTER-ID-ORIGIN.entry is a {@link WitnessEntry} of format 5 or earlier. With the id 0 it
 *       is a <em>marker</em>, whose name tells the cluster's origin, and whose format stops those
 *       releases.
 * </ul>
 */
public final class WitnessFiles {
  private static final String ENTRY = ".entry";
  private static final String LABEL = ".witness";
  private static final Pattern NAME =
      Pattern.compile("[0-9a-f]{16}(-record|(-[0-9a-f]{16}){1,2}\\.(entry|witness|contested))");

  private final WitnessStore store;
  private final Set<Long> lookedFor = new TreeSet<>();

  /** Entries never change, so each is read once. */
  private final Map<String, WitnessEntry> known = new HashMap<>();

  /**
   * What the witness had of one cluster.
   *
   * @param listing the names of all clusters' files
   * @param entries what it has confirmed, by the name of the file
   * @param kin the same, with any claim, of other clusters with its origin: those that it was
   *     copied or moved from or to
   * @param damaged the names of its files and theirs that can't be read
   * @param strangers the names of all other clusters' records and entries
   */
  public record Contents(
      long cluster,
      Set<String> listing,
      ClusterRecord record,
      SortedMap<String, WitnessEntry> entries,
      SortedMap<String, WitnessEntry> kin,
      List<ClusterRecord> recordsOfKin,
      Set<String> damaged,
      List<String> strangers) {
    /** Whether it is the witness of that identity, and whole. An empty one proves nothing. */
    public boolean vouchesAs(long identity) {
      return listing.contains(labelOf(cluster, identity))
          && !entries.isEmpty()
          && damaged.stream().noneMatch(name -> clusterOf(name) == cluster);
    }

    /** By its label or its marker, if the record itself has gone. */
    boolean hasHadARecord() {
      return listing.stream().anyMatch(name -> clusterOf(name) == cluster);
    }

    /** All that the entries say. */
    public List<Reached> reached() {
      return reachedIn(entries.values());
    }

    /** A copy or a move is the same history, so each is held to the other's entries. */
    public List<Reached> reachedWithKin() {
      return reachedIn(entriesWithKin());
    }

    /** Its own entries, and its relatives'. */
    public List<WitnessEntry> entriesWithKin() {
      return Stream.concat(entries.values().stream(), kin.values().stream()).toList();
    }

    /** The dictionaries that some entry's catalog has gone on without. */
    public Set<Long> goneWhole() {
      Set<Long> gone = new TreeSet<>();
      for (WitnessEntry entry : entriesWithKin()) {
        Set<Long> present =
            entry.dictionaries().stream().map(Reached::dictionary).collect(Collectors.toSet());
        entry.lost().stream()
            .map(Reached::dictionary)
            .filter(it -> !present.contains(it))
            .forEach(gone::add);
      }
      return gone;
    }

    /** The cluster's own files of format 5 or earlier, which its record is to replace. */
    public List<String> oldEntries() {
      return listing.stream().filter(name -> clusterOf(name) == cluster && isEntry(name)).toList();
    }

    Contents withKin(SortedMap<String, WitnessEntry> heeded) {
      List<ClusterRecord> records =
          recordsOfKin.stream().filter(it -> heeded.containsKey(it.name())).toList();
      return new Contents(cluster, listing, record, entries, heeded, records, damaged, strangers);
    }

    /** After a write that has left no older entry. */
    public Contents with(ClusterRecord written) {
      SortedMap<String, WitnessEntry> confirmed = new TreeMap<>();
      written.confirmed().ifPresent(entry -> confirmed.put(written.name(), entry));
      return new Contents(
          cluster, listing, written, confirmed, kin, recordsOfKin, Set.of(), strangers);
    }
  }

  /**
   * What the witness had of the clusters with other origins.
   *
   * @param entries with any claims, by the name of the file
   * @param unread why a file could not be read, by its name
   */
  public record Strangers(
      SortedMap<String, WitnessEntry> entries,
      List<ClusterRecord> records,
      SortedMap<String, PermacodeException> unread) {
    /** All that the entries say, by cluster. */
    public Collection<List<Reached>> reached() {
      Map<Long, List<Reached>> all = new TreeMap<>();
      entries.forEach(
          (name, entry) ->
              all.computeIfAbsent(clusterOf(name), _ -> new ArrayList<>())
                  .addAll(reachedIn(List.of(entry))));
      return all.values();
    }
  }

  WitnessFiles(WitnessStore store) {
    this.store = store;
  }

  static boolean isOne(String name) {
    return NAME.matcher(name).matches();
  }

  /** Whether it is an entry of format 5 or earlier. */
  public static boolean isEntry(String name) {
    return name.endsWith(ENTRY) && idOf(name) != 0;
  }

  static List<Reached> reachedIn(Collection<WitnessEntry> entries) {
    return entries.stream()
        .flatMap(entry -> Stream.concat(entry.dictionaries().stream(), entry.lost().stream()))
        .toList();
  }

  public static long clusterOf(String name) {
    return HexFormat.fromHexDigitsToLong(name, 0, 16);
  }

  public static long idOf(String name) {
    return HexFormat.fromHexDigitsToLong(name, 17, 33);
  }

  private static String entryEnding(long origin) {
    return "-%016x%s".formatted(origin, ENTRY);
  }

  static String labelOf(long cluster, long identity) {
    return "%016x-%016x%s".formatted(cluster, identity, LABEL);
  }

  /** The clusters that have labelled a witness which has these files with that identity. */
  public static Set<Long> adoptersOf(long identity, Set<String> names) {
    return names.stream()
        .filter(name -> isOne(name) && name.equals(labelOf(clusterOf(name), identity)))
        .map(WitnessFiles::clusterOf)
        .collect(Collectors.toSet());
  }

  public Set<String> list() {
    return store.names().stream()
        .filter(WitnessFiles::isOne)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public ClusterRecord readRecord(long cluster) {
    if (!lookedFor.contains(cluster)) {
      store.lookFor("%016x-".formatted(cluster));
      lookedFor.add(cluster);
    }
    return ClusterRecord.read(store, cluster);
  }

  /** Without an origin, which is 0, it has no kin. */
  public Contents read(long cluster, long origin) {
    return readAround(readRecord(cluster), origin);
  }

  /**
   * Reads all else after the cluster's own record. A cluster whose claim this misses then has yet
   * to rewrite that record, and so fails the next write of it.
   */
  public Contents readAround(ClusterRecord own, long origin) {
    long cluster = own.cluster();
    while (true) {
      Set<String> listing = list();
      known.keySet().retainAll(listing);
      Set<Long> relatives = new TreeSet<>();
      listing.stream()
          .filter(name -> origin != 0 && name.endsWith(entryEnding(origin)))
          .forEach(name -> relatives.add(clusterOf(name)));
      SortedMap<String, WitnessEntry> entries = new TreeMap<>();
      SortedMap<String, WitnessEntry> kin = new TreeMap<>();
      List<ClusterRecord> recordsOfKin = new ArrayList<>();
      Set<String> damaged = new TreeSet<>();
      List<String> strangers = new ArrayList<>();
      boolean isWhole = true;
      for (String name :
          listing.stream().filter(it -> isEntry(it) || ClusterRecord.isOne(it)).toList()) {
        if (clusterOf(name) == cluster) {
          isWhole = isWhole && (ClusterRecord.isOne(name) || fetchEntry(name, entries, damaged));
        } else if (relatives.contains(clusterOf(name))) {
          isWhole = isWhole && fetch(name, kin, recordsOfKin, damaged);
        } else {
          strangers.add(name);
        }
      }
      entries.keySet().removeAll(LateWrites.among(entries));
      own.confirmed().ifPresent(entry -> entries.put(own.name(), entry));
      if (own.isDamaged()) {
        damaged.add(own.name());
      }
      // An entry is deleted only once a record has replaced it, which the next listing shows.
      if (isWhole) {
        return new Contents(cluster, listing, own, entries, kin, recordsOfKin, damaged, strangers);
      } else if (list().equals(listing)) {
        throw PermacodeException.unavailable(
            "The witness " + store + " lists a file that can't be opened.");
      }
    }
  }

  /** A relative's damaged file is no better than a witness that is down. */
  public Contents requireSoundKin(Contents contents) {
    damageBeyond(contents.cluster(), contents)
        .ifPresent(
            damage -> {
              throw PermacodeException.unavailable(damage);
            });
    return contents;
  }

  /**
   * One that can't be read is only named, so that one cluster can't stop all that share the store.
   */
  public Strangers readStrangers(Contents listed) {
    Strangers found = new Strangers(new TreeMap<>(), new ArrayList<>(), new TreeMap<>());
    for (String name : listed.strangers()) {
      try {
        Set<String> damaged = new TreeSet<>();
        if (!fetch(name, found.entries, found.records, damaged) && isEntry(name)) {
          fetch(ClusterRecord.nameOf(clusterOf(name)), found.entries, found.records, damaged);
        }
        damaged.forEach(it -> found.unread.put(it, PermacodeException.invalid(adviceOnDamage(it))));
      } catch (PermacodeException e) {
        if (e.kind() != PermacodeException.Kind.TOO_NEW) {
          e.rethrowUnless(PermacodeException.Kind.UNAVAILABLE);
        }
        found.unread.put(name, e);
      }
    }
    return found;
  }

  /** What to tell people if a file of any cluster but this one is damaged. */
  private Optional<String> damageBeyond(long cluster, Contents contents) {
    return contents.damaged().stream()
        .filter(name -> clusterOf(name) != cluster)
        .findFirst()
        .map(this::adviceOnDamage);
  }

  private String adviceOnDamage(String name) {
    return "The file %s in the witness %s is damaged, and may tell of codes that another cluster has given. To go on without it, stop all loads, and move it away. Then, unless this cluster has all of those codes, run 'permacode resume DICT --after CODE'."
        .formatted(name, store);
  }

  /** For another cluster's record or entry. Returns false if the file has gone. */
  private boolean fetch(
      String name,
      Map<String, WitnessEntry> into,
      List<ClusterRecord> records,
      Set<String> damaged) {
    if (isEntry(name)) {
      return fetchEntry(name, into, damaged);
    }
    ClusterRecord file = ClusterRecord.read(store, clusterOf(name));
    if (file.isDamaged()) {
      damaged.add(name);
    } else if (file.exists()) {
      into.put(name, file.record().entryWithClaim());
      records.add(file);
    }
    // A folder that has been emptied is listed, and is no record.
    return true;
  }

  private boolean fetchEntry(String name, Map<String, WitnessEntry> into, Set<String> damaged) {
    WitnessEntry entry = known.get(name);
    if (entry == null) {
      byte[] bytes = store.read(name).orElse(null);
      if (bytes == null) {
        return false;
      }
      try {
        entry = Frame.decode(WitnessEntry.class, bytes, "The witness's " + name);
      } catch (PermacodeException e) {
        e.rethrowUnless(PermacodeException.Kind.DAMAGED);
        damaged.add(name);
        return true;
      }
      known.put(name, entry);
    }
    into.put(name, entry);
    return true;
  }

  /** With a file as large as the record, which nobody reads. */
  void tryWriting(Contents present, long id) {
    String name = "%016x-%016x.trial".formatted(present.cluster(), id);
    store.create(name, ClusterRecord.encode(present.record().record()));
    store.delete(name);
  }

  /** Writes the cluster's marker, unless it was listed. Returns whether it was. */
  public boolean mark(Contents listed, long origin) {
    String marker = "%016x-%016x%s".formatted(listed.cluster(), 0, entryEnding(origin));
    boolean isListed = listed.listing().contains(marker);
    if (!isListed) {
      store.create(marker, ClusterRecord.encode(WitnessRecord.BLANK));
    }
    return isListed;
  }

  /** Labels stay, since a leader that has been replaced may not know the newest. */
  public void label(long cluster, long identity) {
    store.create(labelOf(cluster, identity), new byte[0]);
  }

  public void delete(String name) {
    store.delete(name);
  }
}

package dev.permacode.server.witness;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Frame;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A witness's files, none of which is ever changed. CLUSTER-ID-ORIGIN.entry is a {@link
 * WitnessEntry}, and the empty CLUSTER-ID.witness gives the witness the identity by which the
 * catalog knows it. The empty CLUSTER-ORIGIN.contested flags a dictionary that another cluster may
 * have too.
 */
public final class WitnessFiles {
  private static final String ENTRY = ".entry";
  private static final String LABEL = ".witness";
  private static final int MOST_TRIES = 5;
  private static final String CONTESTED = ".contested";
  private static final Pattern FLAG = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}\\.contested");
  private static final Pattern NAME =
      Pattern.compile("[0-9a-f]{16}(-[0-9a-f]{16}){1,2}\\.(entry|witness)");

  private final WitnessStore store;
  private final Set<Long> lookedFor = new TreeSet<>();
  private final Map<String, WitnessEntry> known = new HashMap<>();

  /** The strangers whose last entry that was read had a dictionary of an origin that mattered. */
  private final Set<Long> sharers = new TreeSet<>();

  /**
   * What the witness had of one cluster.
   *
   * @param names of all of its files
   * @param entries those that can be read, by name
   * @param kin the entries of other clusters with its origin: those that it was copied or moved
   *     from or to
   * @param damaged the names of its entries and theirs that can't be read
   * @param strangers the names of all other entries
   * @param flags its own and the strangers'
   */
  public record Contents(
      long cluster,
      Set<String> names,
      SortedMap<String, WitnessEntry> entries,
      SortedMap<String, WitnessEntry> kin,
      Set<String> damaged,
      List<String> strangers,
      List<String> flags) {
    /** Whether it is the witness of that identity, and whole. An empty one proves nothing. */
    public boolean vouchesAs(long identity) {
      return names.contains(name(cluster, identity, LABEL))
          && !entries.isEmpty()
          && Collections.disjoint(names, damaged);
    }

    /** All that the entries say. */
    public List<Reached> reached() {
      return reachedIn(entries.values());
    }

    /** A copy or a move is the same history, so each is held to the other's entries. */
    public List<Reached> reachedWithKin() {
      return Stream.concat(reached().stream(), reachedIn(kin.values()).stream()).toList();
    }

    /** The dictionaries that some entry's catalog has gone on without. */
    public Set<Long> goneWhole() {
      Set<Long> gone = new TreeSet<>();
      for (WitnessEntry entry :
          Stream.concat(entries.values().stream(), kin.values().stream()).toList()) {
        Set<Long> present =
            entry.dictionaries().stream().map(Reached::dictionary).collect(Collectors.toSet());
        entry.lost().stream()
            .map(Reached::dictionary)
            .filter(it -> !present.contains(it))
            .forEach(gone::add);
      }
      return gone;
    }

    /** The other clusters that have flagged one of these origins. */
    Set<Long> contestants(Set<Long> origins) {
      return flags.stream()
          .filter(it -> origins.contains(idOf(it)))
          .map(WitnessFiles::clusterOf)
          .filter(other -> other != cluster)
          .collect(Collectors.toSet());
    }

    public Set<String> namesWithKin() {
      Set<String> all = new TreeSet<>(names);
      all.addAll(kin.keySet());
      all.addAll(damaged);
      return all;
    }
  }

  WitnessFiles(WitnessStore store) {
    this.store = store;
  }

  static boolean isOne(String name) {
    return NAME.matcher(name).matches();
  }

  private static String name(long cluster, long id, String ending) {
    return "%016x-%016x%s".formatted(cluster, id, ending);
  }

  static List<Reached> reachedIn(Collection<WitnessEntry> entries) {
    return entries.stream()
        .flatMap(entry -> Stream.concat(entry.dictionaries().stream(), entry.lost().stream()))
        .toList();
  }

  static long clusterOf(String name) {
    return HexFormat.fromHexDigitsToLong(name, 0, 16);
  }

  static long idOf(String name) {
    return HexFormat.fromHexDigitsToLong(name, 17, 33);
  }

  private static String entryEnding(long origin) {
    return "-%016x%s".formatted(origin, ENTRY);
  }

  /** Without an origin, which is 0, it has no kin. */
  public Contents read(long cluster, long origin) {
    if (!lookedFor.contains(cluster)) {
      store.lookFor("%016x-".formatted(cluster));
      lookedFor.add(cluster);
    }
    while (true) {
      Set<String> all = store.names();
      known.keySet().retainAll(all);
      Set<String> names = new TreeSet<>();
      SortedMap<String, WitnessEntry> entries = new TreeMap<>();
      SortedMap<String, WitnessEntry> kin = new TreeMap<>();
      Set<String> damaged = new TreeSet<>();
      boolean isWhole = true;
      for (String name : all.stream().filter(WitnessFiles::isOne).sorted().toList()) {
        if (clusterOf(name) == cluster) {
          names.add(name);
          isWhole = isWhole && (!name.endsWith(ENTRY) || fetch(name, entries, damaged));
        } else if (origin != 0 && name.endsWith(entryEnding(origin))) {
          isWhole = isWhole && fetch(name, kin, damaged);
        }
      }
      // An entry is deleted only once another has replaced it, which the next listing shows.
      if (isWhole) {
        return new Contents(
            cluster,
            names,
            entries,
            kin,
            damaged,
            strangersIn(all, cluster, origin),
            flagsIn(all, kin.keySet()));
      } else if (store.names().equals(all)) {
        throw PermacodeException.unavailable(
            "The witness " + store + " lists a file that can't be opened.");
      }
    }
  }

  /** The same, but a relative's damaged entry is no better than a witness that is down. */
  public Contents readWithSoundKin(long cluster, long origin) {
    Contents contents = read(cluster, origin);
    damageBeyond(cluster, contents)
        .ifPresent(
            damage -> {
              throw PermacodeException.unavailable(damage);
            });
    return contents;
  }

  /** Of every cluster but this one and its kin. */
  public List<Contents> ofStrangers(long own, long origin) {
    return strangersIn(store.names(), own, origin).stream()
        .map(WitnessFiles::clusterOf)
        .distinct()
        .map(cluster -> read(cluster, 0))
        .toList();
  }

  private static List<String> flagsIn(Set<String> names, Set<String> kin) {
    return names.stream()
        .filter(FLAG.asMatchPredicate())
        .filter(flag -> kin.stream().noneMatch(it -> clusterOf(it) == clusterOf(flag)))
        .sorted()
        .toList();
  }

  private static List<String> strangersIn(Set<String> names, long own, long origin) {
    return names.stream()
        .filter(name -> isOne(name) && name.endsWith(ENTRY) && clusterOf(name) != own)
        .filter(name -> origin == 0 || !name.endsWith(entryEnding(origin)))
        .sorted()
        .toList();
  }

  /**
   * The strangers' entries that were listed. One that has been replaced is pursued only for a
   * contestant, since a busy cluster can outrun every read. A damaged or unreadable one is left out
   * too, unless its cluster is known to share a dictionary, so that one cluster can't stop all that
   * share the store.
   */
  public SortedMap<String, WitnessEntry> readStrangers(Contents listed, Set<Long> origins) {
    NavigableSet<Long> unread = new TreeSet<>(listed.contestants(origins));
    SortedMap<String, WitnessEntry> entries = new TreeMap<>();
    List<String> wanted = listed.strangers();
    for (int tries = 1; ; tries++) {
      List<String> gone =
          wanted.stream().filter(it -> !fetchStrangers(it, origins, entries)).toList();
      // A listing may show neither an entry that is replaced meanwhile, nor the new one.
      wanted.stream()
          .map(WitnessFiles::clusterOf)
          .filter(cluster -> gone.stream().noneMatch(it -> clusterOf(it) == cluster))
          .forEach(unread::remove);
      if (unread.isEmpty()) {
        return entries;
      } else if (tries == MOST_TRIES) {
        throw PermacodeException.unavailable(
            "Another cluster has had one of this one's dictionaries too, and its entry in the witness %s is gone, damaged, unreadable or changes too fast. Pause its loads, or drop the dictionary here. If that cluster or its dictionary is gone, and none of its codes can be given again here, move %016x-*.contested out of the witness."
                .formatted(store, unread.first()));
      }
      wanted =
          strangersIn(store.names(), listed.cluster(), 0).stream()
              .filter(it -> unread.contains(clusterOf(it)))
              .toList();
    }
  }

  /** Returns whether it was read. */
  private boolean fetchStrangers(String name, Set<Long> origins, Map<String, WitnessEntry> into) {
    try {
      Set<String> damaged = new TreeSet<>();
      fetch(name, into, damaged);
      if (!damaged.isEmpty()) {
        throw PermacodeException.unavailable(adviceOnDamage(name));
      }
    } catch (PermacodeException e) {
      if (e.kind() != PermacodeException.Kind.TOO_NEW) {
        e.rethrowUnless(PermacodeException.Kind.UNAVAILABLE);
      }
      if (sharers.contains(clusterOf(name))) {
        throw e;
      }
    }
    WitnessEntry entry = into.get(name);
    if (entry == null) {
      return false;
    } else if (entry.dictionaries().stream()
        .anyMatch(it -> origins.contains(it.origin()) && !it.isFreshRestore())) {
      sharers.add(clusterOf(name));
    } else {
      sharers.remove(clusterOf(name));
    }
    return true;
  }

  /** What to tell people if an entry of any cluster but this one is damaged. */
  public Optional<String> damageBeyond(long cluster, Contents contents) {
    return contents.damaged().stream()
        .filter(name -> clusterOf(name) != cluster)
        .findFirst()
        .map(this::adviceOnDamage);
  }

  private String adviceOnDamage(String name) {
    return "The file %s in the witness %s is damaged, and may tell of codes that another cluster has given. To go on without it, stop all loads, and move it away. Then, unless this cluster has all of those codes, run 'permacode resume DICT --after CODE'."
        .formatted(name, store);
  }

  /** Returns false if the file has gone. */
  private boolean fetch(String name, Map<String, WitnessEntry> into, Set<String> damaged) {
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

  /** Returns the new file's name. */
  public String add(long cluster, long origin, long id, WitnessEntry entry) {
    String name = name(cluster, id, entryEnding(origin));
    store.create(name, Frame.encode(WitnessEntry.class, entry, FormatLevel.newest()));
    known.put(name, entry);
    return name;
  }

  /** With a file as large as an entry, which nobody reads. */
  void tryWriting(Contents present, long id) {
    String name = name(present.cluster(), id, ".trial");
    WitnessEntry sample = new WitnessEntry(present.reached(), List.of(), new long[0]);
    store.create(name, Frame.encode(WitnessEntry.class, sample, FormatLevel.newest()));
    store.delete(name);
  }

  /** Returns whether any is new. A flag outlasts its dictionary, as the codes do. */
  boolean flag(Contents listed, Set<Long> contested) {
    List<String> lacked =
        contested.stream()
            .sorted()
            .map(origin -> name(listed.cluster(), origin, CONTESTED))
            .filter(name -> !listed.entries().isEmpty() && !listed.flags().contains(name))
            .toList();
    lacked.forEach(name -> store.create(name, new byte[0]));
    return !lacked.isEmpty();
  }

  static String labelOf(long cluster, long identity) {
    return name(cluster, identity, LABEL);
  }

  public void label(long cluster, long identity) {
    store.create(name(cluster, identity, LABEL), new byte[0]);
  }

  public void delete(String name) {
    store.delete(name);
  }

  /** Labels stay, since a leader that has been replaced may not know the newest. */
  public void deleteEntriesOf(Contents replaced) {
    replaced.names().stream().filter(name -> name.endsWith(ENTRY)).forEach(store::delete);
  }
}

package dev.permacode.server.witness;

import dev.permacode.core.PermacodeException;
import dev.permacode.records.Frame;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A witness's files, none of which is ever changed. CLUSTER-ID.entry is a {@link WitnessEntry}, and
 * the empty CLUSTER-ID.witness gives the witness the identity by which the catalog knows it.
 */
public final class WitnessFiles {
  private static final String ENTRY = ".entry";
  private static final String LABEL = ".witness";
  private static final Pattern NAME =
      Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}\\.(entry|witness)");

  private final WitnessStore store;
  private final Map<String, WitnessEntry> known = new HashMap<>();

  /**
   * What the witness had of one cluster.
   *
   * @param names of all of its files
   * @param entries those that can be read, by name
   */
  public record Contents(long cluster, Set<String> names, SortedMap<String, WitnessEntry> entries) {
    /** Whether it is the witness of that identity, and whole. An empty one proves nothing. */
    public boolean vouchesAs(long identity) {
      return names.contains(name(cluster, identity, LABEL))
          && !entries.isEmpty()
          && entries.size() == names.stream().filter(name -> name.endsWith(ENTRY)).count();
    }

    /** All that the entries say. */
    public List<Reached> reached() {
      return reachedIn(entries.values());
    }
  }

  WitnessFiles(WitnessStore store) {
    this.store = store;
  }

  static boolean isOne(String name) {
    return NAME.matcher(name).matches();
  }

  private static String prefix(long cluster) {
    return "%016x-".formatted(cluster);
  }

  private static String name(long cluster, long id, String ending) {
    return prefix(cluster) + "%016x".formatted(id) + ending;
  }

  private static List<Reached> reachedIn(Collection<WitnessEntry> entries) {
    return entries.stream()
        .flatMap(entry -> Stream.concat(entry.dictionaries().stream(), entry.lost().stream()))
        .toList();
  }

  public Contents read(long cluster) {
    return read(cluster, name -> name.startsWith(prefix(cluster)));
  }

  /** What other clusters have written here, such as the one that this was copied from. */
  public List<Reached> readOthersThan(long cluster) {
    return read(cluster, name -> !name.startsWith(prefix(cluster))).reached();
  }

  private Contents read(long cluster, Predicate<String> isWanted) {
    while (true) {
      Set<String> all = store.names();
      known.keySet().retainAll(all);
      Set<String> names =
          new TreeSet<>(all.stream().filter(WitnessFiles::isOne).filter(isWanted).toList());
      SortedMap<String, WitnessEntry> entries = new TreeMap<>();
      // An entry is deleted only once another has replaced it, which the next listing shows.
      if (names.stream().filter(it -> it.endsWith(ENTRY)).allMatch(it -> fetch(it, entries))) {
        return new Contents(cluster, names, entries);
      } else if (store.names().equals(all)) {
        throw PermacodeException.unavailable(
            "The witness " + store + " lists a file that can't be opened.");
      }
    }
  }

  /** Returns false if the file has gone. One that is damaged is left out. */
  private boolean fetch(String name, Map<String, WitnessEntry> into) {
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
        return true;
      }
      known.put(name, entry);
    }
    into.put(name, entry);
    return true;
  }

  /** Returns the new file's name. */
  public String add(long cluster, long id, WitnessEntry entry) {
    String name = name(cluster, id, ENTRY);
    store.create(name, Frame.encode(WitnessEntry.class, entry));
    known.put(name, entry);
    return name;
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

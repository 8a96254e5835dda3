package dev.permacode.pipeline.folders.input;

import dev.permacode.store.Location;
import java.io.IOException;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Lists some of a folder's entries in the way that costs its store least. An object store's listing
 * has the statuses. On a disk each is a call, which may also fail for a link or a mount that nobody
 * wanted.
 */
final class SomeEntries {
  private SomeEntries() {}

  static SortedMap<String, Location.Status> named(Location folder, Predicate<String> isWanted)
      throws IOException {
    if (isOnADisk(folder)) {
      Set<String> names = folder.names().stream().filter(isWanted).collect(Collectors.toSet());
      SortedMap<String, Location.Status> entries = new TreeMap<>(folder.statuses(names));
      // One that is missing has been renamed, or its name is not UTF-8.
      if (entries.size() == names.size()) {
        return entries;
      }
    }
    SortedMap<String, Location.Status> entries = folder.list("");
    entries.keySet().removeIf(isWanted.negate());
    return entries;
  }

  /** The same, where every wanted name starts in one of a few ways, and a folder may be huge. */
  static SortedMap<String, Location.Status> starting(
      Location folder, Set<String> prefixes, Predicate<String> isWanted) throws IOException {
    if (isOnADisk(folder)) {
      return named(folder, isWanted);
    }
    SortedMap<String, Location.Status> entries = new TreeMap<>();
    for (String prefix : folder.mayHave(prefixes)) {
      entries.putAll(folder.list(prefix));
    }
    entries.keySet().removeIf(isWanted.negate());
    return entries;
  }

  private static boolean isOnADisk(Location folder) {
    return folder.requestsAtOnce() == 1;
  }
}

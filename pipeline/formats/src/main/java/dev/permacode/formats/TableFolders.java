package dev.permacode.formats;

import dev.permacode.core.MarkKeys;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells which folders have {@linkplain MarkKeys#LOGS_OF_TABLES a table's log} in or above them. One
 * run's files share it, since each look at an object store is a request. Thread-safe.
 */
public final class TableFolders {
  private final Map<Location, Boolean> known = new HashMap<>();

  synchronized boolean include(@Nullable Location folder) throws IOException {
    if (folder == null) {
      return false;
    }
    Boolean isOne = known.get(folder);
    if (isOne == null) {
      isOne = hasALog(folder) || include(folder.parent());
      known.put(folder, isOne);
    }
    return isOne;
  }

  private static boolean hasALog(Location folder) throws IOException {
    try {
      for (String log : folder.mayHave(Set.copyOf(MarkKeys.LOGS_OF_TABLES))) {
        if (folder.resolve(log).status() != null) {
          return true;
        }
      }
      return false;
    } catch (AccessDeniedException aboveThisUsersFolders) {
      // A table's readers can read its log.
      return false;
    }
  }
}

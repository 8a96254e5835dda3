package dev.permacode.spark;

import dev.permacode.core.MarkKeys;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/** Finds the {@linkplain MarkKeys#LOGS_OF_TABLES log of a table} above files. For one thread. */
final class TableLogs {
  private final Configuration hadoop;
  private final Map<Path, Optional<Path>> byFolder = new HashMap<>();

  TableLogs(Configuration hadoop) {
    this.hadoop = hadoop;
  }

  Optional<Path> above(Path entry) throws IOException {
    Path folder = entry.getParent();
    if (folder == null) {
      return Optional.empty();
    }
    Optional<Path> log = byFolder.get(folder);
    if (log == null) {
      log = inOrAbove(folder);
      byFolder.put(folder, log);
    }
    return log;
  }

  private Optional<Path> inOrAbove(Path folder) throws IOException {
    try {
      for (String name : MarkKeys.LOGS_OF_TABLES) {
        Path log = new Path(folder, name);
        if (log.getFileSystem(hadoop).exists(log)) {
          return Optional.of(log);
        }
      }
    } catch (AccessDeniedException | AccessControlException aboveThisUsersFolders) {
      // A table's readers can read its log.
      return Optional.empty();
    }
    return above(folder);
  }
}

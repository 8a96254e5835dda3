package dev.permacode.spark;

import dev.permacode.core.TableSigns;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/** Finds the {@linkplain TableSigns log of a table} above files, through Hadoop. For one thread. */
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
      FileSystem system = folder.getFileSystem(hadoop);
      List<String> names = new ArrayList<>();
      for (String name : TableSigns.NAMES_OF_LOGS) {
        if (system.exists(new Path(folder, name))) {
          names.add(name);
        }
      }
      Optional<TableSigns.Sign> log =
          TableSigns.among(names, name -> namesIn(system, new Path(folder, name)));
      if (log.isPresent()) {
        return Optional.of(new Path(folder, log.get().name()));
      }
    } catch (AccessDeniedException | AccessControlException aboveThisUsersFolders) {
      // A table's readers can read its log, so there is none here.
    }
    return above(folder);
  }

  private static List<String> namesIn(FileSystem system, Path folder) throws IOException {
    return Stream.of(system.listStatus(folder)).map(entry -> entry.getPath().getName()).toList();
  }
}

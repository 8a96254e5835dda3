package dev.permacode.pipeline.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses folders whose own log or markers say which of their files count. The others hold rows
 * that were deleted, replaced or never committed.
 */
final class Tables {
  /**
   * A name that gives a kind of table away.
   *
   * @param rulesBelow whether it also speaks for the folders below its own
   */
  private record Marker(String table, String prefix, Pattern name, boolean rulesBelow) {
    Marker(String table, String prefix, String rest, boolean rulesBelow) {
      this(table, prefix, Pattern.compile(Pattern.quote(prefix) + rest), rulesBelow);
    }
  }

  private static final String HIVE = "a transactional Hive table";
  private static final String DATABRICKS = "a folder with Databricks' commit markers";

  /** A table's log, in a folder whose name alone is too common to give it away. */
  private record Log(String table, String folder, Pattern file) {}

  private static final List<Log> LOGS =
      List.of(
          new Log("an Iceberg table", "metadata", Pattern.compile(".*\\.metadata\\.json(\\.gz)?")),
          new Log("a Paimon table", "schema", Pattern.compile("schema-\\d+")));

  private static final List<Marker> MARKERS =
      List.of(
          new Marker("a Delta table", "_delta_log", "", true),
          new Marker("a Hudi table", ".hoodie", "(_partition_metadata.*)?", true),
          new Marker("the sink of a Spark stream", "_spark_metadata", "", true),
          new Marker(DATABRICKS, "_started_", "\\d+", false),
          new Marker(DATABRICKS, "_committed_", "(vacuum)?\\d+", false),
          new Marker(HIVE, "_orc_acid_version", "", false),
          new Marker(HIVE, "base_", "\\d{7}(_v\\d+)?", false),
          new Marker(HIVE, "delta_", "\\d{7}_\\d{7}(_v?\\d+)*", false),
          new Marker(HIVE, "delete_delta_", "\\d{7}_\\d{7}(_v?\\d+)*", false));

  private static final Set<String> RULING_BELOW =
      Stream.concat(
              MARKERS.stream().filter(Marker::rulesBelow).map(Marker::prefix),
              LOGS.stream().map(Log::folder))
          .collect(Collectors.toUnmodifiableSet());

  private Tables() {}

  /** Of a folder with these entries. */
  static void refuse(Location folder, Set<String> entries) throws IOException {
    for (String name : entries) {
      refuseIfMarker(folder, name);
    }
    for (Log log : LOGS) {
      if (entries.contains(log.folder) && isLog(folder.resolve(log.folder), log)) {
        throw refusal(folder, log.table, log.folder);
      }
    }
  }

  /** Of a PATH, which a shell may have found among a table's entries. */
  static void refuseIfMarker(Location path) {
    refuseIfMarker(Objects.requireNonNullElse(path.parent(), path), path.name());
  }

  private static void refuseIfMarker(Location folder, String name) {
    for (Marker marker : MARKERS) {
      if (name.startsWith(marker.prefix) && marker.name.matcher(name).matches()) {
        throw refusal(folder, marker.table, name);
      }
    }
  }

  /**
   * Files that are named one by one are taken for a table's current ones, unless they are all that
   * a folder has of their kind, as a glob's are.
   */
  static void refuseIfGlobbed(List<Location> named) throws IOException {
    Map<Location, Set<String>> byFolder = new LinkedHashMap<>();
    for (Location file : named.size() > 1 ? named : List.<Location>of()) {
      byFolder
          .computeIfAbsent(Objects.requireNonNull(file.parent()), _ -> new HashSet<>())
          .add(file.name());
    }
    Set<Location> cleared = new HashSet<>();
    for (var names : byFolder.entrySet()) {
      Set<String> entries = entriesIfGlobbed(names.getKey(), names.getValue());
      if (!entries.isEmpty()) {
        try {
          refuse(names.getKey(), entries);
          refuseAbove(names.getKey().real(), cleared);
        } catch (PermacodeException e) {
          throw PermacodeException.invalid(
              e.getMessage() + " If every file of that folder is current, add --allow-incomplete.");
        }
      }
    }
  }

  /** All of the folder's, if these are all that it has of their kind, and otherwise none. */
  static Set<String> entriesIfGlobbed(Location folder, Set<String> named) throws IOException {
    String one = named.iterator().next();
    Set<String> entries =
        Denials.ask(folder.resolve(one), () -> folder.list("").keySet(), Set.of());
    return entries.stream()
            .filter(name -> FileNames.isPlain(name) && endingOf(name).equals(endingOf(one)))
            .allMatch(named::contains)
        ? entries
        : Set.of();
  }

  private static String endingOf(String name) {
    return name.contains(".") ? name.substring(name.lastIndexOf('.')) : "";
  }

  /** Of a folder that may be one of a table's partitions. It adds to those that need no look. */
  static void refuseAbove(Location realFolder, Set<Location> cleared) throws IOException {
    for (Location above = realFolder.parent();
        above != null && cleared.add(above);
        above = above.parent()) {
      Set<String> candidates = above.mayHave(RULING_BELOW);
      for (Marker marker : MARKERS) {
        Location entry = above.resolve(marker.prefix);
        if (candidates.contains(marker.prefix)
            && Denials.ask(realFolder, () -> entry.status() != null, false)) {
          throw refusal(above, marker.table, marker.prefix);
        }
      }
      for (Log log : LOGS) {
        // A table's readers can read its log, so a folder that is shut only shares the name.
        Location entry = above.resolve(log.folder);
        if (candidates.contains(log.folder)
            && Denials.ask(realFolder, () -> isLog(entry, log), false)) {
          throw refusal(above, log.table, log.folder);
        }
      }
    }
  }

  private static boolean isLog(Location entry, Log log) throws IOException {
    return entry.isFolder()
        && entry.list("").keySet().stream().anyMatch(log.file.asMatchPredicate());
  }

  private static PermacodeException refusal(Location folder, String table, String marker) {
    return PermacodeException.invalid(
        "%s is %s (see %s in it), so some of its files may hold rows that were removed or never committed."
                .formatted(folder, table, marker)
            + " Read it with Spark, or name each of its current files as a PATH.");
  }
}

package dev.permacode.core;

import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What shows that files belong to a table, such as Delta's or Iceberg's. Only the table's log says
 * which of its files count, and which of their rows. A table also keeps one schema, and writes it
 * with its marks into files of any codes. The command and Spark both go by this list.
 */
public final class TableSigns {
  /**
   * A sign that was found.
   *
   * @param table such as "a Delta table"
   * @param name of the file, folder or footer's key that shows it
   */
  public record Sign(String table, String name) {}

  /** Lists the folders that are in one folder. */
  @FunctionalInterface
  public interface Subfolders {
    /** Empty if there is no such folder. */
    Collection<String> namesIn(String subfolder) throws IOException;
  }

  /**
   * A name in a table's folder.
   *
   * @param inside what it must hold too, if the name alone is too common to tell
   */
  private record Entry(String table, String prefix, Pattern name, @Nullable Pattern inside) {
    boolean isNamed(String other) {
      return other.startsWith(prefix) && name.matcher(other).matches();
    }
  }

  private static final String ICEBERG = "an Iceberg table";
  private static final String HUDI = "a Hudi table";
  private static final String HIVE = "a transactional Hive table";
  private static final String DATABRICKS = "a table with Databricks' commit markers";
  private static final String UUID = "\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}";

  /** Each speaks for its folder, and for all the folders below that. */
  private static final List<Entry> LOGS =
      List.of(
          entry("a Delta table", "_delta_log", ""),
          entry(HUDI, ".hoodie", "(_partition_metadata.*)?"),
          entry("the sink of a Spark stream", "_spark_metadata", ""),
          holding(ICEBERG, "metadata", ".*\\.metadata\\.json(\\.gz)?"),
          holding("a Paimon table", "schema", "schema-\\d+"));

  /** Each speaks for its folder, and for whatever is in the marker itself. */
  private static final List<Entry> MARKERS =
      List.of(
          entry(DATABRICKS, "_started_", "\\d+"),
          entry(DATABRICKS, "_committed_", "(vacuum)?\\d+"),
          entry(HIVE, "_orc_acid_version", ""),
          entry(HIVE, "base_", "\\d{7}(_v\\d+)?"),
          entry(HIVE, "delta_", "\\d{7}_\\d{7}(_v?\\d+)*"),
          entry(HIVE, "delete_delta_", "\\d{7}_\\d{7}(_v?\\d+)*"));

  /** A log may be in a database, or far from the data. Then only the files tell. */
  private static final List<Entry> DATA_FILES =
      List.of(
          entry("a DuckLake table", "ducklake-", UUID + "(-delete)?\\.parquet"),
          entry(ICEBERG, "", "\\d{5}-\\d+-" + UUID + "(-\\d+)*(-deletes)?\\.parquet"));

  private static final Map<String, String> FOOTER_KEYS =
      Map.of(
          "iceberg.schema", ICEBERG,
          "hoodie_min_record_key", HUDI,
          "org.apache.hudi.bloomfilter", HUDI);

  private static final List<Entry> ENTRIES =
      Stream.concat(LOGS.stream(), MARKERS.stream()).toList();

  /** The names to ask for in each folder above a file. */
  public static final Set<String> NAMES_OF_LOGS = prefixesOf(LOGS);

  /** What the names start with that {@link #among} looks at. */
  public static final Set<String> PREFIXES = prefixesOf(ENTRIES);

  /**
   * A listing may have many thousands of names, and most are ruled out by their first character.
   */
  private static final String ENTRIES_START_WITH =
      PREFIXES.stream()
          .map(prefix -> prefix.substring(0, 1))
          .distinct()
          .collect(Collectors.joining());

  private static final String DATA_FILES_START_WITH = "d0123456789";

  private TableSigns() {}

  private static List<Entry> candidates(List<Entry> entries, String firstCharacters, String name) {
    return !name.isEmpty() && firstCharacters.indexOf(name.charAt(0)) >= 0
        ? entries
        : Collections.emptyList();
  }

  private static Entry entry(String table, String prefix, String rest) {
    return new Entry(table, prefix, Pattern.compile(Pattern.quote(prefix) + rest), null);
  }

  private static Entry holding(String table, String folder, String file) {
    return new Entry(table, folder, Pattern.compile(Pattern.quote(folder)), Pattern.compile(file));
  }

  private static Set<String> prefixesOf(List<Entry> entries) {
    return entries.stream().map(Entry::prefix).collect(Collectors.toUnmodifiableSet());
  }

  /** Whether {@link #among} needs to be given this name. */
  public static boolean mayBeOne(String name) {
    for (Entry entry : candidates(ENTRIES, ENTRIES_START_WITH, name)) {
      if (entry.isNamed(name)) {
        return true;
      }
    }
    return false;
  }

  /** Among the names that are in one folder. */
  public static Optional<Sign> among(Collection<String> names, Subfolders subfolders)
      throws IOException {
    for (String name : names) {
      for (Entry entry : candidates(ENTRIES, ENTRIES_START_WITH, name)) {
        Pattern inside = entry.inside;
        if (entry.isNamed(name)
            && (inside == null
                || subfolders.namesIn(name).stream().anyMatch(inside.asMatchPredicate()))) {
          return Optional.of(new Sign(entry.table, name));
        }
      }
    }
    return Optional.empty();
  }

  /** In the name of a file of data. */
  public static Optional<Sign> inFileName(String name) {
    for (Entry entry : candidates(DATA_FILES, DATA_FILES_START_WITH, name)) {
      if (entry.isNamed(name)) {
        return Optional.of(new Sign(entry.table, name));
      }
    }
    return Optional.empty();
  }

  /** Among the keys of a Parquet file's footer. */
  public static Optional<Sign> inFooter(Collection<String> keys) {
    for (String key : keys) {
      String table = FOOTER_KEYS.get(key);
      if (table != null) {
        return Optional.of(new Sign(table, key));
      }
    }
    return Optional.empty();
  }

  /** Why a table's files are refused, and the way on. It follows the sign in a message. */
  public static String refusal() {
    return "A table's files may hold rows that were removed or never committed, so they are not read as plain files."
        + " Load the table through Spark, or export its rows with a query to a new folder and read that."
        + " An Iceberg table can be named instead, as iceberg://CATALOG/NAMESPACE.TABLE.";
  }
}

package dev.permacode.formats;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How one Parquet file of an Iceberg table is read and written again. A table knows its columns by
 * their field ids: a file may have older names for them, or lack them.
 *
 * @param table its name, as users write it
 * @param read the columns that may be opened, by the names that they are opened with
 * @param added one for each new column of the output
 * @param removed the columns that the output leaves out
 * @param rows how many the table's metadata gives the file, or null if that is unknown
 */
public record TableFields(
    String table,
    Map<String, Stored> read,
    List<NewField> added,
    List<Stored> removed,
    @Nullable Long rows) {
  /** For a file of which only the footer is read. */
  public static TableFields unread(String table) {
    return new TableFields(table, Map.of(), List.of(), List.of(), null);
  }

  /**
   * What a column may be called in a file that has no ids.
   *
   * @param own none if the table has no name mapping
   * @param ofOthers the names of other columns that differ from these only in case
   */
  public record Names(List<String> own, List<String> ofOthers) {
    public static final Names UNMAPPED = new Names(List.of(), List.of());

    /** Why a file with these columns is refused, if it has this one only in another case. */
    public Optional<String> doubtAbout(List<String> inFile) {
      if (own.stream().anyMatch(inFile::contains)) {
        return Optional.empty();
      }
      return inFile.stream()
          .filter(name -> !ofOthers.contains(name) && own.stream().anyMatch(name::equalsIgnoreCase))
          .findFirst()
          .map(
              name ->
                  ("it has the column %s, which its table's name mapping has only in another case."
                          + " Some engines read its values, and others nulls. Add that spelling to"
                          + " the column's names in the table's property"
                          + " schema.name-mapping.default.")
                      .formatted(Columns.show(name)));
    }
  }

  /**
   * A column of the table.
   *
   * @param isConstant whether every row has {@code otherwise}, whatever the file holds
   * @param otherwise the text of every row's value if the file lacks the column, or null for a null
   */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  public record Stored(
      int id, Names names, boolean isUuid, boolean isConstant, byte @Nullable [] otherwise) {}

  /** A column that is written with a field id. */
  public record NewField(String name, int id, Kind kind) {}

  public enum Kind {
    TEXT,
    BINARY,
    LONG,
    DATE,
    /** In microseconds, with no time zone. */
    TIMESTAMP,
    /** In microseconds, in UTC. */
    INSTANT
  }

  /**
   * What a new column is called in a file that has no ids, or whose own columns have its name. It
   * stays the same when the table's column is renamed.
   */
  public static String nameById(int id) {
    return "permacode_field_" + id;
  }
}

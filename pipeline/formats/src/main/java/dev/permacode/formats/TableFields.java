package dev.permacode.formats;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one Parquet file of an Iceberg table is read and written again. A table knows its columns by
 * their field ids: a file may have older names for them, or lack them.
 *
 * @param table its name, as users write it
 * @param read the columns that may be opened, by the names that they are opened with
 * @param added one for each new column of the output
 * @param removed the columns that the output leaves out
 */
public record TableFields(
    String table, Map<String, Stored> read, List<NewField> added, List<Stored> removed) {
  /**
   * A column of the table.
   *
   * @param names what it may be called in a file that has no ids, or none if the table doesn't say
   * @param isConstant whether every row has {@code otherwise}, whatever the file holds
   * @param otherwise the text of every row's value if the file lacks the column, or null for a null
   */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  public record Stored(
      int id,
      List<String> names,
      boolean isUuid,
      boolean isConstant,
      byte @Nullable [] otherwise) {}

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

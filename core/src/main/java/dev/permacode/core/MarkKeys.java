package dev.permacode.core;

import java.util.Optional;
import java.util.function.Function;

/** Where a table's metadata says whose codes a column holds: in Parquet, Arrow and Spark alike. */
public final class MarkKeys {
  /** In a column's own metadata. */
  public static final String OF_COLUMN = "permacode.mark";

  /** Where the Spark connector of release 0.1.0 kept the dictionary's identity, with no version. */
  public static final String OF_FIRST_RELEASE = "permacode.dictionary";

  private MarkKeys() {}

  /** In the metadata of the whole table. */
  public static String inTable(String column) {
    return OF_COLUMN + "." + column;
  }

  /** The text of a column's mark. The table's word comes first, as marking afresh replaces that. */
  public static Optional<String> find(
      String column,
      Function<String, Optional<String>> ofTable,
      Function<String, Optional<String>> ofColumn) {
    return ofTable
        .apply(inTable(column))
        .or(() -> ofColumn.apply(OF_COLUMN))
        .or(() -> ofColumn.apply(OF_FIRST_RELEASE).map(identity -> identity + ":0:0"));
  }
}

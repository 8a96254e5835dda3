package dev.permacode.core;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Where a table's metadata says whose codes a column holds: in Parquet, Arrow and Spark alike. */
public final class MarkKeys {
  /** In a column's own metadata. */
  public static final String OF_COLUMN = "permacode.mark";

  /**
   * Where the Spark connector of the first release kept the dictionary's identity, with no version.
   */
  public static final String OF_FIRST_RELEASE = "permacode.dictionary";

  /** In a mark whose version is not known either. With the size 0 it would be version 0's. */
  public static final long UNKNOWN_SIZE = Long.MAX_VALUE;

  private MarkKeys() {}

  /** In the metadata of the whole table. */
  public static String inTable(String column) {
    return OF_COLUMN + "." + column;
  }

  /**
   * The texts of all of a column's marks. None overrules another, since programs carry metadata
   * over to other codes.
   *
   * @param ofColumn gives the values of a key in each of the column's own sets of metadata
   */
  public static List<String> findAll(
      String column,
      Function<String, Stream<String>> ofTable,
      Function<String, Stream<String>> ofColumn) {
    return Stream.of(
            ofTable.apply(inTable(column)),
            ofColumn.apply(OF_COLUMN),
            ofColumn.apply(OF_FIRST_RELEASE).map(identity -> identity + ":0:" + UNKNOWN_SIZE))
        .flatMap(Function.identity())
        .distinct()
        .toList();
  }
}

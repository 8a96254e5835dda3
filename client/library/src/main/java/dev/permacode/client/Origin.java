package dev.permacode.client;

/** Where a {@link RowStream}'s rows come from. Rows count from 0 in each stream. */
public interface Origin {
  Origin UNNAMED = new Origin() {};

  /** Names a row in a refusal, as in "a.csv, row 7". It is asked once every stream has ended. */
  default String place(long row) {
    return "index " + row;
  }

  /**
   * Is told of each cell that is neither a null nor of the dictionary's kind, while it is added.
   *
   * @param cell has a character for each byte
   */
  default void invalid(long row, String cell) {}

  /** Whether the rows' writer may have written a null as an empty string, or as spaces. */
  default boolean blankMayBeNull() {
    return false;
  }
}

package dev.permacode.formats.text;

/** Knows rows that another delimiter cuts into a table too, as when their commas are decimal. */
final class OtherDelimiters {
  private static final String DELIMITERS = ";\t|";
  private static final int NO_ROWS = 0;
  private static final int NO_TABLE = 1;

  /** How many cells each delimiter makes of every row so far. */
  private final int[] cells = new int[DELIMITERS.length()];

  void add(Rows row) {
    for (int i = 0; i < cells.length && !row.isEmptyLine(); i++) {
      if (cells[i] != NO_TABLE) {
        add(i, countCells(row, DELIMITERS.charAt(i)));
      }
    }
  }

  void add(OtherDelimiters other) {
    for (int i = 0; i < cells.length; i++) {
      add(i, other.cells[i]);
    }
  }

  private void add(int delimiter, int count) {
    if (count != NO_ROWS) {
      cells[delimiter] =
          cells[delimiter] == NO_ROWS || cells[delimiter] == count ? count : NO_TABLE;
    }
  }

  private static int countCells(Rows row, char delimiter) {
    int count = 1;
    boolean isQuoted = false;
    for (int at = row.rowStart; at < row.rowEnd; at++) {
      isQuoted ^= row.window.bytes[at] == '"';
      count += !isQuoted && row.window.bytes[at] == delimiter ? 1 : 0;
    }
    return count;
  }

  void judge(Table table) {
    for (int i = 0; i < cells.length; i++) {
      if (cells[i] > Math.max(NO_TABLE, table.shape().wanted())) {
        throw table.suspicionAtTop(
            "its rows make a table with --delimiter ',' and another with --delimiter %s. Say which is meant."
                .formatted(WholeRows.asOption(DELIMITERS.charAt(i))));
      }
    }
  }
}

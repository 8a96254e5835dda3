package dev.permacode.formats.text;

import java.util.regex.Pattern;

/** Tells whether the last row of a table of several columns holds the totals of the others. */
final class Totals {
  private static final long NOWHERE = -1;
  private static final Pattern NAME = Pattern.compile("(?i)(grand )?totals?:?");
  private static final int LONGEST_NAME_BYTES = 13;

  /** What ClickHouse writes for the key of its totals, after an empty line. */
  private static final Pattern NO_KEY = Pattern.compile("0?|0{8}(-0{4}){4}0{8}");

  private boolean followsEmptyLine;
  private long rows;
  private long namedRows;

  // Where the last row of each sort starts.
  private long lastRow = NOWHERE;
  private long lastNamed = NOWHERE;
  private long lastKeyless = NOWHERE;
  private long lastWordApart = NOWHERE;

  void add(Rows row) {
    if (row.rowEnd > row.rowStart) {
      rows++;
      lastRow = row.rowOffset();
      if (row.valueLength != Rows.NULL) {
        classify(row);
      }
    }
    followsEmptyLine = row.rowEnd == row.rowStart;
  }

  private void classify(Rows row) {
    if (isNamed(row)) {
      namedRows++;
      lastNamed = lastRow;
    } else if (followsEmptyLine && NO_KEY.matcher(row.valueText()).matches()) {
      lastKeyless = lastRow;
    } else if (followsEmptyLine && ValueProfile.isWord(row)) {
      lastWordApart = lastRow;
    }
  }

  private static boolean isNamed(Rows row) {
    int first = row.value[row.valueStart] & ~('a' ^ 'A');
    return row.valueLength <= LONGEST_NAME_BYTES
        && (first == 'T' || first == 'G')
        && ValueProfile.isWord(row)
        && NAME.matcher(row.valueText()).matches();
  }

  void add(Totals other) {
    rows += other.rows;
    namedRows += other.namedRows;
    lastRow = Math.max(lastRow, other.lastRow);
    lastNamed = Math.max(lastNamed, other.lastNamed);
    lastKeyless = Math.max(lastKeyless, other.lastKeyless);
    lastWordApart = Math.max(lastWordApart, other.lastWordApart);
  }

  void judge(TextFile file, ValueProfile values) {
    // A group may well be called Total, and then has other rows too.
    boolean isNamed = lastRow == lastNamed && (file.options().holdsIds() || namedRows == 1);
    boolean isLabel = isNamed || (lastRow == lastWordApart && values.hasOneWord());
    if (rows > 2 && (lastRow == lastKeyless || (isLabel && !file.options().kindGuardsValues()))) {
      throw file.errorAt(
          lastRow,
          0,
          BadRow.unlessExact(
              "it looks like a row of totals. Remove it, or export the rows alone."));
    }
  }
}

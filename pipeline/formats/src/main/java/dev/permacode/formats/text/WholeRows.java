package dev.permacode.formats.text;

import java.util.Arrays;

/** Counts the values that look like whole rows, as they do in a file that is read the wrong way. */
final class WholeRows {
  private static final String DELIMITERS = "\t,;|";

  private final long[] withDelimiter = new long[DELIMITERS.length()];
  private long objects;
  private long rows;
  private long returns;

  void add(byte[] value, int start, int end) {
    if (value[start] == '{' && value[start + 1] == '"') {
      objects++;
      return;
    }
    for (int i = 0; i < DELIMITERS.length(); i++) {
      withDelimiter[i] += ByteSearch.find(value, start, end, DELIMITERS.charAt(i)) < end ? 1 : 0;
    }
  }

  void addRow(Rows row) {
    rows += row.rowEnd > row.rowStart ? 1 : 0;
    returns += row.bareReturns;
  }

  /** Of a list's value, which would be many if carriage returns ended lines. */
  void addReturns(byte[] value, int start, int end) {
    for (int at = start; (at = ByteSearch.find(value, at, end, '\r')) < end; at++) {
      returns++;
    }
  }

  void add(WholeRows other) {
    rows += other.rows;
    returns += other.returns;
    Arrays.setAll(withDelimiter, i -> withDelimiter[i] + other.withDelimiter[i]);
    objects += other.objects;
  }

  void judge(Table table, long values) {
    if (returns > rows) {
      throw table.suspicionAtTop(
          "most of its lines seem to end in a carriage return alone. Save it with LF or CRLF line breaks.");
    }
    for (int i = 0; i < DELIMITERS.length(); i++) {
      char delimiter = DELIMITERS.charAt(i);
      if (isMost(withDelimiter[i], values)
          && (values > 1 || delimiter == '\t')
          && delimiter != table.shape().delimiter().first) {
        throw table.suspicionAtTop(
            "its values look like whole rows of a table. If they are, use --delimiter %s and --column, with --no-header if it has none."
                .formatted(asOption(delimiter)));
      }
    }
    if (isMost(objects, values)) {
      throw table.suspicionAtTop(
          "its lines look like JSON objects. If they are, use --format jsonl.");
    }
  }

  static String asOption(char delimiter) {
    return delimiter == '\t' ? "tab" : "'" + delimiter + "'";
  }

  /** A cell with line breaks in it gives a few lines that have no delimiter. */
  private static boolean isMost(long some, long all) {
    return 3 * some > 2 * all;
  }
}

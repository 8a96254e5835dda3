package dev.permacode.formats.text;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Framing.Escape;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a table whose rows can be told apart in two ways, until an option says which is meant.
 * {@link CellCheck} does the same for what is in a value. No message shows one.
 */
final class TableCheck implements RowCheck {
  /** The delimiters that give a whole row away. */
  private static final String DELIMITERS = "\t,;|";

  private static final Pattern ABOVE_ROWS = Pattern.compile("#(\\w+:)? .*|[+|]?--[-+|,;\\t ]*+");

  private static final String HEX = "0123456789abcdefABCDEF";

  /** Programs write files in blocks of this size, or a multiple. */
  private static final int BLOCK_BYTES = 4096;

  static final int ENOUGH_VALUES = 20;
  static final int LONG_VALUE_BYTES = 8;

  private final Table table;
  private final RowShape shape;
  private final Framing framing;
  private final boolean startsFile;
  private final boolean mayHoldRows;
  private final CellCheck cells;

  /** How many values hold each of the delimiters, and last how many are JSON objects. */
  private final long[] wholeRows = new long[DELIMITERS.length() + 1];

  /** Of the values before the current one, empty ones aside. */
  private long count;

  private int shortest = Integer.MAX_VALUE;
  private int longest;
  private boolean startsWithName;
  private boolean allAreAddresses = true;
  private @Nullable FirstLine firstLine;

  /**
   * How the values so far start, so that a word is not taken for the start of another kind of id.
   */
  private final boolean[] starts = new boolean[256];

  TableCheck(Table table, boolean startsFile) {
    this.table = table;
    this.startsFile = startsFile;
    shape = table.shape();
    framing = table.file().framing();
    mayHoldRows = !table.hasHeader() && framing.delimiter() == null;
    cells = new CellCheck(table);
  }

  @Override
  public void check(Rows row) {
    if (row.hasOddLineBreak) {
      checkLineBreaks(row);
    }
    if (row.mayEscapeQuote && framing.escape() == null) {
      throw new BadRow(
          "a backslash before a quote may or may not escape it." + CellStyle.SAY_ESCAPE);
    }
    int length = row.valueLength;
    if (length <= 0) {
      return;
    }
    if (firstLine != null) {
      firstLine.compare(row);
    }
    if (count < 2 && startsFile) {
      checkTop(row);
    }
    int end = row.valueStart + length;
    boolean plain = ByteSearch.findUnusual(row.value, row.valueStart, end) == end;
    if (!plain && mayHoldRows) {
      countWholeRows(row.value, row.valueStart, end);
    }
    cells.check(row, plain, commonWidth());
    if (row.lacksLineBreak()) {
      checkWhole(row);
    }
    starts[row.value[row.valueStart] & 0xff] = true;
    allAreAddresses = allAreAddresses && isAddress(row);
    count++;
    shortest = Math.min(shortest, length);
    longest = Math.max(longest, length);
  }

  /** Of the values so far, if they are too long to share one by chance. Otherwise 0. */
  private int commonWidth() {
    return count > 1 && shortest == longest && shortest >= LONG_VALUE_BYTES ? shortest : 0;
  }

  /** Whether the value has an at sign, then a point, and then at least two bytes. */
  private static boolean isAddress(Rows row) {
    int end = row.valueStart + row.valueLength;
    int at = ByteSearch.find(row.value, row.valueStart, end, '@');
    return ByteSearch.find(row.value, at, end, '.') + 2 < end;
  }

  /** To a writer that doesn't quote, {@code "smart tv} and a later {@code 27"} are two rows. */
  private void checkLineBreaks(Rows row) {
    boolean isCut =
        row.endsInReturn()
            ? shape.columns() == 1
            : shape.columns() > 1 && !cells.isHeaderQuoted() && linesAreRows(row);
    if (isCut && framing.quote() == null && framing.escape() != Escape.SPARK) {
      throw new BadRow("a line break in it may or may not end a row." + CellStyle.SAY_QUOTE);
    }
  }

  /** Whether each of the row's lines has a row's delimiters, if quotes mean nothing. */
  private boolean linesAreRows(Rows row) {
    byte[] bytes = row.window.bytes;
    int cellsInLine = 1;
    for (int at = row.rowStart; at < row.rowEnd; at++) {
      if (bytes[at] == '\\') {
        at++;
      } else if (shape.delimiter().isAt(bytes, at, row.rowEnd)) {
        cellsInLine++;
      } else if (bytes[at] == '\n') {
        if (cellsInLine != shape.columns()) {
          return false;
        }
        cellsInLine = 1;
      }
    }
    return cellsInLine == shape.columns();
  }

  private void checkTop(Rows row) {
    if (ABOVE_ROWS.matcher(row.text()).matches()) {
      throw BadRow.unlessExact("it is a rule or a comment. Pass over it with --skip-rows.");
    }
    boolean isSaidToBeValue = table.isLines() && !framing.header();
    if (count == 0) {
      startsWithName = !table.hasHeader() && !isSaidToBeValue && Table.isUsualName(row.valueText());
      firstLine = table.isLines() && !isSaidToBeValue ? new FirstLine(row.valueText()) : null;
    } else if (startsWithName) {
      throw errorAtTop(
          "the first row looks like a header. If it is one, give its name with --column"
              + (table.isLines() ? "; if not, use --no-header." : ", and leave out --no-header."));
    }
  }

  private PermacodeException errorAtTop(String problem) {
    return table.file().errorAt(table.start(), 0, BadRow.unlessExact(problem));
  }

  private void countWholeRows(byte[] value, int start, int end) {
    if (value[start] == '{' && value[start + 1] == '"') {
      wholeRows[DELIMITERS.length()]++;
      return;
    }
    for (int i = 0; i < DELIMITERS.length(); i++) {
      wholeRows[i] += ByteSearch.find(value, start, end, DELIMITERS.charAt(i)) < end ? 1 : 0;
    }
  }

  @Override
  public void finish() {
    for (int i = 0; i < wholeRows.length; i++) {
      boolean isJson = i == DELIMITERS.length();
      // A cell with line breaks in it gives a few lines that have no delimiter.
      if (3 * wholeRows[i] > 2 * count
          && (isJson
              || ((count > 1 || i == 0) && DELIMITERS.charAt(i) != shape.delimiter().first))) {
        String problem =
            isJson
                ? "its lines look like JSON objects. If they are, use --format jsonl."
                : "its values look like whole rows of a table. If they are, use --delimiter %s and --column, with --no-header if it has none."
                    .formatted(i == 0 ? "tab" : "'" + DELIMITERS.charAt(i) + "'");
        throw errorAtTop(problem);
      }
    }
    if (firstLine != null
        && firstLine.mayBeHeader()
        && !table.file().options().kindGuardsValues()) {
      throw errorAtTop(
          "the first row is unlike the others. If it is a header, use --skip-rows 1; if not, use"
              + " --no-header.");
    }
  }

  private boolean startsLikeAnother(int first) {
    return HEX.indexOf(first) < 0 ? starts[first] : HEX.chars().anyMatch(digit -> starts[digit]);
  }

  /** Many whole files end without a line break, so that alone is no sign. */
  private void checkWhole(Rows row) {
    boolean even = count > 1 && shortest == longest;
    boolean tooShort =
        row.valueLength < shortest
            && startsLikeAnother(row.value[row.valueStart] & 0xff)
            && (count >= ENOUGH_VALUES || commonWidth() > 0);
    boolean lacksDomain = count > 1 && allAreAddresses && !isAddress(row);
    boolean endsWithBlock =
        row.window.offsetOf(row.rowEnd) % BLOCK_BYTES == 0 && !(even && row.valueLength == longest);
    if ((tooShort || lacksDomain || endsWithBlock)
        && !row.valueIsQuoted
        && shape.wanted() == shape.columns() - 1) {
      throw BadRow.unlessExact(
          "the file ends with no line break, in a value that looks cut short. Copy the file again"
              + " once it is whole. If it is whole, add the line break.");
    }
  }
}

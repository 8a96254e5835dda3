package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.permacode.formats.Utf8;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The signs that a table's bytes are not the values that its writer meant. To add one, write a
 * method, and put it in one of the two lists. No message shows a value.
 */
final class Checks {
  /** Sees the first values of a table, unless its header confirms how it is read. */
  private interface OfStart {
    @Nullable Suspicion check(Table table, List<String> sample);
  }

  /** Sees the rows that a {@link Watch} finds unusual. */
  private interface OfRow {
    @Nullable Suspicion check(Watch seen, Rows row);
  }

  private static final List<OfStart> OF_START =
      List.of(Checks::linesAreJson, Checks::valuesAreRows, Checks::noHeader, Checks::hasHeader);

  private static final List<OfRow> OF_ROWS =
      List.of(
          Checks::binary,
          Checks::otherEncoding,
          Checks::byteOrderMark,
          Checks::otherStyle,
          Checks::secondHeader,
          Checks::twoValues,
          Checks::decoration,
          Checks::cutShort);

  private static final String JOINED = "Give the files one by one.";
  private static final List<Character> DELIMITERS = List.of('\t', ',', ';', '|', '\1');
  private static final Pattern USUAL_NAME =
      Pattern.compile(
          "\"?(([A-Za-z_][A-Za-z_ .-]*[_ .-])?(?i:(user|visitor|customer|device|client|session|u|uu|gu)?"
              + "(ids?|name)|key|value|code|hash|e-?mail|user|visitor|customer|device|cookie|idfa|token)"
              + "|[A-Za-z]*[a-z](Id|ID|Key)|_c0|column0|f0_)\"?");
  private static final Pattern WORD = Pattern.compile("[\\p{L}_][\\p{L}_ .-]*");
  private static final Pattern NO_WORD = Pattern.compile("[0-9@]");
  private static final Pattern TWO_UUIDS =
      Pattern.compile("(\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}){2}");
  private static final Pattern ROW_COUNT = Pattern.compile("\\(\\d+ rows?( affected)?\\)");
  private static final Pattern RULE_OR_COMMENT = Pattern.compile("# .*|[+|]?--[-+|,;\\t ]*+");

  /** Programs write files in blocks of this size, or a multiple. */
  private static final int BLOCK_BYTES = 4096;

  private static final int ENOUGH_VALUES = 20;
  private static final int LONG_VALUE_BYTES = 8;

  private Checks() {}

  static void ofStart(Table table) {
    if (!isConfirmed(table) && table.file().doubts().areHeard()) {
      List<String> sample = table.sample();
      OF_START.forEach(check -> table.file().raise(check.check(table, sample)));
    }
  }

  /** By a header of several columns, unless the name asked for could be a position. */
  private static boolean isConfirmed(Table table) {
    return table.names().size() > 1 && !isPosition(table);
  }

  /** pandas numbers its columns from 0 when they have no names. */
  private static boolean isPosition(Table table) {
    String column = table.column();
    return column != null
        && column.matches("[1-9]\\d{0,5}")
        && Integer.parseInt(column) <= table.names().size()
        && !IntStream.range(0, table.names().size())
            .allMatch(i -> table.names().get(i).equals(Integer.toString(i)));
  }

  static void ofRow(Watch seen, Rows row) {
    for (OfRow check : OF_ROWS) {
      seen.table.file().raise(check.check(seen, row));
    }
  }

  private static @Nullable Suspicion linesAreJson(Table table, List<String> sample) {
    if (sample.isEmpty()
        || table.hasHeader()
        || !sample.stream().allMatch(v -> v.startsWith("{\""))) {
      return null;
    }
    return new Suspicion(
        table.top(), "its lines look like JSON objects.", "If they are, end its name in .jsonl.");
  }

  private static @Nullable Suspicion valuesAreRows(Table table, List<String> sample) {
    if (table.file().framing().delimiter() != null) {
      return null;
    }
    List<String> cells = Stream.concat(table.names().stream(), sample.stream()).toList();
    for (char delimiter : DELIMITERS) {
      long rows = cells.stream().filter(cell -> cell.indexOf(delimiter) >= 0).count();
      // A cell with line breaks in it gives a few lines that have no delimiter.
      if (delimiter != table.shape().delimiter()
          && rows >= (delimiter < ' ' ? 1 : 2)
          && 3 * rows > 2L * cells.size()
          && (!table.hasHeader() || table.name().indexOf(delimiter) >= 0)) {
        String option =
            delimiter == '\t' ? "tab" : delimiter < ' ' ? "'\\001'" : "'" + delimiter + "'";
        return new Suspicion(
            table.top(),
            "its values look like whole rows of a table.",
            "If they are, use --delimiter %s and --column, with --no-header if it has none."
                .formatted(option));
      }
    }
    return null;
  }

  /** Nothing confirms a lone column's header unless the user names it. */
  private static @Nullable Suspicion noHeader(Table table, List<String> sample) {
    if (!table.hasHeader() || (table.column() != null && !isPosition(table))) {
      return null;
    }
    String name = table.name();
    boolean unlikeValues =
        WORD.matcher(name).matches()
            && !sample.isEmpty()
            && sample.stream().allMatch(NO_WORD.asPredicate());
    if (unlikeValues || USUAL_NAME.matcher(name).matches()) {
      return null;
    }
    return new Suspicion(
        table.top(),
        "the first row may be a value, and not a header.",
        "If it is a value, use --no-header. If it is a header, give its name with --column.");
  }

  /** Only the first of the parts that split makes has the header. */
  private static @Nullable Suspicion hasHeader(Table table, List<String> sample) {
    boolean saidToHaveNone = !table.file().framing().header();
    if (table.hasHeader() || (table.isLines() && saidToHaveNone) || sample.size() < 2) {
      return null;
    }
    String first = sample.getFirst();
    if (!USUAL_NAME.matcher(first).matches()
        && !isAboveIdsOfOneWidth(first, sample.subList(1, sample.size()))
        && !(table.isLines() && first.equals(table.column()))) {
      return null;
    }
    return new Suspicion(
        table.top(),
        "the first row looks like a header, and would be taken for a value.",
        table.isLines()
            ? "If it is a header, use --delimiter tab. If it is a value, use --no-header."
            : "If it is a header, remove it, or read this file without --no-header.");
  }

  /** pandas calls a column 0 if it has no name. */
  private static boolean isAboveIdsOfOneWidth(String first, List<String> rest) {
    int width = rest.getFirst().length();
    return (WORD.matcher(first).matches() || first.equals("0"))
        && rest.size() >= ENOUGH_VALUES
        && width >= LONG_VALUE_BYTES
        && width != first.length()
        && rest.stream().allMatch(id -> id.length() == width && NO_WORD.matcher(id).find());
  }

  private static @Nullable Suspicion binary(Watch seen, Rows row) {
    for (int at = row.valueStart; at < row.valueStart + row.valueLength; at++) {
      byte next = row.value[at];
      if (next >= 0 && next < ' ' && next != '\t' && next != '\n' && next != '\r') {
        return new Suspicion(
            row.rowOffset(),
            "the value has the control character %#04x in it, so the file may not be text."
                .formatted(next),
            "Check its format, --delimiter and --encoding.");
      }
    }
    return null;
  }

  private static @Nullable Suspicion otherEncoding(Watch seen, Rows row) {
    if (row.valueLength <= 0) {
      return null;
    }
    Charset encoding = seen.table.file().encoding();
    if (!Utf8.isValid(row.value, row.valueStart, row.valueLength)) {
      return new Suspicion(
          row.rowOffset(),
          "the value is not UTF-8, so it would get another code than the same text in UTF-8.",
          "Give the file's --encoding, such as windows-1252.");
    }
    if (encoding.equals(UTF_8) || encoding.newEncoder().maxBytesPerChar() > 1) {
      return null;
    }
    byte[] written = row.valueText().getBytes(encoding);
    if (written.length == row.valueLength || !Utf8.isValid(written, 0, written.length)) {
      return null;
    }
    return new Suspicion(
        row.rowOffset(),
        "the value looks like UTF-8, and not " + encoding + ".",
        "Read this file without --encoding.");
  }

  private static @Nullable Suspicion byteOrderMark(Watch seen, Rows row) {
    if (!ByteOrderMark.starts(row.value, row.valueStart, row.valueStart + row.valueLength)) {
      return null;
    }
    return new Suspicion(
        row.rowOffset(),
        "the value starts with a byte order mark, as when files are joined.",
        JOINED);
  }

  private static @Nullable Suspicion otherStyle(Watch seen, Rows row) {
    CellStyle style = seen.table.shape().style();
    int suspects = (row.rivals | rivalsOfValue(style, row)) & ~seen.rivalsTried;
    if (suspects == 0) {
      return null;
    }
    seen.rivalsTried |= suspects;
    List<CellStyle> found = seen.rivals.among(suspects);
    if (found.isEmpty()) {
      return null;
    }
    return new Suspicion(
        seen.rivals.firstDifference(found.getFirst()).orElseThrow(),
        "its quotes or backslashes can be read in more than one way, with different values.",
        Stream.concat(seen.rivals.among(~0).stream(), Stream.of(style))
            .map(CellStyle::advice)
            .collect(joining(", or ", "Say how the file was written: ", ".")));
  }

  private static int rivalsOfValue(CellStyle style, Rows row) {
    int start = row.valueStart;
    int end = start + row.valueLength;
    int rivals = 0;
    if (!style.escapes(row.valueIsQuoted)
        && ByteSearch.find(row.value, start, end, '\\') < end
        && !CellText.isNullMarker(row.value, start, end)) {
      rivals |= row.valueIsQuoted ? Rivals.ESCAPING_IN_QUOTES : Rivals.ESCAPING_OUTSIDE_QUOTES;
    }
    if (!row.valueIsQuoted && ByteSearch.find(row.value, start, end, '"') < end) {
      rivals |= style.hasQuotes() ? Rivals.WITHOUT_QUOTES : Rivals.WITH_QUOTES;
    }
    return rivals;
  }

  private static @Nullable Suspicion secondHeader(Watch seen, Rows row) {
    Table table = seen.table;
    if (!table.hasHeader() || row.valueLength <= 0) {
      return null;
    }
    String value = row.valueText();
    // A later file's header may have other quotes or letter case, or its columns in another order.
    boolean repeats =
        (table.names().contains(value) && row.text().contains(table.name()))
            || (value.equalsIgnoreCase(table.name()) && hasAllInAnyCase(row.text(), table.names()));
    // Or it follows a last row that had no line break. A name like "id" ends many a value.
    int before = row.valueLength - table.name().getBytes(UTF_8).length;
    boolean follows =
        table.names().size() == 1
            && value.endsWith(table.name())
            && (table.name().contains("_")
                || (seen.count > 1 && before == seen.shortest && before == seen.longest));
    if (!repeats && !follows) {
      return null;
    }
    return new Suspicion(
        row.rowOffset(), "it repeats the header, as when files are joined.", JOINED);
  }

  private static boolean hasAllInAnyCase(String row, List<String> names) {
    String lower = row.toLowerCase(Locale.ROOT);
    return names.stream().allMatch(name -> lower.contains(name.toLowerCase(Locale.ROOT)));
  }

  /**
   * Only ids with hyphens in fixed places show it: one digest is as long as two of another kind.
   */
  private static @Nullable Suspicion twoValues(Watch seen, Rows row) {
    if (!seen.isTwiceAsLong(row) || !TWO_UUIDS.matcher(row.valueText()).matches()) {
      return null;
    }
    return new Suspicion(
        row.rowOffset(),
        "it looks like two ids, as when a file with no last line break is joined to another.",
        JOINED);
  }

  /** What a database's client prints around its rows, or a script above them. */
  private static @Nullable Suspicion decoration(Watch seen, Rows row) {
    if (row.valueLength <= 0) {
      return null;
    }
    boolean isFooter = row.value[row.valueStart] == '(' && ROW_COUNT.matcher(row.text()).matches();
    if (!isFooter && !(seen.isAtTop(row) && RULE_OR_COMMENT.matcher(row.text()).matches())) {
      return null;
    }
    return new Suspicion(
        row.rowOffset(),
        "it looks like "
            + (isFooter ? "a count of the rows" : "a rule or a comment")
            + ", and not a row.",
        "Remove the line, or export the rows alone.");
  }

  /** Many whole files end without a line break, so that alone is no sign. */
  private static @Nullable Suspicion cutShort(Watch seen, Rows row) {
    RowShape shape = seen.table.shape();
    if (!row.lacksLineBreak()
        || row.valueLength <= 0
        || row.valueIsQuoted
        || shape.wanted() != shape.columns() - 1) {
      return null;
    }
    boolean even = seen.count > 1 && seen.shortest == seen.longest;
    boolean tooShort =
        row.valueLength < seen.shortest
            && (seen.count >= ENOUGH_VALUES || (even && seen.shortest >= LONG_VALUE_BYTES));
    boolean endsWithBlock =
        row.window.offsetOf(row.rowEnd) % BLOCK_BYTES == 0
            && !(even && row.valueLength == seen.longest);
    String value = row.valueText();
    List<String> others = seen.table.sample().stream().filter(v -> !v.equals(value)).toList();
    boolean isStartOfOne =
        (tooShort || lacksCommonMark(value, others)) && isSpeltLike(value, others);
    if (!isStartOfOne && !endsWithBlock) {
      return null;
    }
    return new Suspicion(
        row.rowOffset(),
        "the file ends with no line break, in a value that looks cut short.",
        "Copy the file again once it is whole. If it is whole, add the line break.");
  }

  /** A name at the end of a column of UUIDs is short, but is not the start of one. */
  private static boolean isSpeltLike(String value, List<String> others) {
    Set<Integer> kinds =
        others.stream().flatMapToInt(String::chars).mapToObj(Checks::kindOf).collect(toSet());
    return value.chars().mapToObj(Checks::kindOf).allMatch(kinds::contains);
  }

  /** One character stands for all digits, and one for each case of hex and of other letters. */
  private static int kindOf(int c) {
    if (!Character.isLetter(c)) {
      return Character.isDigit(c) ? '0' : c;
    }
    int lower = Character.digit(c, 16) >= 0 ? 'a' : 'z';
    return Character.isUpperCase(c) ? Character.toUpperCase(lower) : lower;
  }

  /** Such as an e-mail address that stops before its {@code @}, or before its domain's dot. */
  private static boolean lacksCommonMark(String value, List<String> others) {
    return others.size() >= ENOUGH_VALUES
        && Stream.of("@", "\\.", "@.*\\..", "\\.[^.]{2,}$")
            .map(mark -> Pattern.compile(mark).asPredicate())
            .anyMatch(has -> !has.test(value) && others.stream().allMatch(has));
  }
}

package dev.permacode.formats.text;

import dev.permacode.formats.Framing;
import dev.permacode.formats.Framing.Escape;
import dev.permacode.formats.Utf8;
import dev.permacode.formats.text.StyleSigns.Sign;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a cell that its writer may have meant as another value, or as none. In a dictionary of
 * UUIDs or integers the wrong reading is an invalid value, which its rule counts. There only joined
 * files are refused, since their odd values hide real ids.
 */
final class CellCheck {
  private static final String JOINED = ", as when files are joined. Give the files one by one.";
  static final String REPEATED_HEADER = "it repeats the header" + JOINED;
  private static final Pattern ROW_COUNT = Pattern.compile("\\(\\d+ rows?( affected)?\\)");
  private static final int TWO_UUIDS_BYTES = 72;
  private static final Pattern TWO_UUIDS =
      Pattern.compile("(\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}){2}");

  private final Table table;
  private final Framing framing;
  private final boolean isHeaderQuoted;

  /** The header of a lone column, or else nothing. */
  private final byte[] name;

  /** Whether nothing says if the writer quotes. */
  private final boolean mayNotQuote;

  private final TableEvidence evidence;
  private boolean isLeftToKind;

  CellCheck(Table table, TableEvidence evidence) {
    this.table = table;
    this.evidence = evidence;
    framing = table.file().framing();
    isHeaderQuoted = table.hasHeader() && table.shape().header()[0] == '"';
    mayNotQuote = framing.quote() == null && framing.escape() != Escape.SPARK && !isHeaderQuoted;
    name = table.loneName();
  }

  /** Only a writer that quotes can have written such a header. */
  boolean isHeaderQuoted() {
    return isHeaderQuoted;
  }

  /**
   * Refuses the row's value, or lets it pass.
   *
   * @param plain whether the value has nothing that {@link ByteSearch#findUnusual} finds
   */
  void check(Rows row, boolean plain) {
    if (!plain || row.valueLength == TWO_UUIDS_BYTES || endsInName(row)) {
      checkNotJoined(row);
    }
    boolean mayMatter = !plain || (mayNotQuote && row.valueIsQuoted) || isName(row);
    String problem = mayMatter && !isLeftToKind ? problemWith(row, plain) : null;
    if (problem != null) {
      isLeftToKind = table.file().options().kindGuardsValues();
      if (!isLeftToKind) {
        throw BadRow.unlessExact(problem);
      }
    }
    if (plain && !row.valueIsQuoted) {
      evidence.signs.note(Sign.BARE_VALUE, row);
    }
  }

  /** For a cell that becomes no value. */
  void checkIsARow(Rows row) {
    checkNotJoined(row);
    if (isName(row)) {
      throw BadRow.unlessExact(REPEATED_HEADER);
    }
  }

  private void checkNotJoined(Rows row) {
    if (ByteOrderMark.starts(row.value, row.valueStart, row.valueStart + row.valueLength)) {
      throw BadRow.unlessExact("the value starts with a byte order mark" + JOINED);
    }
    if (row.valueLength == TWO_UUIDS_BYTES && TWO_UUIDS.matcher(row.valueText()).matches()) {
      throw BadRow.unlessExact("it is two UUIDs" + JOINED);
    }
    if (row.valueLength > name.length && endsInName(row)) {
      if (table.name().contains("_")) {
        throw BadRow.unlessExact(REPEATED_HEADER);
      }
      evidence.gluedHeader.add(row);
    }
  }

  private @Nullable String problemWith(Rows row, boolean plain) {
    byte[] value = row.value;
    int start = row.valueStart;
    int end = start + row.valueLength;
    boolean hasSpecial = !plain && ByteSearch.findJsonEscape(value, start, end) < end;
    if ((hasSpecial || row.valueIsQuoted) && mayNotQuote && hasOpenQuotes(row, hasSpecial)) {
      return StyleSigns.OPEN_QUOTES;
    }
    if (isName(row)) {
      return REPEATED_HEADER;
    }
    if (plain) {
      return null;
    }
    for (int at = start; hasSpecial && at < end; at++) {
      byte next = value[at];
      if (next == '\\'
          && (at + 1 == end ? framing.escape() == null : mayBeEscape(row, value[at + 1]))) {
        return StyleSigns.OPEN_ESCAPE;
      }
      if (next >= 0 && next < ' ' && next != '\t' && next != '\n' && next != '\r') {
        return "the value has the control character %#04x in it, so the file may not be text. Check its format, --delimiter and --encoding."
            .formatted(next);
      }
    }
    if (!Utf8.isValid(value, start, row.valueLength)) {
      return "the value is not UTF-8, so it would get another code than the same text in UTF-8."
          + " Give the file's --encoding, such as windows-1252.";
    }
    if (value[start] == '(' && ROW_COUNT.matcher(row.text()).matches()) {
      return "it is a count of the rows. Remove the line, or export the rows alone.";
    }
    return null;
  }

  /** Whether the value is between quotes, and the delimiter is no sign that its writer quotes. */
  private boolean hasOpenQuotes(Rows row, boolean hasSpecial) {
    byte[] value = row.value;
    int start = row.valueStart;
    int end = start + row.valueLength;
    Delimiter delimiter = table.shape().delimiter();
    if (row.valueIsQuoted) {
      evidence.signs.note(Sign.QUOTED_VALUE, row);
      if (!hasSpecial && ByteSearch.find(value, start, end, delimiter.first) == end) {
        evidence.signs.note(Sign.NEEDLESS_QUOTES, row);
      }
      return !delimiter.impliesQuotes();
    }
    if (ByteSearch.find(value, start, end, '"') < end) {
      evidence.signs.note(Sign.BARE_QUOTE, row);
    }
    return end - start > 1 && value[start] == '"' && value[end - 1] == '"';
  }

  /** A writer that has quotes needs no letters, so {@code CORP\tom} is itself in a CSV file. */
  private boolean mayBeEscape(Rows row, byte next) {
    Delimiter delimiter = table.shape().delimiter();
    if (framing.escape() != null
        || CellStyle.ESCAPED.unescape(next, delimiter) == CellStyle.NO_ESCAPE) {
      return false;
    }
    if (!Character.isLetterOrDigit(next)) {
      return true;
    }
    if (isHeaderQuoted || row.valueIsQuoted || framing.quote() == Framing.Quote.DOUBLE) {
      return false;
    }
    evidence.signs.note(Sign.LETTER_ESCAPE, row);
    return !delimiter.impliesQuotes();
  }

  private boolean isName(Rows row) {
    return row.valueLength == name.length && endsInName(row);
  }

  /** In any case. A header also follows a last row that had no line break. */
  private boolean endsInName(Rows row) {
    if (name.length == 0) {
      return false;
    }
    int from = row.valueStart + row.valueLength - name.length;
    int same = 0;
    while (from >= row.valueStart
        && same < name.length
        && ((row.value[from + same] ^ name[same]) & ~('a' ^ 'A')) == 0) {
      same++;
    }
    return same == name.length;
  }
}

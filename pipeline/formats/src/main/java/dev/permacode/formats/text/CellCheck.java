package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Framing;
import dev.permacode.formats.Framing.Escape;
import dev.permacode.formats.Utf8;
import java.nio.charset.Charset;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a cell that its writer may have meant as another value, or as none. A dictionary of UUIDs
 * or integers needs none of this: the wrong reading is an invalid value, which its rule counts.
 */
final class CellCheck {
  private static final String JOINED = ", as when files are joined. Give the files one by one.";
  private static final Pattern ROW_COUNT = Pattern.compile("\\(\\d+ rows?( affected)?\\)");
  private static final int TWO_UUIDS_BYTES = 72;
  private static final Pattern TWO_UUIDS =
      Pattern.compile("(\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}){2}");

  private final Table table;
  private final Framing framing;
  private final boolean isHeaderQuoted;

  /** The header of a lone column, or else nothing. */
  private final byte[] name;

  private boolean sawQuoted;
  private boolean sawBareQuote;
  private boolean isLeftToKind;

  CellCheck(Table table) {
    this.table = table;
    framing = table.file().framing();
    isHeaderQuoted = table.hasHeader() && table.shape().header()[0] == '"';
    name = table.names().size() == 1 ? table.name().getBytes(UTF_8) : OutputStyle.NOTHING;
  }

  /** Only a writer that quotes can have written such a header. */
  boolean isHeaderQuoted() {
    return isHeaderQuoted;
  }

  /**
   * Refuses the row's value, or lets it pass.
   *
   * @param plain whether the value has nothing that {@link ByteSearch#findUnusual} finds
   * @param width of all the values before it, or 0
   */
  void check(Rows row, boolean plain, int width) {
    boolean mayMatter =
        !plain
            || (row.valueIsQuoted && !sawQuoted)
            || row.valueLength == TWO_UUIDS_BYTES
            || endsInName(row);
    String problem = mayMatter && !isLeftToKind ? problemWith(row, width) : null;
    if (problem != null) {
      isLeftToKind = table.file().options().kindGuardsValues();
      if (!isLeftToKind) {
        throw BadRow.unlessExact(problem);
      }
    }
  }

  private @Nullable String problemWith(Rows row, int width) {
    byte[] value = row.value;
    int start = row.valueStart;
    int end = start + row.valueLength;
    boolean hasSpecial = ByteSearch.findJsonEscape(value, start, end) < end;
    if ((hasSpecial || row.valueIsQuoted) && hasOpenQuotes(row)) {
      return "the value's quotes may or may not be part of it." + CellStyle.SAY_QUOTE;
    }
    for (int at = start; hasSpecial && at < end; at++) {
      byte next = value[at];
      if (next == '\\'
          && (at + 1 == end ? framing.escape() == null : mayBeEscape(row, value[at + 1]))) {
        return "a backslash in the value may or may not be an escape." + CellStyle.SAY_ESCAPE;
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
    if (wasUtf8Already(row)) {
      return "the value is UTF-8, and not " + table.file().encoding() + ". Leave out --encoding.";
    }
    if (ByteOrderMark.starts(value, start, end)) {
      return "the value starts with a byte order mark" + JOINED;
    }
    int beforeName = row.valueLength - name.length;
    if (endsInName(row) && (beforeName == 0 || beforeName == width || table.name().contains("_"))) {
      return "it repeats the header" + JOINED;
    }
    if (row.valueLength == TWO_UUIDS_BYTES && TWO_UUIDS.matcher(row.valueText()).matches()) {
      return "it is two UUIDs" + JOINED;
    }
    if (value[start] == '(' && ROW_COUNT.matcher(row.text()).matches()) {
      return "it is a count of the rows. Remove the line, or export the rows alone.";
    }
    return null;
  }

  /** Whether the value is between quotes, and nothing says if its writer quotes. */
  private boolean hasOpenQuotes(Rows row) {
    if (framing.quote() != null || framing.escape() == Escape.SPARK || isHeaderQuoted) {
      sawQuoted = true;
      return false;
    }
    int start = row.valueStart;
    int last = start + row.valueLength - 1;
    sawQuoted |=
        row.valueIsQuoted || (last > start && row.value[start] == '"' && row.value[last] == '"');
    sawBareQuote |= !row.valueIsQuoted && ByteSearch.find(row.value, start, last + 1, '"') <= last;
    return sawQuoted && (sawBareQuote || !table.shape().delimiter().impliesQuotes());
  }

  /** A writer that has quotes needs no letters, so {@code CORP\tom} is itself in a CSV file. */
  private boolean mayBeEscape(Rows row, byte next) {
    Delimiter delimiter = table.shape().delimiter();
    boolean hasQuotes =
        delimiter.impliesQuotes()
            || isHeaderQuoted
            || row.valueIsQuoted
            || framing.quote() == Framing.Quote.DOUBLE;
    return framing.escape() == null
        && CellStyle.ESCAPED.unescape(next, delimiter) != CellStyle.NO_ESCAPE
        && !(hasQuotes && Character.isLetterOrDigit(next));
  }

  private boolean wasUtf8Already(Rows row) {
    Charset encoding = table.file().encoding();
    if (encoding.equals(UTF_8) || encoding.newEncoder().maxBytesPerChar() > 1) {
      return false;
    }
    byte[] written = row.valueText().getBytes(encoding);
    return written.length < row.valueLength && Utf8.isValid(written, 0, written.length);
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

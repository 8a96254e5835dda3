package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.permacode.core.Bytes;
import dev.permacode.formats.Utf8;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What lies around the values of a flat object that the library has parsed. Most lines differ from
 * the one before only in plain values, and need no parser. Any other line is the library's.
 */
final class JsonPattern {
  private static final int NO_MATCH = -1;
  private static final int MOST_DIGITS = 100;
  private static final List<byte[]> WORDS =
      Stream.of("null", "true", "false").map(word -> word.getBytes(US_ASCII)).toList();

  /** What comes before each value, and last what ends the line. */
  private final byte[][] gaps;

  private final int wanted;

  private JsonPattern(byte[][] gaps, int wanted) {
    this.gaps = gaps;
    this.wanted = wanted;
  }

  /** Of a valid row, whose field of that number is the column. Null if it is not plain. */
  static @Nullable JsonPattern of(Rows row, int wanted) {
    byte[] bytes = row.window.bytes;
    int end = row.window.position;
    List<byte[]> gaps = new ArrayList<>();
    int at = row.rowStart;
    for (int name; (name = ByteSearch.find(bytes, at, end, '"')) < end; ) {
      int value = afterValue(bytes, name, end);
      if (value == NO_MATCH) {
        return null;
      }
      while (bytes[value] == ':' || bytes[value] == ' ') {
        value++;
      }
      gaps.add(Arrays.copyOfRange(bytes, at, value));
      at = afterValue(bytes, value, end);
      if (at == NO_MATCH || ", }".indexOf(bytes[at]) < 0) {
        return null;
      }
    }
    gaps.add(Arrays.copyOfRange(bytes, at, end));
    return bytes[end - 1] == '\n' ? new JsonPattern(gaps.toArray(byte[][]::new), wanted) : null;
  }

  /** Moves on to the next row if it fits, and says whether it did. */
  boolean read(Rows row) {
    byte[] bytes = row.window.bytes;
    int limit = row.window.limit;
    int first = row.window.position;
    int start = 0;
    int end = 0;
    int at = after(gaps[0], bytes, first, limit);
    for (int field = 0; field < gaps.length - 1 && at != NO_MATCH; field++) {
      int next = afterValue(bytes, at, limit);
      if (field == wanted) {
        start = at;
        end = next;
      }
      at = next == NO_MATCH ? next : after(gaps[field + 1], bytes, next, limit);
    }
    if (at == NO_MATCH || !Utf8.isValid(bytes, first, at - first)) {
      return false;
    }
    int quotes = bytes[start] == '"' ? 1 : 0;
    if (quotes == 0 && afterDigits(bytes, start, limit) != end) {
      return false;
    }
    row.value = bytes;
    row.valueStart = start + quotes;
    row.valueLength = end - start - 2 * quotes;
    row.rowStart = first;
    row.rowEnd = at;
    while (bytes[row.rowEnd - 1] != '}') {
      row.rowEnd--;
    }
    row.window.position = at;
    return true;
  }

  private static int after(byte[] text, byte[] bytes, int at, int limit) {
    if (text.length > limit - at) {
      return NO_MATCH;
    }
    // Most lines end in a brace and a line feed.
    boolean fits =
        text.length == 2
            ? (bytes[at] == text[0] && bytes[at + 1] == text[1])
            : Bytes.equal(text, 0, bytes, at, text.length);
    return fits ? at + text.length : NO_MATCH;
  }

  /** Passes a string with no escapes, a number with no exponent, or a word. */
  private static int afterValue(byte[] bytes, int start, int limit) {
    if (limit - start < 2) {
      return NO_MATCH;
    } else if (bytes[start] == '"') {
      int end = ByteSearch.findJsonEscape(bytes, start + 1, limit);
      return end < limit && bytes[end] == '"' ? end + 1 : NO_MATCH;
    } else if (bytes[start] > '9') {
      byte[] word = WORDS.get(bytes[start] == 'n' ? 0 : bytes[start] == 't' ? 1 : 2);
      return after(word, bytes, start, limit);
    }
    int digits = bytes[start] == '-' ? start + 1 : start;
    int end = bytes[digits] == '0' ? digits + 1 : afterDigits(bytes, digits, limit);
    boolean hasPoint = end != NO_MATCH && end < limit && bytes[end] == '.';
    return hasPoint ? afterDigits(bytes, end + 1, limit) : end;
  }

  private static int afterDigits(byte[] bytes, int start, int limit) {
    int at = ByteSearch.findNonDigit(bytes, start, limit);
    return at <= start || at - start > MOST_DIGITS ? NO_MATCH : at;
  }
}

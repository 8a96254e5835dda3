package dev.permacode.core.values;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.BytePattern;
import dev.permacode.core.strings.Strings;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;

/** The spellings of a UUID. */
public final class Uuids {
  public static final int BYTES = 16;

  static final int CHARACTERS = 36;
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  /** A bit for each place of a hyphen in the canonical text. */
  private static final long HYPHENS = 1L << 8 | 1L << 13 | 1L << 18 | 1L << 23;

  private static final String URN = "urn:uuid:";

  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = ONES << 7;

  private Uuids() {}

  /** Adds the canonical text of the 16 bytes at {@code start}. */
  public static void add(byte[] bytes, int start, Strings into) {
    int to = into.append(CHARACTERS);
    byte[] text = into.bytes();
    for (int i = 0; i < BYTES; i++) {
      if (i == 4 || i == 6 || i == 8 || i == 10) {
        text[to++] = '-';
      }
      int next = bytes[start + i];
      text[to++] = HEX_DIGITS[next >> 4 & 15];
      text[to++] = HEX_DIGITS[next & 15];
    }
  }

  /** Whether it has hyphens, and no letter in the other case. Every row is asked, so by words. */
  static boolean isText(byte[] bytes, int start, int length, boolean capitals) {
    if (length != CHARACTERS) {
      return false;
    }
    char a = capitals ? 'A' : 'a';
    long wrong =
        wrongAt(bytes, start, 0, a)
            | wrongAt(bytes, start + 8, 0xFFL | 0xFFL << 40, a)
            | wrongAt(bytes, start + 16, 0xFFL << 16 | 0xFFL << 56, a)
            | wrongAt(bytes, start + 24, 0, a)
            | wrongAt(bytes, start + 28, 0, a);
    return wrong == 0;
  }

  /** What {@link #isText} takes. */
  static BytePattern textPattern(boolean capitals) {
    BytePattern pattern = BytePattern.ofLength(CHARACTERS);
    for (int at = 0; at < CHARACTERS; at++) {
      if ((HYPHENS >> at & 1) == 0) {
        pattern.allowHex(at, capitals);
      } else {
        pattern.allowOnly(at, '-');
      }
    }
    return pattern;
  }

  /** Those of them that have the usual variant and a version, which may be 4 or must not. */
  static BytePattern versionedPattern(boolean capitals, boolean withRandom) {
    BytePattern pattern = textPattern(capitals);
    pattern.allow(14, '1', withRandom ? '4' : '3', '5', '8');
    pattern.allow(19, '8', '9', capitals ? 'A' : 'a', capitals ? 'B' : 'b');
    return pattern;
  }

  /** Not 0 unless eight bytes are hyphens where the mask has them, and hex digits elsewhere. */
  private static long wrongAt(byte[] bytes, int start, long hyphens, char a) {
    long word = Bytes.getLong(bytes, start);
    long digits = (within(word, '0', '9') | within(word, a, a + 5)) & ~word;
    return (~digits & HIGH_BITS & ~hyphens) | ((word ^ '-' * ONES) & hyphens);
  }

  /** Sets the high bit of each byte whose low seven bits are in the range. */
  private static long within(long word, int lowest, int highest) {
    long low = word & ~HIGH_BITS;
    return (low + (0x80 - lowest) * ONES) & ~(low + (0x7F - highest) * ONES);
  }

  /** For a UUID's text in one case. Only its letters have the bit above that of the case. */
  static byte[] inOtherCase(byte[] bytes, int start) {
    byte[] text = new byte[CHARACTERS];
    for (int at = 0; at < CHARACTERS; at += Long.BYTES) {
      int place = Math.min(at, CHARACTERS - Long.BYTES);
      long word = Bytes.getLong(bytes, start + place);
      Bytes.setLong(text, place, word ^ ((word & 0x40 * ONES) >>> 1));
    }
    return text;
  }

  /** Whether it has a UUID's length, with hyphens in their places and nowhere else. */
  static boolean hasHyphens(byte[] bytes, int start, int length) {
    long hyphens = 0;
    for (int at = 0; length == CHARACTERS && at < length; at++) {
      hyphens |= (bytes[start + at] == '-' ? 1L : 0) << at;
    }
    return hyphens == HYPHENS;
  }

  /** Whether 16 bytes have a UUID's version and variant, or else are no text. */
  static boolean isRaw(byte[] bytes, int start) {
    boolean raw = hasVersion(bytes, start);
    for (int at = start; !raw && at < start + BYTES; at++) {
      raw = bytes[at] >= 0 && bytes[at] < ' ';
    }
    return raw || !Cells.isUtf8(bytes, start, start + BYTES);
  }

  /** Whether a cell of 16 bytes is read as a UUID with nothing else to go by. */
  public static boolean looksRaw(String cell) {
    return isRaw(Cells.bytes(cell), 0);
  }

  static boolean hasVersion(byte[] bytes, int start) {
    return areVersionAndVariant(bytes[start + 6], bytes[start + 8]);
  }

  /** Whether it has a version where Microsoft's byte order puts it. */
  static boolean isGuid(byte[] bytes, int start) {
    return areVersionAndVariant(bytes[start + 7], bytes[start + 8]);
  }

  private static boolean areVersionAndVariant(byte first, byte second) {
    int version = (first & 0xFF) >> 4;
    return version >= 1 && version <= 8 && (second & 0xC0) == 0x80;
  }

  /** The standard text of a cell of 16 bytes, whatever they are. */
  public static String ofRaw(String cell) {
    return hyphenated(HexFormat.of().formatHex(Cells.bytes(cell)));
  }

  /** The 16 bytes of an id, given its standard text. */
  public static String rawOf(String id) {
    return Cells.of(HexFormat.of().parseHex(id.replace("-", "")));
  }

  /** The length of the prefix, or of the first of two braces, that these bytes start with; or 0. */
  static int prefixLength(byte[] bytes, int from, int to) {
    if (to - from <= URN.length()) {
      return 0;
    } else if (bytes[from] == '{') {
      return bytes[to - 1] == '}' ? 1 : 0;
    } else if (bytes[from + URN.length() - 1] == ':') {
      return URN.equalsIgnoreCase(new String(bytes, from, URN.length(), US_ASCII))
          ? URN.length()
          : 0;
    }
    // MySQL and PostgreSQL print bytes so.
    return (bytes[from] == '0' || bytes[from] == '\\') && (bytes[from + 1] | ' ') == 'x' ? 2 : 0;
  }

  static Optional<String> standard(String cell) {
    if (cell.length() == BYTES) {
      return looksRaw(cell) ? Optional.of(ofRaw(cell)) : Optional.empty();
    }
    String text = bare(cell).toLowerCase(Locale.ROOT);
    byte[] bytes = Cells.bytes(text.length() == 2 * BYTES ? hyphenated(text) : text);
    return isText(bytes, 0, bytes.length, false) ? Optional.of(Cells.of(bytes)) : Optional.empty();
  }

  private static String bare(String cell) {
    String text = Cells.unquoted(Cells.unpadded(cell));
    int prefix = prefixLength(Cells.bytes(text), 0, text.length());
    return text.substring(prefix, text.length() - (prefix == 1 ? 1 : 0));
  }

  private static String hyphenated(String digits) {
    StringBuilder text = new StringBuilder(CHARACTERS).append(digits);
    return text.insert(20, '-').insert(16, '-').insert(12, '-').insert(8, '-').toString();
  }

  /** The form that a UUID's cell has, if it has any. */
  static Form formOf(String cell) {
    if (cell.length() == BYTES) {
      return new Form("", "", BYTES, false, 0);
    }
    String id = bare(cell);
    int start = cell.lastIndexOf(id);
    return new Form(
        cell.substring(0, start),
        cell.substring(start + id.length()),
        id.length() == CHARACTERS ? 0 : id.length(),
        !id.equals(id.toLowerCase(Locale.ROOT)),
        0);
  }

  static String write(String id, Form form) {
    if (form.digits() == BYTES) {
      String raw = rawOf(id);
      return looksRaw(raw) ? raw : id;
    }
    String text = form.digits() == 0 ? id : id.replace("-", "");
    return form.before() + (form.capitals() ? text.toUpperCase(Locale.ROOT) : text) + form.after();
  }
}

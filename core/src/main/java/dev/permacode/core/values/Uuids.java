package dev.permacode.core.values;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Strings;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/** The spellings of a UUID. */
public final class Uuids {
  public static final int BYTES = 16;

  private static final int CHARACTERS = 36;
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  /** A bit for each place of a hyphen in the canonical text. */
  private static final long HYPHENS = 1L << 8 | 1L << 13 | 1L << 18 | 1L << 23;

  /** From RFC 9562, and from the ways in which MySQL and PostgreSQL print bytes. */
  private static final List<String> PREFIXES = List.of("urn:uuid:", "0x", "\\x");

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

  /** A word at a time, since a dictionary of UUIDs asks this of every row. */
  static boolean isCanonical(byte[] bytes, int start, int length) {
    return length == CHARACTERS
        && (bytes[start + 8] == '-' && bytes[start + 13] == '-')
        && (bytes[start + 18] == '-' && bytes[start + 23] == '-')
        && digitsAt(bytes, start)
                + digitsAt(bytes, start + 8)
                + digitsAt(bytes, start + 16)
                + digitsAt(bytes, start + 24)
            == 28
        && digitsAt(bytes, start + 28) == 8;
  }

  /** How many of eight bytes are hex digits in lower case. */
  private static int digitsAt(byte[] bytes, int start) {
    long word = Bytes.getLong(bytes, start);
    return Long.bitCount((within(word, '0', '9') | within(word, 'a', 'f')) & ~word & HIGH_BITS);
  }

  /** Sets the high bit of each byte whose low seven bits are in the range. */
  private static long within(long word, char lowest, char highest) {
    long low = word & ~HIGH_BITS;
    return (low + (0x80 - lowest) * ONES) & ~(low + (0x7F - highest) * ONES);
  }

  static boolean addCanonical(Strings cells, int row, Strings into) {
    String cell = Cells.of(cells, row);
    // Byte 8 of a standard UUID has its top bit set, so 16 plain characters are something else.
    if (cell.length() == BYTES && !Cells.isWithin(cell, ' ', '~')) {
      add(cells.bytes(), cells.start(row), into);
      return true;
    }
    String text = bare(cell);
    boolean hyphens = text.length() == CHARACTERS;
    if (!hyphens && text.length() != 2 * BYTES) {
      return false;
    }
    byte[] bytes = new byte[BYTES];
    for (int at = 0, digits = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      boolean hyphen = hyphens && (HYPHENS >> at & 1) != 0;
      if (hyphen ? next != '-' : !HexFormat.isHexDigit(next)) {
        return false;
      } else if (!hyphen) {
        int pair = digits++ / 2;
        bytes[pair] = (byte) (bytes[pair] << 4 | HexFormat.fromHexDigit(next));
      }
    }
    add(bytes, 0, into);
    return true;
  }

  private static String bare(String cell) {
    String text = Cells.unquoted(Cells.unpadded(cell)).toLowerCase(Locale.ROOT);
    if (text.startsWith("{") && text.endsWith("}")) {
      return text.substring(1, text.length() - 1);
    }
    for (String prefix : PREFIXES) {
      if (text.startsWith(prefix)) {
        return text.substring(prefix.length());
      }
    }
    return text;
  }
}

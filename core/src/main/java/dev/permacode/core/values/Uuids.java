package dev.permacode.core.values;

import static java.nio.charset.StandardCharsets.US_ASCII;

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

  /** For each byte: 0 for a canonical digit, 1 for a hyphen, and 2 for any other. */
  private static final byte[] CLASSES = new byte[256];

  static {
    for (int next = 0; next < CLASSES.length; next++) {
      boolean digit = HexFormat.isHexDigit(next) && !Character.isUpperCase(next);
      CLASSES[next] = (byte) (digit ? 0 : next == '-' ? 1 : 2);
    }
  }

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

  static boolean isCanonical(byte[] bytes, int start, int length) {
    if (length != CHARACTERS) {
      return false;
    }
    long wrong = 0;
    for (int i = 0; i < CHARACTERS; i++) {
      wrong |= CLASSES[bytes[start + i] & 0xFF] ^ (HYPHENS >> i & 1);
    }
    return wrong == 0;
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
      int expected = hyphens ? (int) (HYPHENS >> at & 1) : 0;
      if (next >= CLASSES.length || CLASSES[next] != expected) {
        return false;
      } else if (expected == 0) {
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

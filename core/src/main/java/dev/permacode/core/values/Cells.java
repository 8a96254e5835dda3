package dev.permacode.core.values;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.strings.Strings;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * A cell as a string with one character for each byte, so that patterns can look at any bytes and
 * lose none.
 */
public final class Cells {
  private static final int MOST_BYTES_SHOWN = 60;

  private static final String PAD =
      "(?:[\\x00- ]|\\xC2\\xA0|\\xE2\\x80\\x8B|\\xEF\\xBB\\xBF){1,128}+";
  private static final Pattern PADDING = Pattern.compile("^" + PAD + "|" + PAD + "\\z");

  private Cells() {}

  public static String of(Strings cells, int row) {
    return new String(cells.bytes(), cells.start(row), cells.length(row), ISO_8859_1);
  }

  public static String of(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  public static String ofText(String text) {
    return of(text.getBytes(UTF_8));
  }

  public static byte[] bytes(String cell) {
    return cell.getBytes(ISO_8859_1);
  }

  public static void add(String cell, Strings into) {
    into.add(bytes(cell), 0, cell.length());
  }

  /** The cell read as UTF-8, with U+FFFD for what is not. */
  public static String text(String cell) {
    return new String(bytes(cell), UTF_8);
  }

  /** Whether the cell is UTF-8 that a person could read. */
  public static boolean isText(String cell) {
    String text = text(cell);
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) == '\uFFFD' || Character.isISOControl(text.charAt(at))) {
        return false;
      }
    }
    return true;
  }

  /** Without the spaces, zero bytes and other control bytes at its ends. */
  public static String unpadded(String cell) {
    return cell.trim();
  }

  /** Without its quotes, and any padding on either side of them, even what is invisible. */
  public static String stripped(String cell) {
    return PADDING.matcher(unquoted(PADDING.matcher(cell).replaceAll(""))).replaceAll("");
  }

  public static String unquoted(String cell) {
    int quote = openingQuote(bytes(cell), 0, cell.length());
    return quote == 0 ? cell : cell.substring(quote, cell.length() - 1);
  }

  /**
   * The length of what JSON, SQL, Python's bytes or Excel's formulas put before a string, if these
   * bytes are in such quotes; or else 0. One byte closes them.
   */
  static int openingQuote(byte[] bytes, int from, int to) {
    int last = to - from < 2 ? 0 : bytes[to - 1];
    if (last != '"' && last != '\'') {
      return 0;
    } else if (bytes[from] == last) {
      return 1;
    }
    return to - from > 2 && bytes[from] == (last == '"' ? '=' : 'b') && bytes[from + 1] == last
        ? 2
        : 0;
  }

  /** Whether each byte that starts a character of UTF-8 is followed by as many as it says. */
  static boolean isUtf8(byte[] bytes, int from, int to) {
    int owed = 0;
    for (int at = from; at < to; at++) {
      int ones = Integer.numberOfLeadingZeros(~bytes[at] << 24);
      if ((ones == 1) != (owed > 0) || ones > 4) {
        return false;
      }
      owed = ones == 1 ? owed - 1 : Math.max(0, ones - 1);
    }
    return owed == 0;
  }

  /** For a message: cut short, and with nothing that a terminal would act on. */
  public static String show(String cell) {
    String more = cell.length() > MOST_BYTES_SHOWN ? "..." : "";
    if (!isText(unpadded(cell))) {
      byte[] bytes = bytes(cell);
      int shown = Math.min(bytes.length, MOST_BYTES_SHOWN);
      return "0x" + HexFormat.of().formatHex(bytes, 0, shown) + more;
    }
    String start = text(cell.substring(0, Math.min(cell.length(), MOST_BYTES_SHOWN)));
    return '"' + start.replace("\0", "\\0").replaceAll("[\\p{Cc}\\p{Cf}]", "?") + more + '"';
  }
}

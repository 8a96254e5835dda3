package dev.permacode.core.values;

import java.util.Set;
import java.util.stream.Stream;

/** Texts that tools write for a null, and that would make all of the null rows one user. */
final class NullMarkers {
  /** From databases, Hive, programs, pandas and spreadsheets. */
  private static final Set<String> SIGNS =
      Set.of(
          "\\N",
          "\\\\N",
          "NULL",
          "null",
          "(null)",
          "<null>",
          "[NULL]",
          "NaN",
          "<NA>",
          "#N/A",
          "\"\"",
          "<nil>",
          "[object Object]",
          "#NULL!",
          "#VALUE!",
          "#REF!",
          "#NAME?");

  /** From Python, R and JavaScript. In a column of words they are words, as NA is Namibia. */
  static final Set<String> WORDS = Set.of("None", "nan", "NA", "N/A", "n/a", "undefined");

  /** For each byte, a bit for the length of each marker that starts, or ends, with it. */
  private static final int[] BY_FIRST = new int[256];

  private static final int[] BY_LAST = new int[256];

  static {
    for (String marker : Stream.concat(SIGNS.stream(), WORDS.stream()).toList()) {
      BY_FIRST[marker.charAt(0)] |= 1 << marker.length();
      BY_LAST[marker.charAt(marker.length() - 1)] |= 1 << marker.length();
    }
  }

  private NullMarkers() {}

  /** Quick, and true for few values that are not markers. There must be a byte. */
  static boolean mayBeOne(byte[] bytes, int start, int end) {
    int lengths = BY_FIRST[bytes[start] & 0xFF] & BY_LAST[bytes[end - 1] & 0xFF];
    return end - start < Integer.SIZE && (lengths >> (end - start) & 1) != 0;
  }

  static boolean isOne(String cell) {
    return cell.isBlank() || SIGNS.contains(cell) || WORDS.contains(cell);
  }
}

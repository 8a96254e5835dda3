package dev.permacode.core.values;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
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

  /** In a case that is not listed above, these may be names, as Nat and Null are. */
  private static final Set<String> IN_ANY_CASE =
      Stream.of(SIGNS, WORDS, Set.of("nil", "NaT"))
          .flatMap(Set::stream)
          .filter(marker -> !marker.startsWith("\\"))
          .map(marker -> marker.toLowerCase(Locale.ROOT))
          .collect(Collectors.toUnmodifiableSet());

  /** For each byte, a bit for the length of each marker that starts, or ends, with it. */
  private static final int[] BY_FIRST = new int[256];

  private static final int[] BY_LAST = new int[256];

  static {
    for (String marker : Stream.concat(SIGNS.stream(), IN_ANY_CASE.stream()).toList()) {
      for (String text : List.of(marker, marker.toUpperCase(Locale.ROOT))) {
        BY_FIRST[text.charAt(0)] |= 1 << text.length();
        BY_LAST[text.charAt(text.length() - 1)] |= 1 << text.length();
      }
    }
  }

  private NullMarkers() {}

  /** Quick, and true for few values that are not markers. There must be a byte. */
  static boolean mayBeOne(byte[] bytes, int start, int end) {
    int lengths = BY_FIRST[bytes[start] & 0xFF] & BY_LAST[bytes[end - 1] & 0xFF];
    return end - start < Integer.SIZE && (lengths >> (end - start) & 1) != 0;
  }

  static boolean isOne(String cell) {
    return cell.isBlank()
        || SIGNS.contains(cell)
        || IN_ANY_CASE.contains(cell.toLowerCase(Locale.ROOT));
  }

  static boolean mayBeName(String marker) {
    return !marker.isEmpty()
        && marker.chars().allMatch(Character::isLetter)
        && !SIGNS.contains(marker)
        && !WORDS.contains(marker);
  }
}

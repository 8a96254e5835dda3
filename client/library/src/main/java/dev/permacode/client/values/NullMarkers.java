package dev.permacode.client.values;

import dev.permacode.client.values.Check.Finding;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Wording;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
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
  private static final Set<String> WORDS = Set.of("None", "nan", "NA", "N/A", "n/a", "undefined");

  private static final Pattern WORD = Pattern.compile("[^0-9@]+");
  private static final Pattern SHORT_CODE = Pattern.compile("[0-9A-Za-z_-]{1,5}");

  /** More than the letters alone, or the digits of hex. */
  private static final int LEAST_RADIX = 30;

  /** For each byte, a bit for the length of each marker that starts, or ends, with it. */
  private static final int[] BY_FIRST = new int[256];

  private static final int[] BY_LAST = new int[256];

  static {
    Stream.concat(SIGNS.stream(), WORDS.stream())
        .forEach(
            marker -> {
              BY_FIRST[marker.charAt(0)] |= 1 << marker.length();
              BY_LAST[marker.charAt(marker.length() - 1)] |= 1 << marker.length();
            });
    BY_FIRST[' '] = BY_LAST[' '] = ~0;
  }

  private NullMarkers() {}

  /** Quick, and true for few values that are not markers. */
  static boolean mayBeOne(byte[] bytes, int start, int length) {
    if (length == 0 || length >= Integer.SIZE) {
      return length == 0;
    }
    int lengths = BY_FIRST[bytes[start] & 0xFF] & BY_LAST[bytes[start + length - 1] & 0xFF];
    return (lengths >> length & 1) != 0;
  }

  static boolean isOne(String value) {
    return isBlank(value) || SIGNS.contains(value) || WORDS.contains(value);
  }

  private static boolean isBlank(String value) {
    return value.chars().allMatch(c -> c == ' ');
  }

  static Optional<Finding> check(Evidence evidence, Wording wording) {
    return evidence.oddities().stream()
        .filter(cell -> isOne(cell.value()) && !belongs(cell.value(), evidence))
        .findFirst()
        .map(
            cell ->
                new Finding(
                    cell,
                    describe(cell.value())
                        + " is how some tools write a null, and would get a code like any id.",
                    wording.makeNull(Cells.text(cell.value()))));
  }

  private static String describe(String marker) {
    if (marker.isEmpty()) {
      return "the empty string \"\"";
    }
    return isBlank(marker) ? "a value of only spaces" : "the value " + marker;
  }

  /** Whether the rest of the column shows that the marker is a value like the others. */
  private static boolean belongs(String marker, Evidence evidence) {
    if (isBlank(marker)) {
      return !evidence.emptyMayBeNull();
    }
    List<String> others =
        evidence.sample().stream().map(Cell::value).filter(value -> !isOne(value)).toList();
    boolean amongWords =
        2 * others.stream().filter(WORD.asMatchPredicate()).count() > others.size();
    return (WORDS.contains(marker) && amongWords) || isCounted(marker, others);
  }

  /** A counter in base 36 or 62 spells every short word in its turn. */
  private static boolean isCounted(String marker, List<String> others) {
    return SHORT_CODE.matcher(marker).matches()
        && others.stream().allMatch(SHORT_CODE.asMatchPredicate())
        && others.stream().anyMatch(value -> value.length() >= marker.length())
        && others.stream().anyMatch(value -> value.length() <= "NULL".length())
        && others.stream().map(value -> value.charAt(value.length() - 1)).distinct().count()
            >= LEAST_RADIX;
  }
}

package dev.permacode.client;

import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.ValueKind;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Counts the held strings that a new kind would take for invalid, so that their rows would lose
 * their codes. Not thread-safe.
 */
final class InvalidStrings {
  private static final int SHOWN = 5;

  /**
   * More than this share of a dictionary is no junk, so the refusal offers no way to give it up.
   */
  private static final Fraction MOST_JUNK = Fraction.parse("10%");

  private final SortedMap<Long, String> firstByCode = new TreeMap<>();
  private long count;

  void add(long code, String cell) {
    count++;
    keepIfFirst(code, cell);
  }

  void addAll(InvalidStrings more) {
    count += more.count;
    more.firstByCode.forEach(this::keepIfFirst);
  }

  private void keepIfFirst(long code, String cell) {
    firstByCode.put(code, cell);
    if (firstByCode.size() > SHOWN) {
      firstByCode.remove(firstByCode.lastKey());
    }
  }

  void refuseIfTooMany(Snapshot version, ValueKind kind, Fraction mayGiveUp) {
    if (mayGiveUp.allows(count, version.count())) {
      return;
    }
    String waysToGiveUp =
        count <= SHOWN
            ? " If they are junk, name each with --null in the same alter."
            : MOST_JUNK.allows(count, version.count())
                ? " If they are all junk, add --max-invalid %s to the same alter."
                    .formatted(Fraction.roundedUp(count, version.count()))
                : "";
    throw KindAudit.refusal(
        String.format(
            Locale.ROOT,
            "--as %s can't read %,d of the %,d strings in %s, so their rows would lose their codes: %s%s.%s"
                + " To take every string as it is, use --as bytes.",
            kind,
            count,
            version.count(),
            version,
            firstByCode.entrySet().stream()
                .map(each -> Cells.show(each.getValue()) + " (code " + each.getKey() + ")")
                .collect(Collectors.joining(", ")),
            count > SHOWN ? ", and more" : "",
            waysToGiveUp));
  }
}

package dev.permacode.monitor;

import dev.permacode.core.Durations;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;

/** Numbers as people read them. */
final class Words {
  private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB", "EB");

  private Words() {}

  static String exact(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** Such as "25.3 million". */
  static String rounded(long number) {
    NumberFormat format = NumberFormat.getCompactNumberInstance(Locale.US, NumberFormat.Style.LONG);
    format.setMaximumFractionDigits(1);
    return number < 1_000_000 ? exact(number) : format.format(number);
  }

  static String bytes(long bytes) {
    int unit = bytes < 1000 ? 0 : (int) (Math.log10((double) bytes) / 3);
    return String.format(
        Locale.ROOT,
        unit == 0 ? "%.0f %s" : "%.1f %s",
        bytes / Math.pow(1000, unit),
        BYTE_UNITS.get(unit));
  }

  static String millis(long millis) {
    if (millis < 1000) {
      return millis + " ms";
    }
    return millis < 60_000
        ? String.format(Locale.ROOT, "%.1f s", millis / 1e3)
        : Durations.rough(millis / 1000);
  }

  /** Without the sign, so that it also does for a length in CSS. */
  static String percent(long part, long whole) {
    return String.format(Locale.ROOT, "%.1f", 100.0 * part / Math.max(1, whole));
  }
}

package dev.permacode.cli.support;

import dev.permacode.core.PermacodeException;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lengths of time as users write and read them. */
public final class Times {
  private Times() {}

  /** Reads seconds, or a number with one of the units ms, s, m, h and d. */
  public static Duration parse(String text) {
    Matcher parts = Pattern.compile("([0-9]{1,9}(?:\\.[0-9]+)?)(ms|s|m|h|d|)").matcher(text);
    long millis =
        parts.matches() ? Math.round(Double.parseDouble(parts.group(1)) * unit(parts.group(2))) : 0;
    if (millis == 0) {
      throw PermacodeException.invalid("write seconds above 0, or a time such as 500ms, 5m or 2h.");
    }
    // Deadlines are counted in nanoseconds, which must not overflow.
    return Duration.ofMillis(Math.min(millis, Duration.ofDays(3650).toMillis()));
  }

  private static long unit(String name) {
    return switch (name) {
      case "ms" -> 1;
      case "m" -> 60_000;
      case "h" -> 3_600_000;
      case "d" -> 86_400_000;
      default -> 1_000;
    };
  }

  /** In UTC, to the second. Null for 0, which stands for a time that is not known. */
  public static @Nullable String instant(long millisSince1970) {
    return millisSince1970 == 0 ? null : Instant.ofEpochSecond(millisSince1970 / 1000).toString();
  }

  public static double seconds(Duration time) {
    return time.toMillis() / 1e3;
  }

  public static Duration since(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}

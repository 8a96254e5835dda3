package dev.permacode.formats;

import static java.time.ZoneOffset.UTC;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times as the names of groups. Bitmaps are merged by those, so the text must never change. */
public final class Times {
  private static final Pattern ISO =
      Pattern.compile(
          "((?:\\d{4}|[+-]\\d{4,9})-\\d\\d-\\d\\d)(?:[T ](\\d\\d:[\\d:.]{2,15})"
              + " ?(UTC|GMT|Z|[+-][\\d:]{2,5}|[A-Z]\\w+/[\\w/+-]{1,40})?)?");

  private Times() {}

  /** Such as {@code 2026-01-05 07:00:00}, in UTC, with any fraction of a second. */
  public static String text(Instant time) {
    return ISO_LOCAL_DATE_TIME.format(LocalDateTime.ofInstant(time, UTC)).replace('T', ' ');
  }

  /** The text of any usual spelling. */
  public static Optional<String> canonical(String spelling) {
    return inUtc(spelling).map(time -> text(time.toInstant(UTC)));
  }

  /** Whether a spelling that {@link #inUtc} reads has no time of day. */
  public static boolean isDate(String spelling) {
    return !spelling.contains(":");
  }

  /**
   * Reads any usual spelling. A date is its midnight, and a time with no zone is in UTC. A year
   * beyond four digits has a sign, as {@link #text} writes it.
   */
  public static Optional<LocalDateTime> inUtc(String spelling) {
    Matcher parts = ISO.matcher(spelling);
    if (!parts.matches()) {
      return Optional.empty();
    }
    try {
      LocalTime time = parts.group(2) == null ? LocalTime.MIN : LocalTime.parse(parts.group(2));
      ZoneId zone = parts.group(3) == null ? UTC : ZoneId.of(parts.group(3));
      LocalDateTime local = LocalDate.parse(parts.group(1)).atTime(time);
      // The hour in which clocks go back has two instants.
      List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
      return offsets.size() == 1
          ? Optional.of(LocalDateTime.ofInstant(local.toInstant(offsets.getFirst()), UTC))
          : Optional.empty();
    } catch (DateTimeException noSuchTime) {
      return Optional.empty();
    }
  }
}

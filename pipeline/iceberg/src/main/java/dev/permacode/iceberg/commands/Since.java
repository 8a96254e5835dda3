package dev.permacode.iceberg.commands;

import dev.permacode.formats.Times;
import dev.permacode.iceberg.mirror.Bound;
import dev.permacode.pipeline.support.UsageException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** What {@code --since} says: all rows, those from some time on, or those of the last so long. */
public record Since(@Nullable Instant time, @Nullable Duration duration, boolean isGiven) {
  public static final Since UNSAID = new Since(null, null, false);

  private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,5})([hd])");

  public static Since parse(String text) {
    Matcher length = DURATION.matcher(text);
    if (text.equalsIgnoreCase("all")) {
      return new Since(null, null, true);
    } else if (length.matches()) {
      return new Since(
          null,
          Duration.of(
              Long.parseLong(length.group(1)),
              length.group(2).equals("h") ? ChronoUnit.HOURS : ChronoUnit.DAYS),
          true);
    }
    String canonical =
        Times.canonical(text)
            .orElseThrow(
                () ->
                    new UsageException(
                        "--since takes hours or days such as 36h or 20d, a time in UTC such as 2026-01-31 or 2026-01-31T07:00, or all."));
    return new Since(
        LocalDateTime.parse(canonical.replace(' ', 'T')).toInstant(ZoneOffset.UTC), null, true);
  }

  boolean isAll() {
    return time == null && duration == null;
  }

  /** For a column of this type. A duration reaches back to the start of a partition. */
  Bound boundOf(int fieldId, Type type, TimePartition.Grain grain, Instant now) {
    if (duration != null) {
      return new Bound(
          fieldId, TimePartition.valueOf(type, grain.startOf(now.minus(duration))), true);
    }
    return time == null ? Bound.ALL : new Bound(fieldId, TimePartition.valueOf(type, time));
  }
}

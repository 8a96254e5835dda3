package dev.permacode.iceberg.commands;

import dev.permacode.formats.Times;
import dev.permacode.pipeline.support.UsageException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What {@code --since} says: all rows, those from some time on, or those of the last so long. */
public record Since(@Nullable Instant time, @Nullable Duration duration) {
  public static final Since ALL = new Since(null, null);

  private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,5})([hd])");

  public static Since parse(String text) {
    Matcher length = DURATION.matcher(text);
    if (text.equalsIgnoreCase("all")) {
      return ALL;
    } else if (length.matches()) {
      return new Since(
          null,
          Duration.of(
              Long.parseLong(length.group(1)),
              length.group(2).equals("h") ? ChronoUnit.HOURS : ChronoUnit.DAYS));
    }
    String canonical =
        Times.canonical(text)
            .orElseThrow(
                () ->
                    new UsageException(
                        "--since takes hours or days such as 36h or 20d, a time in UTC such as 2026-01-31 or 2026-01-31T07:00, or all."));
    return new Since(
        LocalDateTime.parse(canonical.replace(' ', 'T')).toInstant(ZoneOffset.UTC), null);
  }

  boolean isAll() {
    return equals(ALL);
  }

  /**
   * A duration reaches back to the start of a partition. If the job has not run for longer than
   * that, it reaches back to what the job last saw, or the time between would never be taken in.
   */
  Optional<Instant> start(
      TimePartition.Grain grain, Instant now, Supplier<Optional<Instant>> lastSeen) {
    if (duration == null) {
      return Optional.ofNullable(time);
    }
    Instant usual = now.minus(duration);
    return Optional.of(grain.startOf(lastSeen.get().filter(usual::isAfter).orElse(usual)));
  }
}

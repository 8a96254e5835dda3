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
   * What this stands for in one run.
   *
   * @param start from when the target is to match its source
   * @param reach from when it is at least to gain the source's rows
   */
  record Span(Instant start, Instant reach) {}

  /**
   * A duration reaches back to the start of a partition. Rows may have come in time for partitions
   * that have left it since the job last saw the source, so those are still added.
   */
  Optional<Span> span(
      TimePartition.Grain grain, Instant now, Supplier<Optional<Instant>> lastSeen) {
    if (duration == null) {
      return Optional.ofNullable(time).map(fixed -> new Span(fixed, fixed));
    }
    Instant seen = lastSeen.get().filter(now::isAfter).orElse(now);
    return Optional.of(
        new Span(grain.startOf(now.minus(duration)), grain.startOf(seen.minus(duration))));
  }
}

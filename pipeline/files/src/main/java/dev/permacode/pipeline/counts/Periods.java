package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Times;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The stretch of time that a cell of a column of times stands for. A bitmap of a day has no hours,
 * so a condition that cuts through a day could only be answered with other hours than it asks for.
 */
enum Periods {
  YEAR(ChronoUnit.YEARS),
  MONTH(ChronoUnit.MONTHS),
  DAY(ChronoUnit.DAYS),
  HOUR(ChronoUnit.HOURS);

  private final ChronoUnit unit;

  Periods(ChronoUnit unit) {
    this.unit = unit;
  }

  /** Refuses a condition that takes only part of one of these cells' periods. */
  static void checkNoneIsCut(Condition condition, Collection<String> cells) {
    Optional<String> problem = problemOf(condition, cells);
    if (problem.isPresent()) {
      throw PermacodeException.invalid(problem.get());
    }
  }

  static Optional<String> problemOf(Condition condition, Collection<String> cells) {
    List<String> values = timesAmong(condition.values());
    if (values.isEmpty()) {
      return Optional.empty();
    }
    List<String> times = timesAmong(cells);
    return of(condition.column(), times)
        .flatMap(
            periods ->
                values.stream()
                    .flatMap(value -> periods.problemOf(condition, value, times).stream())
                    .findFirst());
  }

  private static List<String> timesAmong(Collection<String> texts) {
    return texts.stream().filter(it -> Times.inUtc(it).isPresent()).toList();
  }

  private static LocalDateTime timeOf(String text) {
    return Times.inUtc(text).orElseThrow();
  }

  /** A name such as {@code ts_month} tells, and otherwise the cells. It is empty for instants. */
  private static Optional<Periods> of(String column, List<String> cells) {
    List<Periods> possible =
        Stream.of(values())
            .filter(it -> cells.stream().map(Periods::timeOf).allMatch(it::startsAt))
            .toList();
    String name = "_" + column.toLowerCase(Locale.ROOT);
    // One midnight may as well be an hour.
    boolean mayBeDays = cells.size() > 1 || cells.stream().allMatch(Times::isDate);
    return Stream.concat(
            possible.stream().filter(it -> name.endsWith("_" + it.word())),
            possible.stream().filter(it -> it == HOUR || (it == DAY && mayBeDays)))
        .findFirst();
  }

  private Optional<String> problemOf(Condition condition, String value, List<String> cells) {
    LocalDateTime time = timeOf(value);
    boolean isEquality = !condition.isOnOrder();
    String shown = Columns.show(condition.toString());
    if (this == HOUR && isEquality && Times.isDate(value)) {
      return cells.stream()
          .map(Periods::timeOf)
          .filter(cell -> !DAY.startsAt(cell) && DAY.startOf(cell).equals(time))
          .findAny()
          .map(
              _ ->
                  "The cells of %2$s are hours, so %1$s would go by that day's first hour alone. For the whole day, give bounds, as in %2$s>=%3$s and %2$s<%4$s."
                      .formatted(shown, condition.column(), value, time.toLocalDate().plusDays(1)));
    }
    LocalDateTime start = startOf(time);
    if (startsAt(time)
        || (!isEquality && endsAt(condition, value))
        || cells.stream().map(Periods::timeOf).noneMatch(start::equals)) {
      return Optional.empty();
    }
    return Optional.of(
        "The time in %s lies inside the %s that starts at %s UTC, and the bitmaps have only whole %ss. Give a time at which one starts, or sum the rows up by a shorter period."
            .formatted(shown, word(), Times.text(start.toInstant(ZoneOffset.UTC)), word()));
  }

  /** As {@code <=2026-01-31} does for a month, and {@code <=2026-01-31T23:59} for a day too. */
  private boolean endsAt(Condition condition, String value) {
    LocalDateTime time = timeOf(value);
    return Times.isDate(value)
        ? List.of("<=", ">").contains(condition.operator()) && startsAt(time.plusDays(1))
        : isInLastMinute(time);
  }

  boolean isInLastMinute(LocalDateTime time) {
    return startsAt(time.truncatedTo(ChronoUnit.MINUTES).plusMinutes(1));
  }

  boolean startsAt(LocalDateTime time) {
    return startOf(time).equals(time);
  }

  private LocalDateTime startOf(LocalDateTime time) {
    return switch (this) {
      case YEAR -> DAY.startOf(time).withDayOfYear(1);
      case MONTH -> DAY.startOf(time).withDayOfMonth(1);
      case DAY, HOUR -> time.truncatedTo(unit);
    };
  }

  private String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}

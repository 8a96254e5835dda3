package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Times;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Such as {@code dt=2026-09-01..2026-09-30}: days, hours or integers, each of which must have a
 * table. A step is counted from 1970, or from 0.
 */
public record RequiredRange(String column, Unit unit, long first, long last) {
  private static final Pattern FORM =
      Pattern.compile("\\s*([^=]*[^=\\s])\\s*=\\s*(.+?)(?:\\.\\.(.+?))?\\s*");
  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern INTEGER = Pattern.compile("\\d{1,15}");
  private static final int HOURS_A_DAY = 24;
  static final int MOST_STEPS = 1_000_000;

  public enum Unit {
    DAY,
    HOUR,
    INTEGER
  }

  public static RequiredRange parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (parts.matches()) {
      String from = parts.group(2);
      String to = Objects.requireNonNullElse(parts.group(3), from);
      Unit unit = unitOf(from);
      OptionalLong first = stepOf(unit, from);
      OptionalLong last = unit == unitOf(to) ? stepOf(unit, to) : OptionalLong.empty();
      if (first.isPresent() && last.isPresent() && first.getAsLong() <= last.getAsLong()) {
        if (unit == Unit.HOUR) {
          checkWholeHours(Times.inUtc(from).orElseThrow(), Times.inUtc(to).orElseThrow());
        }
        return new RequiredRange(parts.group(1), unit, first.getAsLong(), last.getAsLong());
      }
    }
    throw PermacodeException.invalid(
        "write a column and a rising range of days, hours or integers, as in dt=2026-09-01..2026-09-30, at=2026-09-01T07:00..2026-09-01T18:00 or hour=0..23.");
  }

  private static Unit unitOf(String bound) {
    if (INTEGER.matcher(bound).matches()) {
      return Unit.INTEGER;
    }
    return DATE.matcher(bound).matches() ? Unit.DAY : Unit.HOUR;
  }

  private static OptionalLong stepOf(Unit unit, String cell) {
    if (unit == Unit.INTEGER) {
      return INTEGER.matcher(cell).matches()
          ? OptionalLong.of(Long.parseLong(cell))
          : OptionalLong.empty();
    }
    return Times.inUtc(cell).stream()
        .mapToLong(
            time -> {
              long day = time.toLocalDate().toEpochDay();
              return unit == Unit.DAY ? day : day * HOURS_A_DAY + time.getHour();
            })
        .findAny();
  }

  private static void checkWholeHours(LocalDateTime from, LocalDateTime to) {
    if (!Periods.HOUR.startsAt(from)
        || !(Periods.HOUR.startsAt(to) || Periods.HOUR.isInLastMinute(to))) {
      throw PermacodeException.invalid(
          "a range of hours goes by whole hours in UTC, and this one starts or ends inside one. For shorter periods, require the hours around them, and choose among those with --where.");
    }
  }

  long steps() {
    return last - first + 1;
  }

  /** Which of its steps the cell is in, from 0, or -1. */
  int placeOf(String cell) {
    return stepOf(unit, cell).stream()
        .filter(step -> step >= first && step <= last)
        .mapToInt(step -> (int) (step - first))
        .findAny()
        .orElse(-1);
  }

  /** A name that it can't read may stand for any step, as may a day among hours. */
  boolean rulesOut(String cell) {
    boolean isCoarser = unit == Unit.HOUR && DATE.matcher(cell).matches();
    return !isCoarser && stepOf(unit, cell).isPresent() && placeOf(cell) < 0;
  }

  String textAt(long place) {
    long step = first + place;
    return switch (unit) {
      case INTEGER -> Long.toString(step);
      case DAY -> LocalDate.ofEpochDay(step).toString();
      case HOUR ->
          "%sT%02d:00"
              .formatted(
                  LocalDate.ofEpochDay(Math.floorDiv(step, HOURS_A_DAY)),
                  Math.floorMod(step, HOURS_A_DAY));
    };
  }

  /** Whether no cell of this step can meet the condition. */
  boolean isLeftOutBy(Condition condition, long place, Merging merging) {
    if (!condition.isOn(column)) {
      return false;
    }
    if (condition.operator().equals("!=")) {
      return condition.values().stream().anyMatch(value -> placeOf(value) == place);
    } else if (condition.operator().equals("=")) {
      return condition.values().stream().noneMatch(value -> placeOf(value) == place);
    }
    // A step's first cell stands for it, unless the bound lies within it.
    return !condition.isMetBy(textAt(place), merging)
        && !(placeOf(condition.values().getFirst()) == place
            && !isStart(condition.values().getFirst()));
  }

  private boolean isStart(String cell) {
    return Times.inUtc(cell)
        .map(unit == Unit.DAY ? Periods.DAY::startsAt : Periods.HOUR::startsAt)
        .orElse(true);
  }

  /** What its rows meet. */
  public List<Condition> conditions() {
    return List.of(
        new Condition(column, ">=", textAt(0)), new Condition(column, "<", textAt(steps())));
  }
}

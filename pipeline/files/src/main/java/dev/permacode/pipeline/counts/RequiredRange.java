package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import java.time.LocalDate;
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
  private static final Pattern START_OF_A_TIME =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)(?:[ T](\\d\\d).*)?");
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
    Matcher time = START_OF_A_TIME.matcher(Synonyms.TIME.canonical(cell).orElse(""));
    if (!time.matches()) {
      return OptionalLong.empty();
    }
    long day = LocalDate.parse(time.group(1)).toEpochDay();
    int hour = time.group(2) == null ? 0 : Integer.parseInt(time.group(2));
    return OptionalLong.of(unit == Unit.DAY ? day : day * HOURS_A_DAY + hour);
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

  /** What its rows meet. */
  public List<Condition> conditions() {
    return List.of(
        new Condition(column, ">=", textAt(0)), new Condition(column, "<", textAt(steps())));
  }
}

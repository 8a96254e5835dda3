package dev.permacode.iceberg.mirror;

/**
 * The times within which a run may remove rows. Older partitions only gain, so that the source's
 * retention doesn't reach them. A null time is earlier than any bound.
 *
 * @param fieldId of the column of times. Not its name, which the source may have changed since the
 *     target last took it.
 * @param least in the column's own unit: days for a date, and microseconds for a timestamp
 * @param takesAstride whether a partition that starts earlier and ends later is within
 */
public record Bound(int fieldId, long least, boolean takesAstride) {
  public static final Bound ALL = new Bound(0, Long.MIN_VALUE);

  /** For a target with no partitions of time, whose old rows can't be told from its new. */
  public static final Bound NOTHING = new Bound(0, Long.MAX_VALUE);

  public Bound(int fieldId, long least) {
    this(fieldId, least, false);
  }

  static Bound parse(String text) {
    String[] sides = text.split(">=", 2);
    return new Bound(Integer.parseInt(sides[0]), Long.parseLong(sides[1]));
  }

  boolean holds(Bound other) {
    return equals(ALL) || (fieldId == other.fieldId && least <= other.least);
  }

  boolean holds(Span times) {
    return least <= times.start() || (takesAstride && least < times.end());
  }

  @Override
  public String toString() {
    return fieldId + ">=" + least;
  }
}

package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.View.NO_ROWS;
import static dev.permacode.iceberg.mirror.View.UNKNOWN_TIME;

import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * What a target remembers in order to tell its source's retention from other deletes. Retention
 * takes the oldest rows first. So while the source still has a row as old as the oldest that the
 * last run saw, whatever it has lost since was deleted for another reason.
 *
 * <p>All times but {@code earliestRow} are in the unit of the target's column of times.
 *
 * @param timeField the id of that column, or 0
 * @param leftBefore the latest bound that any run has had. The user expects retention before it.
 * @param reachedBefore the end of the newest partition that has rows which retention may have taken
 * @param keptBefore the end of the newest partition that has any rows which the source has lost
 * @param oldest the start of the source's oldest partition. Late rows in those that retention has
 *     passed don't count, or one of them would make all the others look untouched.
 * @param earliestRow what {@link View#earliestRow} said of that partition
 */
record Retention(
    int timeField,
    long leftBefore,
    long reachedBefore,
    long keptBefore,
    long oldest,
    long earliestRow) {
  static final long NEVER = Long.MIN_VALUE;

  /** For a target that is not known to have seen its source's oldest rows. */
  static Retention unseen(int timeField, long leftBefore) {
    return new Retention(timeField, leftBefore, NEVER, NEVER, NEVER, UNKNOWN_TIME);
  }

  static Retention parse(String text) {
    long[] at = Stream.of(text.split(" ")).mapToLong(Long::parseLong).toArray();
    return new Retention(Math.toIntExact(at[0]), at[1], at[2], at[3], at[4], at[5]);
  }

  /** Times of another column say only that some partitions were left behind. */
  Retention by(int field) {
    return field == timeField ? this : unseen(field, hasLeftAny() ? Span.NO_TIME.end() : NEVER);
  }

  boolean hasLeftAny() {
    return leftBefore != NEVER;
  }

  boolean hasReachedAny() {
    return reachedBefore != NEVER;
  }

  Retention leaving(long before) {
    return new Retention(
        timeField, Math.max(leftBefore, before), reachedBefore, keptBefore, oldest, earliestRow);
  }

  /** Retention may have reached the partitions that start before this. */
  <U extends View.Unit> long frontIn(List<Slice<U>> slices, ToLongFunction<Slice<U>> earliestRows) {
    Optional<Slice<U>> first = firstWithRows(slices, oldest + 1, earliestRows);
    if (first.isEmpty()) {
      return Long.MAX_VALUE;
    }
    Span span = first.get().span();
    long now = earliestRows.applyAsLong(first.get());
    // With no partitions to set a late row apart, an earlier one proves nothing.
    boolean isUntouched =
        span.start() <= oldest
            && now != UNKNOWN_TIME
            && (span.equals(Span.ALWAYS) ? now == earliestRow : now <= earliestRow);
    if (isUntouched) {
      return reachedBefore;
    }
    // Rows before an emptied partition may be late ones, so retention may have gone further.
    long front = span.end();
    boolean followsAnEmptiedOne = false;
    for (Slice<U> next : slices.subList(slices.indexOf(first.get()) + 1, slices.size())) {
      boolean isEmptied = earliestRows.applyAsLong(next) == NO_ROWS;
      if (!isEmptied && !followsAnEmptiedOne) {
        break;
      }
      front = next.span().end();
      followsAnEmptiedOne = isEmptied;
    }
    return Math.max(reachedBefore, front);
  }

  /** What to remember once the target keeps rows until these times. */
  <U extends View.Unit> Retention after(
      long reached, long kept, List<Slice<U>> slices, ToLongFunction<Slice<U>> earliestRows) {
    Optional<Slice<U>> first = firstWithRows(slices, reached, earliestRows);
    return new Retention(
        timeField,
        leftBefore,
        reached,
        kept,
        first.map(this::startOfUnits).orElse(NEVER),
        first.map(earliestRows::applyAsLong).orElse(NO_ROWS));
  }

  private long startOfUnits(Slice<?> slice) {
    return slice.units.stream().mapToLong(unit -> spanOf(unit).start()).min().orElseThrow();
  }

  private static <U extends View.Unit> Optional<Slice<U>> firstWithRows(
      List<Slice<U>> slices, long leastEnd, ToLongFunction<Slice<U>> earliestRows) {
    return slices.stream()
        .filter(slice -> slice.span().end() >= leastEnd && !slice.span().equals(Span.NO_TIME))
        .filter(slice -> earliestRows.applyAsLong(slice) != NO_ROWS)
        .findFirst();
  }

  /**
   * What to remember once the target has gained these units, and its source has lost nothing. It is
   * empty if that takes a look at all files.
   */
  <U extends View.Unit> Optional<Retention> gaining(List<U> added, View<U> view) {
    List<U> timed = added.stream().filter(unit -> !spanOf(unit).equals(Span.NO_TIME)).toList();
    // Among rows that the source has lost, a copy's new files may be those rows again.
    if (earliestRow == NO_ROWS
        || timed.stream().anyMatch(unit -> spanOf(unit).start() < oldest)
        || (!view.isUnion() && added.stream().anyMatch(it -> spanOf(it).start() < keptBefore))) {
      return Optional.empty();
    }
    List<U> inOldest = timed.stream().filter(unit -> spanOf(unit).start() == oldest).toList();
    long earliest = Math.min(earliestRow, view.earliestRow(inOldest));
    return Optional.of(
        new Retention(timeField, leftBefore, reachedBefore, keptBefore, oldest, earliest));
  }

  private Span spanOf(View.Unit unit) {
    return Span.of(unit.spec(), unit.partition(), timeField);
  }

  @Override
  public String toString() {
    return "%s %s %s %s %s %s"
        .formatted(timeField, leftBefore, reachedBefore, keptBefore, oldest, earliestRow);
  }
}

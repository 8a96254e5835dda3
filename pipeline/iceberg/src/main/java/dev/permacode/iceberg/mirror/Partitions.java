package dev.permacode.iceberg.mirror;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.iceberg.types.Type;

/**
 * Some partitions, as a message tells of them.
 *
 * @param names the newest few, since a person can most likely still do something about those
 * @param start the {@code --since} that takes them all in
 * @param end the {@code --since} that leaves them all behind, if there is one
 */
record Partitions(String names, String start, Optional<String> end) {
  private static final int MOST_NAMED = 10;

  /** Given slices in their order. */
  static Partitions of(List<? extends Slice<?>> slices, View<?> view) {
    int more = Math.max(0, slices.size() - MOST_NAMED);
    String names =
        slices.stream()
            .skip(more)
            .map(Slice::name)
            .collect(Collectors.joining(", ", "", more > 0 ? " and " + more + " older" : ""));
    Type type = view.shape().schema().findType(view.timeField());
    long start = slices.getFirst().span().start();
    Span last = slices.getLast().span();
    Optional<String> end;
    if (type != null && last.start() != Long.MIN_VALUE) {
      end = Optional.of(Span.textOf(last.end(), type));
    } else {
      // Any bound leaves behind the rows with no time, and all bitmaps that have no period.
      boolean anyWillDo = type == null ? view.isUnion() : last.equals(Span.NO_TIME);
      end = anyWillDo ? Optional.of("20d") : Optional.empty();
    }
    return new Partitions(
        names, type == null || start == Long.MIN_VALUE ? "all" : Span.textOf(start, type), end);
  }

  String notMatched() {
    return ("These partitions keep rows that the source has lost, since retention may have taken"
            + " them: %s. Only if those rows must go, name the partition with --restate.")
        .formatted(names);
  }

  String lackRows() {
    return ("Rows of the source may have been left out of these partitions, which keep files that"
            + " it no longer has: %s. A run with --since %s takes them in, except where retention"
            + " has been.")
        .formatted(names, start);
  }
}

package dev.permacode.formats.text;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds a lone column's header at the end of a value, where joining files puts it if the first has
 * no last line break. {@code david} ends in {@code id} too, so the lengths have to show it.
 */
final class GluedHeader {
  private record Values(long count, long firstOffset) {
    Values plus(Values other) {
      return new Values(count + other.count, Math.min(firstOffset, other.firstOffset));
    }
  }

  /** Of the values that end in the header. */
  private final Map<Integer, Values> byLength = new HashMap<>();

  void add(Rows endsInName) {
    byLength.merge(endsInName.valueLength, new Values(1, endsInName.rowOffset()), Values::plus);
  }

  void add(GluedHeader other) {
    other.byLength.forEach((length, values) -> byLength.merge(length, values, Values::plus));
  }

  void judge(Table table, ValueProfile all) {
    byLength.forEach(
        (length, values) -> {
          if (values.count == all.ofLength(length)
              && all.isUsualLength(length - table.loneName().length, values.count)) {
            throw table
                .file()
                .errorAt(values.firstOffset, 0, BadRow.unlessExact(CellCheck.REPEATED_HEADER));
          }
        });
  }
}

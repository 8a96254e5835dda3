package dev.permacode.pipeline.counts;

import dev.permacode.formats.Utf8;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A group's cell in one of the columns that it is grouped by.
 *
 * @param stem see {@link GroupName}
 * @param rank its place among the column's labels
 */
@SuppressWarnings("ArrayRecordComponent") // Labels are compared by their stems.
public record Label(String stem, byte @Nullable [] name, int rank) {
  /** Of groups, column by column. */
  public static final Comparator<List<Label>> ORDER =
      (one, other) -> {
        int order = 0;
        for (int column = 0; order == 0 && column < one.size(); column++) {
          order = Integer.compare(one.get(column).rank, other.get(column).rank);
        }
        return order;
      };

  /** Ranks a column's names by value if all are numbers, or else by bytes. A null is last. */
  static List<Label> ranked(List<String> stems, Map<String, byte[]> names) {
    record Unranked(int position, @Nullable String name, @Nullable BigDecimal number) {}
    List<Unranked> order = new ArrayList<>();
    boolean areNumbers = true;
    for (String stem : stems) {
      byte[] bytes = names.get(stem);
      String name = bytes == null ? null : new String(bytes, StandardCharsets.ISO_8859_1);
      BigDecimal number = areNumbers && name != null ? Synonyms.numberOf(name) : null;
      areNumbers &= name == null || number != null;
      order.add(new Unranked(order.size(), name, number));
    }
    Comparator<Unranked> rising =
        areNumbers
            ? Comparator.comparing(
                Unranked::number, Comparator.nullsLast(Comparator.naturalOrder()))
            : Comparator.comparing(Unranked::name, Comparator.nullsLast(Comparator.naturalOrder()));
    order = order.parallelStream().sorted(rising).toList();
    Label[] labels = new Label[stems.size()];
    for (int rank = 0; rank < labels.length; rank++) {
      String stem = stems.get(order.get(rank).position);
      labels[order.get(rank).position] = new Label(stem, names.get(stem), rank);
    }
    return List.of(labels);
  }

  /** Null for a name that is null, or not UTF-8. */
  public @Nullable String text() {
    return name != null && Utf8.isValid(name, 0, name.length)
        ? new String(name, StandardCharsets.UTF_8)
        : null;
  }

  /** On one line, with nothing that a terminal would act on. */
  @Override
  public String toString() {
    return GroupName.label(stem, text());
  }
}

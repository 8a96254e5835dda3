package dev.permacode.pipeline.counts;

import dev.permacode.formats.Utf8;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A group's cell in one of the columns that it is grouped by.
 *
 * @param rank its place among the column's labels
 */
@SuppressWarnings("ArrayRecordComponent") // Labels are compared by their ranks.
public record GroupLabel(byte @Nullable [] name, int rank) {
  private record Unranked(int position, byte @Nullable [] name, @Nullable BigDecimal number) {}

  /** Ranks a column's names by value if all are numbers, or else by bytes. A null is last. */
  static List<GroupLabel> ranked(List<byte @Nullable []> names) {
    boolean areNumbers =
        names.parallelStream().allMatch(name -> name == null || numberOf(name) != null);
    Unranked[] order = new Unranked[names.size()];
    Arrays.parallelSetAll(
        order, i -> new Unranked(i, names.get(i), areNumbers ? numberOf(names.get(i)) : null));
    Arrays.parallelSort(
        order,
        areNumbers
            ? Comparator.comparing(
                Unranked::number, Comparator.nullsLast(Comparator.naturalOrder()))
            : Comparator.comparing(Unranked::name, Comparator.nullsLast(Arrays::compareUnsigned)));
    GroupLabel[] labels = new GroupLabel[order.length];
    IntStream.range(0, labels.length)
        .parallel()
        .forEach(rank -> labels[order[rank].position] = new GroupLabel(order[rank].name, rank));
    return Arrays.asList(labels);
  }

  private static @Nullable BigDecimal numberOf(byte @Nullable [] name) {
    return name == null ? null : Synonyms.numberOf(new String(name, StandardCharsets.ISO_8859_1));
  }

  /** See {@link GroupName}. */
  public String stem() {
    return stemOf(name);
  }

  static String stemOf(byte @Nullable [] name) {
    return name == null ? GroupName.NULL : GroupName.stem(name);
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
    return GroupName.label(this::stem, text());
  }
}

package dev.permacode.pipeline.counts;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The answer to a question about tables: a count for each of some groups.
 *
 * @param counts by the groups' numbers, with {@link #NO_ROWS} for those that the answer leaves out
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record GroupCounts(GroupLabels labels, long[] counts) {
  static final long NO_ROWS = -1;

  /** The groups' numbers, in the order of their labels. */
  public int[] inOrder() {
    return labels.inOrder(group -> counts[group] != NO_ROWS);
  }

  /**
   * Those of the largest groups, the largest first. Equal ones are in the order of their labels.
   */
  public int[] top(int most) {
    long[] sorted = counts.clone();
    Arrays.parallelSort(sorted);
    long least = sorted.length == 0 ? 0 : Math.max(0, sorted[Math.max(0, sorted.length - most)]);
    return IntStream.of(labels.inOrder(group -> counts[group] >= least))
        .boxed()
        .sorted(Comparator.comparingLong(group -> -counts[group]))
        .limit(most)
        .mapToInt(group -> group)
        .toArray();
  }

  public long sum() {
    return LongStream.of(counts).filter(count -> count != NO_ROWS).sum();
  }
}

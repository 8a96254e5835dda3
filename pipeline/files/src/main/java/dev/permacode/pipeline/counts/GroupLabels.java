package dev.permacode.pipeline.counts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The labels of numbered groups. A group takes only a number for each column, so that there can be
 * many millions.
 */
public final class GroupLabels {
  /** For each column, its labels by their numbers. */
  private final List<List<GroupLabel>> names;

  /** For each column, the number of each group's label. */
  private final int[][] numbers;

  private final int count;

  GroupLabels(List<List<GroupLabel>> names, int[][] numbers, int count) {
    this.names = names;
    this.numbers = numbers;
    this.count = count;
  }

  int count() {
    return count;
  }

  public int columns() {
    return numbers.length;
  }

  /** By their numbers. */
  public List<GroupLabel> ofColumn(int column) {
    return names.get(column);
  }

  public int numberOf(int group, int column) {
    return numbers[column][group];
  }

  public GroupLabel of(int group, int column) {
    return names.get(column).get(numbers[column][group]);
  }

  /** The same groups, with other names for one column's, in the order of their numbers. */
  public GroupLabels renamed(int column, List<byte @Nullable []> others) {
    List<List<GroupLabel>> all = new ArrayList<>(names);
    all.set(column, GroupLabel.ranked(others));
    return new GroupLabels(all, numbers, count);
  }

  /** A group for each pair, with the labels of its first and then the last label of its second. */
  GroupLabels paired(int[] firsts, int[] seconds) {
    int last = columns() - 1;
    int[][] paired = new int[last + 2][];
    Arrays.setAll(
        paired,
        column ->
            IntStream.of(column > last ? seconds : firsts)
                .map(group -> numberOf(group, Math.min(column, last)))
                .toArray());
    return new GroupLabels(
        Stream.concat(names.stream(), Stream.of(names.get(last))).toList(), paired, firsts.length);
  }

  /** The numbers of the chosen groups, in the order of their labels, column by column. */
  int[] inOrder(IntPredicate chosen) {
    int[] order = IntStream.range(0, count).filter(chosen).toArray();
    for (int column = columns() - 1; column >= 0; column--) {
      order = sortedBy(column, order);
    }
    return order;
  }

  /** Those of one rank keep their order. */
  private int[] sortedBy(int column, int[] order) {
    int[] ranks = names.get(column).stream().mapToInt(GroupLabel::rank).toArray();
    int[] own = numbers[column];
    int[] places = new int[ranks.length + 1];
    for (int group : order) {
      places[ranks[own[group]] + 1]++;
    }
    Arrays.parallelPrefix(places, Integer::sum);
    int[] sorted = new int[order.length];
    for (int group : order) {
      sorted[places[ranks[own[group]]]++] = group;
    }
    return sorted;
  }
}

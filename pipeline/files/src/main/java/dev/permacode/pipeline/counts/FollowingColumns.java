package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Cells;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.ValueNumbering;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.dataset.InputFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses to compare sets within groups that keep them apart, where only the tables show it. That
 * is so if a {@code --by} column follows the column that the sets are chosen by, as a day's number
 * follows its date. {@link FutileQuestions} refuses the same for the column itself.
 */
public final class FollowingColumns {
  private final BitmapTables tables;
  private final Question question;
  private final Merging merging;

  private FollowingColumns(BitmapTables tables, Merging merging) {
    this.tables = tables;
    this.merging = merging;
    question = tables.question;
  }

  /** {@code by} has the columns that the answer is grouped by. */
  public static void refuse(BitmapTables tables, List<String> by, Merging merging)
      throws IOException, InterruptedException {
    for (String group : by) {
      for (SetExpression compared : comparisonsIn(tables.question.of()).toList()) {
        new FollowingColumns(tables, merging).check(compared, group);
      }
    }
  }

  private static Stream<SetExpression> comparisonsIn(SetExpression part) {
    if (!(part instanceof SetExpression.Combined combined)) {
      return Stream.empty();
    }
    return combined.operator().equals("|")
        ? Stream.concat(comparisonsIn(combined.left()), comparisonsIn(combined.right()))
        : Stream.of(part);
  }

  private void check(SetExpression compared, String group)
      throws IOException, InterruptedException {
    List<List<Condition>> sets =
        compared
            .names()
            .filter(name -> !question.columnsSpannedBy(name).contains(group))
            .map(name -> Objects.requireNonNull(question.sets().get(name)))
            .toList();
    for (String column :
        sets.stream().flatMap(List::stream).map(Condition::column).distinct().toList()) {
      List<Set<Condition>> choices =
          sets.stream()
              .map(set -> set.stream().filter(it -> it.isOn(column)).collect(Collectors.toSet()))
              .distinct()
              .toList();
      if (choices.size() > 1
          && groupsOfCells(column, group).filter(it -> keepApart(it, choices)).isPresent()) {
        throw PermacodeException.invalid(
            ("In these tables %1$s follows from %2$s, so --by %1$s keeps apart the sets that are"
                    + " chosen by %2$s, and can't compare them. To compare each group with all of a"
                    + " set, add --span NAME:%1$s for that set.")
                .formatted(group, column));
      }
    }
  }

  /** Whether no group has one cell of one set and a different cell of another. */
  private boolean keepApart(Map<String, Integer> groups, List<Set<Condition>> choices) {
    Map<Integer, Set<String>> cells = new HashMap<>();
    Map<Integer, Set<Set<Condition>>> sets = new HashMap<>();
    groups.forEach(
        (cell, group) -> {
          for (Set<Condition> choice : choices) {
            if (choice.stream().allMatch(it -> it.isMetBy(Cells.text(cell), merging))) {
              cells.computeIfAbsent(group, _ -> new HashSet<>()).add(cell);
              sets.computeIfAbsent(group, _ -> new HashSet<>()).add(choice);
            }
          }
        });
    return cells.size() > 1
        && sets.values().stream().flatMap(Set::stream).distinct().count() > 1
        && cells.keySet().stream()
            .noneMatch(
                group ->
                    Objects.requireNonNull(cells.get(group)).size() > 1
                        && Objects.requireNonNull(sets.get(group)).size() > 1);
  }

  /** The one group of each of the column's cells. It is empty as soon as a cell has two. */
  private Optional<Map<String, Integer>> groupsOfCells(String column, String group)
      throws IOException, InterruptedException {
    Map<String, Integer> cellNumbers = new HashMap<>();
    Map<String, Integer> groupNumbers = new HashMap<>();
    Map<Integer, Integer> groups = new HashMap<>();
    for (InputFile file : tables.files()) {
      List<Column> both =
          new GroupColumns(
                  List.of(file), List.of(column, group), "--by", ReadOptions.DEFAULT, merging)
              .of(file);
      for (int section = 0; section < both.getFirst().input().sections(); section++) {
        try (NumberedColumns rows = new NumberedColumns()) {
          rows.add(both.getFirst(), section, numbering(cellNumbers, Synonyms.BYTES));
          rows.add(both.getLast(), section, numbering(groupNumbers, merging.synonymsOf(group)));
          for (int[][] batch; (batch = rows.next()) != null; ) {
            for (int row = 0; row < batch[0].length; row++) {
              Integer earlier = groups.put(batch[0][row], batch[1][row]);
              if (earlier != null
                  && earlier != batch[1][row]
                  && batch[0][row] != ValueNumbering.NULL) {
                return Optional.empty();
              }
            }
          }
        }
      }
    }
    Map<String, Integer> byCell = new HashMap<>();
    cellNumbers.forEach(
        (cell, number) ->
            Optional.ofNullable(groups.get(number)).ifPresent(it -> byCell.put(cell, it)));
    return Optional.of(byCell);
  }

  private static ValueNumbering numbering(Map<String, Integer> numbers, Synonyms synonyms) {
    return (cells, row) -> {
      byte[] name = synonyms.nameOfGroup(Cells.bytes(Cells.of(cells, row)));
      return name == null
          ? ValueNumbering.NULL
          : numbers.computeIfAbsent(Cells.of(name), _ -> numbers.size() + 1);
    };
  }
}

package dev.permacode.pipeline.counts;

import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Partition;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.RowGroups;
import dev.permacode.pipeline.dataset.InputFile;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells which of a question's sets each row of some tables is in. Sets go by their positions. */
final class RowFilter {
  private final GroupColumns columns;
  private final List<Condition> conditions;
  private final List<CellJudge> judges;

  /** For each set, the positions of its conditions. */
  private final int[][] conditionsOfSets;

  RowFilter(List<InputFile> files, Question question, Merging merging)
      throws IOException, InterruptedException {
    conditions = question.conditions();
    List<String> names = conditions.stream().map(Condition::column).toList();
    columns = new GroupColumns(files, names, "--where and --set", ReadOptions.DEFAULT, merging);
    for (int i = 0; i < conditions.size(); i++) {
      if (columns.described().get(i).mark().isPresent()) {
        conditions.get(i).checkSuitsCodes();
      }
    }
    judges = conditions.stream().map(condition -> new CellJudge(condition, merging)).toList();
    conditionsOfSets =
        question.sets().values().stream()
            .map(own -> own.stream().mapToInt(conditions::indexOf).toArray())
            .toArray(int[][]::new);
  }

  /** Call it once every row has been judged. */
  void checkTypesOfValues() {
    judges.forEach(CellJudge::checkTypeOfValue);
  }

  /** Whether the file may have a row of some set, by its folders' names alone. */
  boolean foldersAllow(InputFile file) {
    return Stream.of(conditionsOfSets)
        .anyMatch(set -> IntStream.of(set).allMatch(condition -> foldersAllow(file, condition)));
  }

  /** The same, for some of the question's conditions. */
  boolean foldersAllow(InputFile file, List<Condition> some) {
    return some.stream().allMatch(it -> foldersAllow(file, conditions.indexOf(it)));
  }

  private boolean foldersAllow(InputFile file, int condition) {
    if (!(columns.of(file).get(condition).input() instanceof Partition folder)) {
      return true;
    }
    byte[] value = folder.value();
    if (value == null) {
      return false;
    }
    Strings cell = new Strings();
    cell.add(value, 0, value.length);
    return judges.get(condition).numberOf(cell, 0) == CellJudge.MET;
  }

  /**
   * Whether each of a section's row groups may have a row of some set, by the folders and the
   * dictionary pages. Those have every name, so the checks of spellings and types miss none.
   */
  IntPredicate rowGroupsAllow(InputFile file, int section) {
    boolean[] byFolders = new boolean[judges.size()];
    BitSet[] without = new BitSet[judges.size()];
    for (int i = 0; i < without.length; i++) {
      byFolders[i] = foldersAllow(file, i);
      without[i] =
          columns.of(file).get(i).input().rowGroupsWithout(section, judges.get(i), CellJudge.MET);
    }
    return group ->
        Stream.of(conditionsOfSets)
            .anyMatch(
                set -> IntStream.of(set).allMatch(it -> byFolders[it] && !without[it].get(group)));
  }

  /** Reads some row groups of a file. */
  final class Reader implements AutoCloseable {
    private final NumberedColumns cells = new NumberedColumns();
    private int[][] verdicts = {};
    private int batch;

    Reader(InputFile file, RowGroups rows) {
      for (int i = 0; i < judges.size(); i++) {
        cells.add(columns.of(file).get(i), rows, judges.get(i));
      }
    }

    void advance(int rows) {
      verdicts = cells.next(rows);
      batch = rows;
    }

    /** The first row from this one on that is in some set, or else the batch's size. */
    int nextIn(int from) {
      for (int row = from; row < batch; row++) {
        for (int set = 0; set < conditionsOfSets.length; set++) {
          if (isIn(set, row)) {
            return row;
          }
        }
      }
      return batch;
    }

    boolean isIn(int set, int row) {
      for (int condition : conditionsOfSets[set]) {
        if (verdicts[condition][row] != CellJudge.MET) {
          return false;
        }
      }
      return true;
    }

    @Override
    public void close() {
      cells.close();
    }
  }
}

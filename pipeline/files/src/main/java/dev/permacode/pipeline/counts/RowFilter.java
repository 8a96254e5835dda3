package dev.permacode.pipeline.counts;

import dev.permacode.formats.Numbering;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.input.InputFile;
import java.io.IOException;
import java.util.List;

/** Tells which of a question's sets each row of some tables is in. Sets go by their positions. */
final class RowFilter {
  private final GroupColumns columns;
  private final List<Numbering> judges;

  /** For each set, the positions of its conditions. */
  private final int[][] conditionsOfSets;

  RowFilter(List<InputFile> files, Question question, Merging merging)
      throws IOException, InterruptedException {
    List<Condition> conditions = question.conditions();
    List<String> names = conditions.stream().map(Condition::column).toList();
    columns = new GroupColumns(files, names, "--where and --set", ReadOptions.DEFAULT, merging);
    judges = conditions.stream().map(condition -> condition.judge(merging)).toList();
    conditionsOfSets =
        question.sets().values().stream()
            .map(own -> own.stream().mapToInt(conditions::indexOf).toArray())
            .toArray(int[][]::new);
  }

  int sets() {
    return conditionsOfSets.length;
  }

  /** Reads one section of a file. */
  final class Reader implements AutoCloseable {
    private final NumberedColumns cells = new NumberedColumns();
    private int[][] verdicts = {};

    Reader(InputFile file, int section) {
      for (int i = 0; i < judges.size(); i++) {
        cells.add(columns.of(file).get(i), section, judges.get(i));
      }
    }

    void advance(int rows) {
      verdicts = cells.next(rows);
    }

    boolean isIn(int set, int row) {
      for (int condition : conditionsOfSets[set]) {
        if (verdicts[condition][row] != Condition.MET) {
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

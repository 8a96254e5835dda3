package dev.permacode.pipeline.counts;

import dev.permacode.core.strings.Strings;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.ValueNumbering;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Vouching;
import dev.permacode.pipeline.dataset.GroupColumn;
import dev.permacode.pipeline.dataset.InputFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Numbers from 0 the groups that some columns make together. No columns make one group. */
public final class GroupKeys {
  private final boolean assumeSame;
  private final GroupColumns opened;
  private final Groups[] columns;

  /** Each joins one more column to those before it. */
  private final PairNumbers[] joins;

  public GroupKeys(List<InputFile> files, List<String> by, ReadOptions options, Merging merging)
      throws IOException, InterruptedException {
    opened = new GroupColumns(files, by, "--by", options, merging);
    int columnCount = by.size();
    assumeSame = merging.assumeSame();
    columns =
        by.stream()
            .map(name -> new Groups(merging.synonymsOf(name), merging.optionFor(name)))
            .toArray(Groups[]::new);
    joins =
        Stream.generate(PairNumbers::new)
            .limit(Math.max(0, columnCount - 1))
            .toArray(PairNumbers[]::new);
  }

  public List<GroupColumn> columns() {
    return opened.described();
  }

  Vouching vouching(Column codes) {
    return new Vouching(codes, assumeSame);
  }

  /** Reads one section of one file's columns, in batches that line up with those of its codes. */
  final class Reader implements AutoCloseable {
    private final NumberedColumns names = new NumberedColumns();
    private int[][] numbers = {};

    Reader(InputFile file, int section) {
      for (int i = 0; i < columns.length; i++) {
        Column column = opened.of(file).get(i);
        names.add(column, section, vouching(column).checking(columns[i]));
      }
    }

    void advance(int rows) {
      numbers = names.next(rows);
    }

    boolean isNameless(int row) {
      for (int[] column : numbers) {
        if (column[row] != ValueNumbering.NULL) {
          return false;
        }
      }
      return true;
    }

    int groupOf(int row) {
      int group = 0;
      for (int i = 0; i < numbers.length; i++) {
        int own =
            numbers[i][row] == ValueNumbering.NULL ? columns[i].numberOfNull() : numbers[i][row];
        group = i == 0 ? own : joins[i - 1].numberOf(group, own);
      }
      return group;
    }

    @Override
    public void close() {
      names.close();
    }
  }

  /** Of a group that another process has met. */
  int numberOf(List<PartialSets.Name> names) {
    int group = 0;
    for (int i = 0; i < columns.length; i++) {
      Strings name = new Strings();
      names.get(i).bytes().ifPresent(bytes -> name.add(bytes, 0, bytes.length));
      int own = name.count() == 0 ? columns[i].numberOfNull() : columns[i].numberOf(name, 0);
      group = i == 0 ? own : joins[i - 1].numberOf(group, own);
    }
    return group;
  }

  void checkSpellings() {
    Stream.of(columns).forEach(Groups::checkSpellings);
  }

  /** For groups that are to be stored, and so will meet other days'. */
  public void checkIntegers(boolean allowsPadding) {
    Stream.of(columns)
        .filter(column -> !(allowsPadding && column.hasDigitsOfOneWidth()))
        .forEach(Groups::checkIntegers);
  }

  /** By the groups' numbers. */
  public List<List<GroupLabel>> labels() {
    if (columns.length == 0) {
      return List.of(List.of());
    }
    List<List<GroupLabel>> labels = columns[0].labels().parallelStream().map(List::of).toList();
    for (int i = 1; i < columns.length; i++) {
      List<GroupLabel> own = columns[i].labels();
      List<List<GroupLabel>> longer = new ArrayList<>();
      for (int number = 0; number < joins[i - 1].count(); number++) {
        List<GroupLabel> group = new ArrayList<>(i + 1);
        group.addAll(labels.get(joins[i - 1].firstOf(number)));
        group.add(own.get(joins[i - 1].secondOf(number)));
        longer.add(group);
      }
      labels = longer;
    }
    return labels;
  }

  int count() {
    return switch (columns.length) {
      case 0 -> 1;
      case 1 -> columns[0].count();
      default -> joins[joins.length - 1].count();
    };
  }

  /** Of a file for each group, by their numbers, where there is at most one column. */
  public List<String> fileStems() {
    return labels().parallelStream()
        .map(it -> it.isEmpty() ? GroupName.ALL : it.getFirst().stem())
        .toList();
  }
}

package dev.permacode.pipeline.counts;

import dev.permacode.core.strings.Strings;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.RowGroups;
import dev.permacode.formats.ValueNumbering;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Vouching;
import dev.permacode.pipeline.dataset.GroupColumn;
import dev.permacode.pipeline.dataset.InputFile;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Numbers from 0 the groups that some columns make together. No columns make one group. */
public final class GroupKeys {
  private final boolean assumeSame;
  private final GroupColumns opened;
  private final Groups[] columns;

  /** Where each is among those that were opened. */
  private final int[] positions;

  /** Each joins one more column to those before it. */
  private final PairNumbers[] joins;

  public GroupKeys(List<InputFile> files, List<String> by, ReadOptions options, Merging merging)
      throws IOException, InterruptedException {
    opened = new GroupColumns(files, by, "--by", options, merging);

    assumeSame = merging.assumeSame();
    columns =
        by.stream()
            .map(name -> new Groups(merging.synonymsOf(name), merging.optionFor(name)))
            .toArray(Groups[]::new);
    positions = IntStream.range(0, columns.length).toArray();
    joins = newJoins();
  }

  private GroupKeys(GroupKeys all, int[] kept) {
    opened = all.opened;
    assumeSame = all.assumeSame;
    positions = kept;
    columns = IntStream.of(kept).mapToObj(at -> all.columns[at]).toArray(Groups[]::new);
    joins = newJoins();
  }

  private PairNumbers[] newJoins() {
    return Stream.generate(PairNumbers::new)
        .limit(Math.max(0, columns.length - 1))
        .toArray(PairNumbers[]::new);
  }

  /**
   * The wider groups that are left without some columns. The others' names keep their numbers, and
   * their spellings are checked together.
   */
  GroupKeys without(Set<String> left) {
    return new GroupKeys(
        this,
        IntStream.of(positions).filter(at -> !left.contains(columns().get(at).column())).toArray());
  }

  /** The group of these keys that has a group of those that they were made from. */
  int around(int group, GroupLabels narrower) {
    int wider = 0;
    for (int i = 0; i < columns.length; i++) {
      int own = narrower.numberOf(group, positions[i]);
      wider = i == 0 ? own : joins[i - 1].numberOf(wider, own);
    }
    return wider;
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
      forEachColumn(file, (column, numbering) -> names.add(column, section, numbering));
    }

    Reader(InputFile file, RowGroups rows) {
      forEachColumn(file, (column, numbering) -> names.add(column, rows, numbering));
    }

    private void forEachColumn(InputFile file, BiConsumer<Column, ValueNumbering> open) {
      for (int i = 0; i < columns.length; i++) {
        Column column = opened.of(file).get(positions[i]);
        open.accept(column, vouching(column).checking(columns[i]));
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

  GroupLabels labels() {
    int count = count();
    int[][] numbers = new int[columns.length][];
    int[] before = IntStream.range(0, count).toArray();
    for (int i = columns.length - 1; i > 0; i--) {
      long[] pairs = joins[i - 1].pairs();
      numbers[i] = new int[count];
      for (int group = 0; group < count; group++) {
        long pair = pairs[before[group]];
        numbers[i][group] = (int) pair;
        before[group] = (int) (pair >>> Integer.SIZE);
      }
    }
    if (columns.length > 0) {
      numbers[0] = before;
    }
    return new GroupLabels(Stream.of(columns).map(Groups::labels).toList(), numbers, count);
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
    return columns.length == 0
        ? List.of(GroupName.ALL)
        : columns[0].labels().parallelStream().map(GroupLabel::stem).toList();
  }
}

package dev.permacode.pipeline.counts;

import dev.permacode.formats.Batches;
import dev.permacode.formats.RowGroups;
import dev.permacode.formats.ValueNumbering;
import dev.permacode.pipeline.columns.Column;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The numbers of several columns' values in one section of a file, a batch at a time. */
final class NumberedColumns implements AutoCloseable {
  private final List<Column> columns = new ArrayList<>();
  private final List<Batches<int[]>> readers = new ArrayList<>();

  void add(Column column, int section, ValueNumbering numbering) {
    columns.add(column);
    readers.add(column.input().readNumbers(section, numbering));
  }

  void add(Column column, RowGroups rows, ValueNumbering numbering) {
    columns.add(column);
    readers.add(column.input().readNumbers(rows, numbering));
  }

  /** Each column's next batch, or null at the section's end. There must be a column. */
  int @Nullable [][] next() {
    int[] first = readers.getFirst().next();
    return first == null ? null : beside(first, first.length);
  }

  /** Each column's next batch, which another column has shown to have that many rows. */
  int[][] next(int rows) {
    return beside(null, rows);
  }

  private int[][] beside(int @Nullable [] first, int rows) {
    int[][] numbers = new int[readers.size()][];
    for (int i = 0; i < numbers.length; i++) {
      int[] batch = i == 0 && first != null ? first : readers.get(i).next();
      if (batch == null || batch.length != rows) {
        throw columns.get(i).source().changed();
      }
      numbers[i] = batch;
    }
    return numbers;
  }

  @Override
  public void close() {
    readers.forEach(Batches::close);
  }
}

package dev.permacode.formats;

import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gives each value a number from 0, which is the same every time, so a reader may remember it. */
@FunctionalInterface
public interface ValueNumbering {
  /** What a null has in place of a number. */
  int NULL = -1;

  int numberOf(Strings values, int row);

  /** Writes each row's number, or {@link #NULL}, from {@code at} on. */
  default void numberAll(Strings values, int[] into, int at) {
    for (int row = 0; row < values.count(); row++) {
      into[at + row] = values.isNull(row) ? NULL : numberOf(values, row);
    }
  }

  /** Every batch but the last has {@link Batches#ROWS} rows. */
  default Batches<int[]> applyTo(Batches<Strings> values) {
    Cursor<Strings> cursor = Cursor.overValues(values);
    int[] numbers = new int[Batches.ROWS];
    return new Batches<>() {
      @Override
      public int @Nullable [] next() {
        int count = 0;
        for (; count < ROWS && cursor.advance(); count++) {
          Strings batch = cursor.batch();
          numbers[count] = batch.isNull(cursor.row()) ? NULL : numberOf(batch, cursor.row());
        }
        return count == 0 ? null : Arrays.copyOf(numbers, count);
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }
}

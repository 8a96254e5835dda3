package dev.permacode.formats.parquet;

import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.ValueNumbering;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A section's rows as their values' numbers. An entry of a dictionary page is numbered once. */
final class NumberBatches implements Batches<int[]> {
  private static final int UNKNOWN = ValueNumbering.NULL - 1;
  private static final int BYTES_AT_ONCE = 64 << 10;

  private final ColumnReader reader;
  private final ValueText text;
  private final ValueNumbering numbering;
  private final int[] numbers = new int[ROWS];
  private final Strings value = new Strings();
  private int count;
  private Values.@Nullable Dictionary dictionary;
  private int[] numbersOfEntries = {};

  NumberBatches(ColumnReader reader, ValueText text, ValueNumbering numbering) {
    this.reader = reader;
    this.text = text;
    this.numbering = numbering;
  }

  @Override
  public int @Nullable [] next() {
    count = 0;
    long earlierRows = reader.rowsBefore();
    try {
      while (count < ROWS && reader.run() > 0) {
        int rows = Math.min(reader.run(), ROWS - count);
        followDictionary();
        add(reader.values(), rows);
        reader.consumed(rows);
      }
    } catch (BadData e) {
      throw reader.failure(e, earlierRows + count);
    }
    return count == 0 ? null : count == ROWS ? numbers : Arrays.copyOf(numbers, count);
  }

  /** In place of {@link #next}: whether its dictionary shows that no row has this number. */
  boolean nextChunkLacks(int number) {
    try {
      Values entries = reader.onlyEntriesOfNextChunk();
      Values.Dictionary all = reader.dictionary();
      boolean lacks = entries != null && all != null;
      for (int entry = 0; entries != null && all != null && entry < all.entries().length; entry++) {
        entries.advance();
        lacks &= numberOf(entries) != number;
      }
      return lacks;
    } catch (BadData e) {
      throw reader.failure(e, reader.rowsBefore());
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each chunk has its own, whatever is in it.
  private void followDictionary() {
    Values.Dictionary current = reader.dictionary();
    if (current != null && current != dictionary) {
      dictionary = current;
      numbersOfEntries = new int[current.entries().length];
      Arrays.fill(numbersOfEntries, UNKNOWN);
    }
  }

  private void add(@Nullable Values values, int rows) {
    int end = count + rows;
    if (values instanceof Values.FromDictionary entries) {
      entries.readPositions(numbers, count, end);
      while ((count = numberKnownEntries(count, end)) < end) {
        entries.moveTo(numbers[count]);
        numbersOfEntries[numbers[count]] = numberOf(entries);
      }
    }
    if (values == null) {
      Arrays.fill(numbers, count, end, ValueNumbering.NULL);
      count = end;
      return;
    }
    while (count < end) {
      int first = count;
      value.clear();
      int last = Math.min(end, first + Strings.STRIDE);
      for (; count < last && value.totalBytes() < BYTES_AT_ONCE; count++) {
        values.advance();
        text.add(values, value);
      }
      numbering.numberAll(value, numbers, first);
    }
  }

  /** Turns positions into numbers, and returns the first row for which it can't. */
  private int numberKnownEntries(int from, int to) {
    int[] known = numbersOfEntries;
    int row = from;
    for (; row < to; row++) {
      int position = numbers[row];
      if (position < 0 || position >= known.length || known[position] == UNKNOWN) {
        break;
      }
      numbers[row] = known[position];
    }
    return row;
  }

  private int numberOf(Values values) {
    value.clear();
    text.add(values, value);
    return value.isNull(0) ? ValueNumbering.NULL : numbering.numberOf(value, 0);
  }

  @Override
  public void close() {
    reader.close();
  }
}

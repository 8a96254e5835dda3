package dev.permacode.spark.plan;

import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.unsafe.Platform;

/** Moves through one partition, some batches at a time, and reads one of its columns. */
public final class Window {
  private static final int MAX_BYTES = 16 << 20;

  private final int column;
  private final int columns;
  private final boolean isText;
  private final Iterator<byte[]> partition;
  private final List<Batch> batches = new ArrayList<>();
  private final Strings values = new Strings();
  private int count;

  Window(Iterator<byte[]> partition, int columns, int column, boolean isText) {
    this.isText = isText;
    this.partition = partition;
    this.columns = columns;
    this.column = column;
  }

  public boolean canAdvance() {
    return partition.hasNext();
  }

  /** Moves on to at least that many rows, unless the partition ends or they are very wide. */
  public void advance(int rows) {
    batches.clear();
    count = 0;
    for (long bytes = 0; count < rows && bytes < MAX_BYTES && partition.hasNext(); ) {
      byte[] packed = partition.next();
      Batch batch = new Batch(packed, columns);
      batches.add(batch);
      bytes += packed.length;
      count += batch.count();
    }
  }

  public int count() {
    return count;
  }

  /** Tells one read of the partition from any other. It is 0 until there have been rows. */
  public long origin() {
    return batches.isEmpty() ? 0 : batches.get(0).origin();
  }

  /** The file that the first row is from, or an empty string. */
  public String file() {
    return batches.get(0).file().path().toString();
  }

  /** Each at its first row. */
  List<Batch> batches() {
    batches.forEach(Batch::rewind);
    return batches;
  }

  private void forEachRow(Consumer<UnsafeRow> action) {
    for (Batch batch : batches()) {
      for (int left = batch.count(); left > 0; left--) {
        action.accept(batch.next());
      }
    }
  }

  /** The sum of a hash of each whole row. */
  public long rowHashes() {
    long[] sum = {0};
    forEachRow(row -> sum[0] += Batch.hashOf(row));
    return sum[0];
  }

  /**
   * Passes on each number of a column of longs, or each code of one of {@linkplain DataFrames#pair
   * pairs}, and says where it has a null.
   */
  public void forEachLong(boolean isOfPairs, LongConsumer number, Runnable none) {
    forEachRow(
        isOfPairs
            ? row -> passLong(row.getStruct(column, 2), 0, number, none)
            : row -> passLong(row, column, number, none));
  }

  /** Valid until the next call. */
  public Strings valuesOfPairs() {
    values.clear();
    forEachRow(row -> addValue(row.getStruct(column, 2), 1, Integer.MAX_VALUE));
    return values;
  }

  private static void passLong(UnsafeRow row, int field, LongConsumer number, Runnable none) {
    if (row.isNullAt(field)) {
      none.run();
    } else {
      number.accept(row.getLong(field));
    }
  }

  /** The values of a column of strings or bytes. Valid until the next call. */
  public Strings values() {
    return valuesUpTo(Integer.MAX_VALUE);
  }

  /** The same, with a null for each cell that has more bytes. */
  public Strings valuesUpTo(int mostBytes) {
    values.clear();
    forEachRow(row -> addValue(row, column, mostBytes));
    return isText ? values.markAsText() : values;
  }

  /** A row holds a string as its offset and its length, in one word, and then its bytes. */
  private void addValue(UnsafeRow row, int field, int mostBytes) {
    if (row.isNullAt(field) || (int) row.getLong(field) > mostBytes) {
      values.addNull();
      return;
    }
    long offsetAndLength = row.getLong(field);
    int length = (int) offsetAndLength;
    int start = values.append(length);
    Platform.copyMemory(
        row.getBaseObject(),
        row.getBaseOffset() + (offsetAndLength >>> Integer.SIZE),
        values.bytes(),
        (long) Platform.BYTE_ARRAY_OFFSET + start,
        length);
  }
}

package dev.permacode.spark.plan;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.unsafe.Platform;
import org.jspecify.annotations.Nullable;

/** Packs one partition into {@linkplain Batch batches}, none of them empty. */
final class Batcher implements Iterator<byte[]> {
  /** Under half of G1's smallest region, above which an array wastes the rest of one. */
  private static final int USUAL_BYTES = 255 << 10;

  private static final SecureRandom ORIGINS = new SecureRandom();

  private final long origin = ORIGINS.nextLong();
  private final Iterator<InternalRow> rows;
  private final Function<InternalRow, UnsafeRow> toUnsafe;

  /** The row that has been read and not packed. Spark reuses it once it is asked for more. */
  private @Nullable UnsafeRow waiting;

  private boolean started;

  /** Where the source is, while the rows that go on are from further back. */
  private SourceFile file = SourceFile.current();

  Batcher(Iterator<InternalRow> rows, Function<InternalRow, UnsafeRow> toUnsafe) {
    this.rows = rows;
    this.toUnsafe = toUnsafe;
  }

  @Override
  public boolean hasNext() {
    if (!started) {
      started = true;
      waiting = read();
      file = SourceFile.current();
    }
    return waiting != null;
  }

  @Override
  public byte[] next() {
    UnsafeRow row = hasNext() ? waiting : null;
    if (row == null) {
      throw new NoSuchElementException();
    }
    file.makeCurrent();
    SourceFile from = SourceFile.current();
    int end = Batch.headerBytes(from);
    byte[] bytes = new byte[Math.max(USUAL_BYTES, end + space(row))];
    int count = 0;
    do {
      long position = (long) Platform.BYTE_ARRAY_OFFSET + end;
      Platform.putInt(bytes, position, row.getSizeInBytes());
      row.writeToMemory(bytes, position + Integer.BYTES);
      end += space(row);
      count++;
      row = read();
    } while (row != null && space(row) <= bytes.length - end && from.isCurrent());
    waiting = row;
    file = SourceFile.current();
    Batch.writeHeader(bytes, origin, count, from);
    return end < bytes.length - bytes.length / 8 ? Arrays.copyOf(bytes, end) : bytes;
  }

  private static int space(UnsafeRow row) {
    return Integer.BYTES + row.getSizeInBytes();
  }

  private @Nullable UnsafeRow read() {
    return rows.hasNext() ? toUnsafe.apply(rows.next()) : null;
  }
}

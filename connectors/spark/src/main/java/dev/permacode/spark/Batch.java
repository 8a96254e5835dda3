package dev.permacode.spark;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.Platform;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows in one array, which Spark can cache or spill without an object for each. It has
 * its origin, its count, and then each row's size and bytes.
 */
final class Batch {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** Under half of G1's smallest region, above which an array wastes the rest of one. */
  private static final int USUAL_BYTES = 255 << 10;

  private static final SecureRandom ORIGINS = new SecureRandom();

  private final byte[] bytes;
  private final UnsafeRow row;
  private long position;

  Batch(byte[] bytes, int columns) {
    this.bytes = bytes;
    this.row = new UnsafeRow(columns);
    rewind();
  }

  /** The same for the batches of one reading of a partition, and for no others. */
  long origin() {
    return ByteBuffer.wrap(bytes).getLong(0);
  }

  int count() {
    return ByteBuffer.wrap(bytes).getInt(Long.BYTES);
  }

  void rewind() {
    position = (long) Platform.BYTE_ARRAY_OFFSET + HEADER_BYTES;
  }

  /** Valid until the next call. */
  UnsafeRow next() {
    int size = Platform.getInt(bytes, position);
    row.pointTo(bytes, position + Integer.BYTES, size);
    position += Integer.BYTES + size;
    return row;
  }

  /** Packs one partition. No batch is empty. */
  static final class Packer implements Iterator<byte[]> {
    private final long origin = ORIGINS.nextLong();
    private final Iterator<InternalRow> rows;
    private final StructType schema;
    private @Nullable UnsafeProjection projection;

    /** The row that didn't fit in the last batch. Spark reuses it once it is asked for more. */
    private @Nullable UnsafeRow left;

    Packer(Iterator<InternalRow> rows, StructType schema) {
      this.rows = rows;
      this.schema = schema;
    }

    @Override
    public boolean hasNext() {
      return left != null || rows.hasNext();
    }

    @Override
    public byte[] next() {
      UnsafeRow row = left != null ? left : read();
      if (row == null) {
        throw new NoSuchElementException();
      }
      byte[] bytes = new byte[Math.max(USUAL_BYTES, HEADER_BYTES + space(row))];
      int end = HEADER_BYTES;
      int count = 0;
      for (; row != null && space(row) <= bytes.length - end; row = read(), count++) {
        long position = (long) Platform.BYTE_ARRAY_OFFSET + end;
        Platform.putInt(bytes, position, row.getSizeInBytes());
        row.writeToMemory(bytes, position + Integer.BYTES);
        end += space(row);
      }
      left = row;
      ByteBuffer.wrap(bytes).putLong(origin).putInt(count);
      return end < bytes.length - bytes.length / 8 ? Arrays.copyOf(bytes, end) : bytes;
    }

    private static int space(UnsafeRow row) {
      return Integer.BYTES + row.getSizeInBytes();
    }

    private @Nullable UnsafeRow read() {
      if (!rows.hasNext()) {
        return null;
      }
      InternalRow row = rows.next();
      if (row instanceof UnsafeRow unsafe) {
        return unsafe;
      }
      if (projection == null) {
        projection = UnsafeProjection.create(schema);
      }
      return projection.apply(row);
    }
  }
}

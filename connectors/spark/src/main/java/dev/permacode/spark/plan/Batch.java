package dev.permacode.spark.plan;

import java.nio.ByteBuffer;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.Platform;

/**
 * Consecutive rows of one input file in one array, which Spark can cache or spill without an object
 * for each. It has its origin, its count, its file, and then each row's size and bytes.
 */
final class Batch {
  private static final int FILE_OFFSET = Long.BYTES + Integer.BYTES;

  private final byte[] bytes;
  private final UnsafeRow row;
  private long position;

  Batch(byte[] bytes, int columns) {
    this.bytes = bytes;
    this.row = new UnsafeRow(columns);
  }

  /** Sums of these are equal for the same rows, in whatever order. */
  static long hashOf(UnsafeRow row) {
    return XXH64.hashUnsafeBytes(row.getBaseObject(), row.getBaseOffset(), row.getSizeInBytes(), 0);
  }

  static int headerBytes(SourceFile file) {
    return FILE_OFFSET + file.sizeBytes();
  }

  static void writeHeader(byte[] bytes, long origin, int count, SourceFile file) {
    file.write(ByteBuffer.wrap(bytes).putLong(origin).putInt(count));
  }

  /** The same for the batches of one read of a partition, and for no others. */
  long origin() {
    return ByteBuffer.wrap(bytes).getLong(0);
  }

  int count() {
    return ByteBuffer.wrap(bytes).getInt(Long.BYTES);
  }

  SourceFile file() {
    return SourceFile.read(ByteBuffer.wrap(bytes).position(FILE_OFFSET));
  }

  /** Goes to the first row. */
  void rewind() {
    position = (long) Platform.BYTE_ARRAY_OFFSET + headerBytes(file());
  }

  /** Valid until the next call. */
  UnsafeRow next() {
    int size = Platform.getInt(bytes, position);
    row.pointTo(bytes, position + Integer.BYTES, size);
    position += Integer.BYTES + size;
    return row;
  }
}

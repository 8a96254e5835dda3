package dev.permacode.formats.parquet;

import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Batches;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Pages of codes: plain, in a {@link CodeFrame}. Delta packing is as small, but one well-known
 * reader then returns wrong codes without an error (journal/parquet.md).
 */
final class CodeEncoder implements PageEncoder {
  /** Rows are looked over for nulls, and copied, this many at a time. */
  private static final int STEP_ROWS = 1024;

  private final Batches<Codes> batches;
  private long[] batch = new long[0];
  private int batchRow;

  private final NullFlags flags = new NullFlags();
  private final Buffer buffer = new Buffer();
  private final Buffer frame = new Buffer();
  private long least;
  private long greatest;

  CodeEncoder(Batches<Codes> batches) {
    this.batches = batches;
  }

  @Override
  public @Nullable Page next(long mostRows) {
    int limit = (int) Math.min(mostRows, Page.MOST_ROWS);
    byte[] page = buffer.atLeast(NullFlags.MOST_BYTES + limit * Long.BYTES);
    LongBuffer codes =
        ByteBuffer.wrap(page, NullFlags.MOST_BYTES, limit * Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .asLongBuffer();
    flags.clear();
    least = Long.MAX_VALUE;
    greatest = Long.MIN_VALUE;
    int rows = 0;
    while (rows < limit && hasRow()) {
      int step = Math.min(STEP_ROWS, Math.min(limit - rows, batch.length - batchRow));
      if (noteRange(batchRow, batchRow + step)) {
        codes.put(batch, batchRow, step);
      } else {
        addAroundNulls(batchRow, batchRow + step, codes);
      }
      batchRow += step;
      rows += step;
    }
    if (rows == 0) {
      return null;
    }
    int start = flags.prependTo(page, rows);
    int length = NullFlags.MOST_BYTES + codes.position() * Long.BYTES - start;
    return Page.of(
        CodeFrame.of(new Slice(page, start, length), codes.position(), least ^ greatest, frame),
        length,
        new Page.Summary(rows, flags.nulls(), least, greatest, true));
  }

  private boolean hasRow() {
    while (batchRow == batch.length) {
      Codes next = batches.next();
      if (next == null) {
        return false;
      }
      batch = next.array();
      batchRow = 0;
    }
    return true;
  }

  /** Notes the rows' least and greatest code, unless some are null. Kept small to compile soon. */
  private boolean noteRange(int from, int to) {
    long[] codes = batch;
    long low = least;
    long high = greatest;
    for (int i = from; i < to; i++) {
      low = Math.min(low, codes[i]);
      high = Math.max(high, codes[i]);
    }
    if (low == Codes.NONE) {
      return false;
    }
    least = low;
    greatest = high;
    return true;
  }

  private void addAroundNulls(int from, int to, LongBuffer codes) {
    for (int i = from; i < to; i++) {
      long code = batch[i];
      if (code == Codes.NONE) {
        flags.setNull(codes.position() + flags.nulls());
      } else {
        codes.put(code);
        least = Math.min(least, code);
        greatest = Math.max(greatest, code);
      }
    }
  }

  @Override
  public void close() {
    buffer.close();
    frame.close();
    batches.close();
  }
}

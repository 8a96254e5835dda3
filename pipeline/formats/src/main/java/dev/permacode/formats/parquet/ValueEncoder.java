package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.ByteWriter;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Utf8;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;

/**
 * Pages of values, plain and in Snappy. Compressing random ids takes longer than all else and saves
 * little, so unless a sample shrinks by a third, a page is stored as one literal.
 */
final class ValueEncoder implements PageEncoder {
  /** A page ends once it has this many bytes. */
  private static final int FULL_BYTES = 512 << 10;

  private static final int PAGES_BETWEEN_TRIES = 15;

  /** Snappy compresses this much at a time. */
  private static final int SAMPLE_BYTES = 64 << 10;

  /** With four bytes of length. */
  private static final int LONG_LITERAL = 63 << 2;

  private final Batches<Strings> batches;
  private Strings batch = new Strings(0, 0);
  private int batchRows;
  private int batchRow;
  private final NullFlags flags = new NullFlags();
  private final Buffer content = new Buffer();
  private final Buffer compressed = new Buffer();
  private int pagesUntilTry;
  private boolean pays = true;

  // The page that is being made.
  private int rows;
  private int end;
  private boolean text;

  ValueEncoder(Batches<Strings> batches) {
    this.batches = batches;
  }

  @Override
  public @Nullable Page next(long mostRows) {
    int limit = (int) Math.min(mostRows, Page.MOST_ROWS);
    byte[] page = content.atLeast(FULL_BYTES + Integer.BYTES + Strings.MAX_VALUE_BYTES);
    flags.clear();
    end = NullFlags.MOST_BYTES;
    text = true;
    rows = 0;
    while (rows < limit && end < FULL_BYTES && hasRow()) {
      addRows(page, Math.min(limit - rows, Batches.STRIDE));
    }
    if (rows == 0) {
      return null;
    }
    int start = flags.prependTo(page, rows);
    return Page.of(
        store(page, start, end - start),
        end - start,
        Page.Summary.ofValues(rows, flags.nulls(), text));
  }

  private boolean hasRow() {
    while (batchRow == batchRows) {
      Strings next = batches.next();
      if (next == null) {
        return false;
      }
      batch = next;
      batchRows = next.count();
      batchRow = 0;
    }
    return true;
  }

  /** Adds a null, or else values up to the next one. */
  private void addRows(byte[] page, int most) {
    int first = batchRow;
    int stop = Math.min(first + most, batch.nextNull(first));
    if (stop == first) {
      flags.setNull(rows++);
      batchRow++;
      return;
    }
    byte[] bytes = batch.bytes();
    int[] offsets = batch.offsets();
    int at = end;
    int row = first;
    for (; row < stop && at < FULL_BYTES; row++) {
      int length = offsets[row + 1] - offsets[row];
      Bytes.setInt(page, at, length);
      Bytes.copy(bytes, offsets[row], page, at + Integer.BYTES, length);
      at += Integer.BYTES + length;
    }
    text = text && Utf8.areValid(batch, first, row);
    end = at;
    rows += row - first;
    batchRow = row;
  }

  private Slice store(byte[] page, int start, int length) {
    if (length > SAMPLE_BYTES && pagesUntilTry-- == 0) {
      pays = compress(page, start, SAMPLE_BYTES, compressed).remaining() < SAMPLE_BYTES * 2 / 3;
      pagesUntilTry = PAGES_BETWEEN_TRIES;
    }
    return pays ? compress(page, start, length, compressed) : asLiteral(page, start, length);
  }

  private static Slice asLiteral(byte[] page, int start, int length) {
    ByteWriter header = new ByteWriter(16);
    header.writeCount(length);
    header.writeByte(LONG_LITERAL);
    header.writeInt(length - 1);
    byte[] first = header.toArray();
    System.arraycopy(first, 0, page, start - first.length, first.length);
    return new Slice(page, start - first.length, first.length + length);
  }

  static Slice compress(byte[] page, int start, int length, Buffer room) {
    byte[] stored = room.atLeast(Snappy.maxCompressedLength(length));
    try {
      return new Slice(stored, 0, Snappy.compress(page, start, length, stored, 0));
    } catch (IOException e) {
      throw new PermacodeException(PermacodeException.Kind.INTERNAL, "Compression failed.", e);
    }
  }

  @Override
  public void close() {
    content.close();
    compressed.close();
    batches.close();
  }
}

package dev.permacode.formats.parquet;

import com.github.luben.zstd.Zstd;
import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Utf8;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Pages of values, plain and in Zstandard. Random ids shrink only by their small alphabet, so the
 * library's search for repeats is used only where a sample shows that it pays.
 */
final class ValueEncoder implements PageEncoder {
  /** A page ends once it has this many bytes. */
  private static final int FULL_BYTES = 512 << 10;

  private static final int PAGES_BETWEEN_SAMPLES = 15;
  private static final int SAMPLE_BYTES = 32 << 10;

  private final Batches<Strings> batches;
  private Strings batch = new Strings(0, 0);
  private int batchRows;
  private int batchRow;
  private final NullFlags flags = new NullFlags();
  private final Buffer content = new Buffer();
  private final Buffer compressed = new Buffer();
  private int pagesUntilSample;

  /** Null while the library is better. */
  private @Nullable HuffmanFrames huffman;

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
        store(page, start), end - start, Page.Summary.ofValues(rows, flags.nulls(), text));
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
      Bytes.copyLoosely(bytes, offsets[row], page, at + Integer.BYTES, length);
      at += Integer.BYTES + length;
    }
    text = text && Utf8.areValid(batch, first, row);
    end = at;
    rows += row - first;
    batchRow = row;
  }

  private Slice store(byte[] page, int start) {
    if (end - NullFlags.MOST_BYTES > 4 * SAMPLE_BYTES && pagesUntilSample-- == 0) {
      huffman = bestFor(page, end - SAMPLE_BYTES);
      pagesUntilSample = PAGES_BETWEEN_SAMPLES;
    }
    Slice frame =
        huffman == null
            ? null
            : huffman.frameOf(
                new Slice(page, start, end - start), NullFlags.MOST_BYTES - start, compressed);
    return frame != null ? frame : compress(page, start, end - start, compressed);
  }

  private @Nullable HuffmanFrames bestFor(byte[] page, int sample) {
    HuffmanFrames frames = Objects.requireNonNullElseGet(huffman, HuffmanFrames::new);
    frames.learn(page, sample, SAMPLE_BYTES);
    int searched = compress(page, sample, SAMPLE_BYTES, compressed).remaining();
    Slice coded = frames.frameOf(new Slice(page, sample, SAMPLE_BYTES), 1, compressed);
    return (coded != null && coded.remaining() < searched * 3 / 2) ? frames : null;
  }

  static Slice compress(byte[] page, int start, int length, Buffer room) {
    byte[] stored = room.atLeast(Math.toIntExact(Zstd.compressBound(length)));
    return new Slice(
        stored, 0, (int) Zstd.compressByteArray(stored, 0, stored.length, page, start, length, 1));
  }

  @Override
  public void close() {
    content.close();
    compressed.close();
    batches.close();
  }
}

package dev.permacode.formats.text;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Codes;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.IntStream;

/** Output bytes on their way to becoming a chunk of a file. */
final class ChunkSink {
  /** Large enough to compress well, and small enough to stay in the processor's cache. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final int MOST_DIGITS = 19;
  private static final long EIGHT_DIGITS = 100_000_000;

  /** Those under 100: their digits, and in the highest byte how many they are. 0 has none. */
  private static final int[] SHORT_NUMBERS =
      IntStream.range(0, 100)
          .map(
              n ->
                  n < 10
                      ? (Math.min(n, 1) << 24 | ('0' + n))
                      : (2 << 24 | ('0' + n % 10) << 8 | ('0' + n / 10)))
          .toArray();

  /** With room for the row that fills a chunk, unless that is a long one. */
  private static final int POOLED_BYTES = CHUNK_BYTES + CHUNK_BYTES / 16;

  /** Fresh memory for every chunk would cost more than filling it. */
  private static final Deque<byte[]> POOL = new ConcurrentLinkedDeque<>();

  private byte[] bytes;
  private int size;

  /** For a few bytes, which {@link #toArray} gives. */
  ChunkSink() {
    this(OutputStyle.NOTHING);
  }

  private ChunkSink(byte[] bytes) {
    this.bytes = bytes;
  }

  /** For a chunk, which ends in {@link #handOver} or {@link #giveBack}. */
  static ChunkSink borrow() {
    byte[] pooled = POOL.pollFirst();
    return new ChunkSink(pooled == null ? new byte[POOLED_BYTES] : pooled);
  }

  /** Writes what was added, and gives the memory back. */
  void handOver(OutputStream out) throws IOException {
    out.write(bytes, 0, size);
    giveBack();
  }

  void giveBack() {
    if (bytes.length == POOLED_BYTES) {
      POOL.addFirst(bytes);
    }
    bytes = OutputStyle.NOTHING;
    size = 0;
  }

  void clear() {
    size = 0;
  }

  boolean isFull() {
    return size >= CHUNK_BYTES;
  }

  /** The array that starts with what was added. Adding more may replace it. */
  byte[] bytes() {
    return bytes;
  }

  int size() {
    return size;
  }

  byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Adds what a library writes to a stream. */
  OutputStream asStream() {
    return new OutputStream() {
      @Override
      public void write(int oneByte) {
        add(oneByte);
      }

      @Override
      public void write(byte[] source, int start, int length) {
        add(source, start, start + length);
      }
    };
  }

  /** Takes the bytes that the caller has put in the room that it reserved. */
  void advance(int length) {
    size += length;
  }

  void add(int oneByte) {
    reserve(1);
    bytes[size++] = (byte) oneByte;
  }

  /** Most are punctuation, which is not worth a bulk copy. */
  void add(byte[] source) {
    if (source.length > 2) {
      add(source, 0, source.length);
    } else if (source.length > 0) {
      reserve(source.length);
      bytes[size] = source[0];
      size += source.length;
      bytes[size - 1] = source[source.length - 1];
    }
  }

  void add(byte[] source, int start, int end) {
    reserve(end - start);
    Bytes.copy(source, start, bytes, size, end - start);
    size += end - start;
  }

  void addDecimal(long positive) {
    reserve(MOST_DIGITS + Long.BYTES);
    long upper = positive / EIGHT_DIGITS;

    if (upper >= SHORT_NUMBERS.length) {
      addDecimal(upper);
    } else {
      // With no branch, since a column has codes on both sides of a hundred million.
      int first = SHORT_NUMBERS[(int) upper];
      Bytes.setInt(bytes, size, first);
      size += first >>> 24;
    }
    long digits = digitsOf(positive - upper * EIGHT_DIGITS);
    long hasUpper = -upper >>> 63;
    int zeros = Long.numberOfTrailingZeros(digits | hasUpper | 1L << 56) / Byte.SIZE;
    Bytes.setLong(bytes, size, (digits | 0x3030_3030_3030_3030L) >>> (zeros * Byte.SIZE));
    size += Long.BYTES - zeros;
  }

  /** Adds a line for each code, until one is none or this is full. Returns where it stopped. */
  int addLines(long[] codes, int from, byte[] opening, byte[] closing) {
    int row = from;
    for (; row < codes.length && codes[row] != Codes.NONE && !isFull(); row++) {
      add(opening);
      addDecimal(codes[row]);
      add(closing);
    }
    return row;
  }

  /** Eight digits, the first in the lowest byte. Each step halves all groups of digits at once. */
  private static long digitsOf(long number) {
    long fours = number / 10_000 | (number % 10_000) << 32;
    long hundreds = ((fours * 10_486) >>> 20) & 0x7F_0000_007FL;
    long twos = hundreds | (fours - 100 * hundreds) << 16;
    long tens = ((twos * 103) >>> 10) & 0x000F_000F_000F_000FL;
    return tens | (twos - 10 * tens) << 8;
  }

  void reserve(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, 3 * bytes.length / 2));
    }
  }
}

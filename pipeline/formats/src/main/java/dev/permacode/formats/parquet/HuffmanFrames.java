package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes ASCII as Zstandard frames (RFC 8878) with one Huffman code, and no search for repeats.
 * That halves random ids, as the library does, which can't be told to leave out its search.
 */
final class HuffmanFrames {
  /** A size of four bytes, and a window of 256 KiB, which no {@link CodeFrame} has. */
  private static final int DESCRIPTORS = 0x80 | 0x40 << 8;

  private static final int FRAME_HEADER = 10;
  private static final int BLOCK_BYTES = 64 << 10;

  /** A shorter block would not make up for its table. */
  private static final int LEAST_CODED_BYTES = 1 << 10;

  /** Compressed, in four streams, with sizes of 18 bits. */
  private static final int CODED_LITERALS = 0b1110;

  private static final int LITERALS_HEADER = 5;
  private static final int STREAMS = 4;
  private static final int SYMBOLS = 128;
  private static final int MOST_BITS = 11;
  private static final int PAIR_MASK = 0x7FFF;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  /** The code's description, as each block has it. */
  private final byte[] weights = new byte[1 + SYMBOLS / 2];

  /** For one byte, and for two: the bits, above a byte with their number. */
  private final int[] singles = new int[SYMBOLS];

  private final int[] pairs = new int[PAIR_MASK + 1];
  private long bytesSeen;

  /** Fits the code to a sample. Bytes that it lacks can still be written. */
  void learn(byte[] sample, int start, int length) {
    int[] counts = new int[SYMBOLS];
    for (int at = start; at < start + length; at++) {
      counts[sample[at] & (SYMBOLS - 1)]++;
    }
    int[] lengths = lengthsFor(counts);
    int longest = Arrays.stream(lengths).max().orElseThrow();
    Arrays.fill(weights, (byte) 0);
    // The last symbol's weight is implied.
    weights[0] = (byte) (127 + SYMBOLS - 1);
    for (int symbol = 0; symbol < SYMBOLS - 1; symbol++) {
      weights[1 + symbol / 2] |=
          (byte) ((longest + 1 - lengths[symbol]) << (symbol % 2 == 0 ? 4 : 0));
    }
    for (int bits = longest, next = 0; bits > 0; bits--, next >>= 1) {
      for (int symbol = 0; symbol < SYMBOLS; symbol++) {
        if (lengths[symbol] == bits) {
          singles[symbol] = next++ << Byte.SIZE | bits;
        }
      }
    }
    for (int later = 0; later < SYMBOLS; later++) {
      for (int earlier = 0; earlier < SYMBOLS; earlier++) {
        int above = (singles[earlier] & ~0xFF) << (singles[later] & 0xFF);
        pairs[later << Byte.SIZE | earlier] = above + singles[later] + (singles[earlier] & 0xFF);
      }
    }
  }

  /** From the longest codes, it shortens whichever saves most for the room, until none is left. */
  private static int[] lengthsFor(int[] counts) {
    int[] shares = new int[SYMBOLS];
    Arrays.fill(shares, 1);
    for (int room = (1 << MOST_BITS) - SYMBOLS; room > 0; ) {
      int best = -1;
      for (int symbol = 0; symbol < SYMBOLS; symbol++) {
        if (shares[symbol] <= room
            && (best < 0
                || (long) counts[symbol] * shares[best] > (long) counts[best] * shares[symbol])) {
          best = symbol;
        }
      }
      room -= shares[best];
      shares[best] *= 2;
    }
    return Arrays.stream(shares)
        .map(share -> MOST_BITS - Integer.numberOfTrailingZeros(share))
        .toArray();
  }

  /**
   * Null unless all is ASCII, and shrinks.
   *
   * @param rawBytes so many of the first are stored as they are, and may be anything
   */
  @Nullable Slice frameOf(Slice page, int rawBytes, Buffer room) {
    byte[] frame = room.atLeast(page.remaining() + BLOCK_BYTES);
    Bytes.setInt(frame, 0, CodeFrame.MAGIC);
    Bytes.setLong(frame, Integer.BYTES, DESCRIPTORS | (long) page.remaining() << Short.SIZE);
    bytesSeen = 0;
    int end = FRAME_HEADER;
    for (boolean isFirst = true; isFirst || page.remaining() > 0; isFirst = false) {
      int length = isFirst ? rawBytes : Math.min(page.remaining(), BLOCK_BYTES);
      boolean isRaw = isFirst || length < LEAST_CODED_BYTES;
      int start = end + CodeFrame.BLOCK_HEADER;
      if (isRaw) {
        System.arraycopy(page.bytes(), page.take(length), frame, start, length);
        end = start + length;
      } else {
        end = writeBlock(page.bytes(), page.take(length), length, frame, start);
        if (end - start >= length || (bytesSeen & HIGH_BITS) != 0) {
          return null;
        }
      }
      int kind = isRaw ? CodeFrame.RAW : CodeFrame.COMPRESSED;
      int header = (end - start) << 3 | kind << 1 | (page.remaining() == 0 ? 1 : 0);
      put(frame, start - CodeFrame.BLOCK_HEADER, header, CodeFrame.BLOCK_HEADER);
    }
    return new Slice(frame, 0, end);
  }

  /** Returns its end. */
  private int writeBlock(byte[] text, int from, int length, byte[] frame, int start) {
    System.arraycopy(weights, 0, frame, start + LITERALS_HEADER, weights.length);
    int sizes = start + LITERALS_HEADER + weights.length;
    int end = sizes + (STREAMS - 1) * Short.BYTES;
    int share = Math.ceilDiv(length, STREAMS);
    for (int stream = 0; stream < STREAMS; stream++) {
      int before = end;
      end =
          writeStream(
              text,
              from + stream * share,
              from + Math.min(length, (stream + 1) * share),
              frame,
              end);
      if (stream < STREAMS - 1) {
        put(frame, sizes + stream * Short.BYTES, end - before, Short.BYTES);
      }
    }
    long coded = (long) end - start - LITERALS_HEADER;
    put(frame, start, coded << 22 | (long) length << 4 | CODED_LITERALS, LITERALS_HEADER);
    // No sequences.
    frame[end] = 0;
    return end + 1;
  }

  /** A stream is read from its end, so the last byte comes first. Returns that end. */
  private int writeStream(byte[] text, int from, int to, byte[] frame, int start) {
    int[] table = pairs;
    long seen = 0;
    long bits = 0;
    int count = 0;
    int end = start;
    int at = to;
    for (; at >= from + Long.BYTES; at -= Long.BYTES) {
      long eight = Bytes.getLong(text, at - Long.BYTES);
      seen |= eight;
      int a = table[(int) (eight >>> 48) & (table.length - 1)];
      int b = table[(int) (eight >>> 32) & (table.length - 1)];
      int c = table[(int) (eight >>> 16) & (table.length - 1)];
      int d = table[(int) eight & (table.length - 1)];
      bits |= (a >>> Byte.SIZE | (long) (b >>> Byte.SIZE) << a) << count;
      count += (a + b) & 0xFF;
      int more = (c + d) & 0xFF;
      // The code's commonest bytes are short, so eight mostly fit one word.
      if (count + more >= Long.SIZE) {
        Bytes.setLong(frame, end, bits);
        end += count >>> 3;
        bits >>>= count & ~7;
        count &= 7;
      }
      bits |= (c >>> Byte.SIZE | (long) (d >>> Byte.SIZE) << c) << count;
      count += more;
      Bytes.setLong(frame, end, bits);
      end += count >>> 3;
      bits >>>= count & ~7;
      count &= 7;
    }
    while (at > from) {
      seen |= text[--at];
      int single = singles[text[at] & (SYMBOLS - 1)];
      bits |= (long) (single >>> Byte.SIZE) << count;
      count += single & 0xFF;
      Bytes.setLong(frame, end, bits);
      end += count >>> 3;
      bits >>>= count & ~7;
      count &= 7;
    }
    bytesSeen |= seen;
    Bytes.setLong(frame, end, bits | 1L << count);
    return end + count / Byte.SIZE + 1;
  }

  private static void put(byte[] frame, int at, long number, int bytes) {
    for (int i = 0; i < bytes; i++) {
      frame[at + i] = (byte) (number >>> (i * Byte.SIZE));
    }
  }
}

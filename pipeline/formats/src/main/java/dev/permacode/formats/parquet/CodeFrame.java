package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;
import java.util.Arrays;

/**
 * Writes a page of codes as a Zstandard frame (RFC 8878), with no search and no entropy coding.
 * Each code is its low bytes as a literal, and a copy of the high bytes of the code before. Those
 * steps are all alike and so take no bits, which halves a page at about the speed of copying it.
 */
final class CodeFrame {
  static final int MAGIC = 0xFD2FB528;

  /** A size of four bytes, and a window of 128 KiB. */
  private static final int DESCRIPTORS = 0x80 | 0x38 << 8;

  private static final int BLOCK_CODES = (128 << 10) / Long.BYTES;
  static final int BLOCK_HEADER = 3;
  static final int RAW = 0;
  static final int COMPRESSED = 2;
  private static final int RAW_LITERALS = 0b1100;
  private static final int ONE_SYMBOL_EACH = 0b01_01_01_00;
  private static final int SHORTEST_COPY = 3;

  /** Fewer codes would make a block larger. */
  private static final int FEW = 16;

  /** So many times the distance 8, under the symbol 3, and the bit that ends them. */
  private static final long FEW_DISTANCES = 0x1_6DB6_DB6D_B6DBL;

  private final Slice page;
  private final byte[] frame;
  private int end;
  private int lastBlock;

  private CodeFrame(Slice page, Buffer buffer) {
    this.page = page;
    this.frame = buffer.atLeast(page.remaining());
  }

  /** For a page that ends in so many codes, which are equal above the highest differing bit. */
  static Slice of(Slice page, int codes, long differingBits, Buffer buffer) {
    int width = Long.BYTES - Long.numberOfLeadingZeros(differingBits | 1) / Byte.SIZE;
    return new CodeFrame(page, buffer).write(codes, width);
  }

  /**
   * Expands a frame if it is one of these, and says whether it was. That is known by writing the
   * content again, so nothing is taken that the library would read otherwise.
   */
  static boolean expand(Slice stored, byte[] content, int size) {
    Slice in = stored.fork();
    try (Buffer buffer = new Buffer()) {
      if (in.takeInt() != MAGIC
          || (in.takeByte() | in.takeByte() << 8) != DESCRIPTORS
          || in.takeInt() != size) {
        return false;
      }
      Slice out = new Slice(content, 0, size);
      expandBlock(in, out);
      int codes = 1 + out.remaining() / Long.BYTES;
      int width = Long.BYTES;
      while (in.remaining() > 0) {
        width = Math.min(width, expandBlock(in, out));
      }
      Slice again = new CodeFrame(new Slice(content, 0, size), buffer).write(codes, width);
      int start = stored.position();
      return size - (codes - 1) * Long.BYTES <= BLOCK_CODES * Long.BYTES
          && Arrays.equals(
              again.bytes(),
              0,
              again.remaining(),
              stored.bytes(),
              start,
              start + stored.remaining());
    } catch (BadData anotherWriters) {
      return false;
    }
  }

  /** Returns how many bytes it has of each code. */
  private static int expandBlock(Slice in, Slice out) {
    int header = Bytes.getInt(in.bytes(), in.take(BLOCK_HEADER) - 1) >>> Byte.SIZE;
    Slice block = in.takeSlice(header >> 3);
    if ((header >> 1 & 3) == RAW) {
      System.arraycopy(
          in.bytes(),
          block.position(),
          out.bytes(),
          out.take(block.remaining()),
          block.remaining());
      return Long.BYTES;
    }
    Slice literals = block.takeSlice(Bytes.getInt(in.bytes(), block.take(3) - 1) >>> 12);
    int first = block.takeByte();
    int count = first < 0x80 ? first : (first - 0x80) << 8 | block.takeByte();
    int width = block.takeByte() == ONE_SYMBOL_EACH ? block.takeByte() : 0;
    if (width == 0 || width > Long.BYTES || out.position() < Long.BYTES) {
      throw BadData.damaged("a block is not of codes");
    }
    widen(
        in.bytes(),
        literals.take((long) count * width),
        count,
        width,
        out.bytes(),
        out.take((long) count * Long.BYTES));
    return width;
  }

  private static void widen(byte[] low, int start, int count, int width, byte[] codes, int at) {
    long high = Bytes.getLong(codes, at - Long.BYTES) & ~Bytes.lowBytes(width);
    int spare = Long.BYTES - width;
    for (int i = 0; i < count; i++) {
      long own = Bytes.getLong(low, start - spare + i * width) >>> (spare * Byte.SIZE);
      Bytes.setLong(codes, at + i * Long.BYTES, high | own);
    }
  }

  private Slice write(int codes, int width) {
    put(MAGIC, Integer.BYTES);
    put(DESCRIPTORS, 2);
    put(page.remaining(), Integer.BYTES);
    int left = Math.max(0, codes - 1);
    addRaw(page.remaining() - left * Long.BYTES);
    // The first few name their distance, and all others repeat it.
    for (int most = FEW; left > 0; most = BLOCK_CODES) {
      int count = Math.min(left, most);
      if (count < FEW || Long.BYTES - width < SHORTEST_COPY) {
        addRaw(count * Long.BYTES);
      } else {
        addNarrowed(count, width, most == FEW);
      }
      left -= count;
    }
    frame[lastBlock] |= 1;
    return new Slice(frame, 0, end);
  }

  private void addRaw(int length) {
    lastBlock = end;
    put(blockHeader(RAW, length), BLOCK_HEADER);
    System.arraycopy(page.bytes(), page.take(length), frame, end, length);
    end += length;
  }

  private void addNarrowed(int count, int width, boolean namesDistance) {
    int countBytes = count < 0x80 ? 1 : 2;
    int bitsBytes = namesDistance ? 7 : 1;
    lastBlock = end;
    put(blockHeader(COMPRESSED, 3 + count * width + countBytes + 4 + bitsBytes), BLOCK_HEADER);
    put(((long) count * width) << 4 | RAW_LITERALS, 3);
    narrow(page.bytes(), page.take((long) count * Long.BYTES), count, width, frame, end);
    end += count * width;
    put(count < 0x80 ? count : 0x80 | count >> 8 | count << 8, countBytes);
    put(ONE_SYMBOL_EACH, 1);
    put(width, 1);
    put(namesDistance ? 3 : 0, 1);
    put(Long.BYTES - SHORTEST_COPY - width, 1);
    put(namesDistance ? FEW_DISTANCES : 1, bitsBytes);
  }

  private static void narrow(byte[] codes, int start, int count, int width, byte[] into, int at) {
    for (int i = 0; i < count; i++) {
      Bytes.setLong(into, at + i * width, Bytes.getLong(codes, start + i * Long.BYTES));
    }
  }

  private static int blockHeader(int type, int length) {
    return length << 3 | type << 1;
  }

  private void put(long number, int bytes) {
    Bytes.setLong(frame, end, number);
    end += bytes;
  }
}

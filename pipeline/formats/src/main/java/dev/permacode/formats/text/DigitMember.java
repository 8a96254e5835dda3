package dev.permacode.formats.text;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Strings;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Writes lines of codes as a gzip member (RFC 1952) of one block (RFC 1951), with a Huffman code
 * that favours digits. In such lines a search for repeats saves little, and zlib is slow even
 * without it.
 */
final class DigitMember {
  /** A smaller chunk would not make up for the code's description. */
  private static final int LEAST_BYTES = 8 << 10;

  private static final int SAMPLES = 256;

  private static final byte[] HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, (byte) 0xff};
  private static final int LAST_BLOCK_WITH_OWN_CODE = 0b101;
  private static final int END_OF_BLOCK = 256;
  private static final int MOST_BITS = 13;

  /** For each symbol: its bits as they are written, above a byte with their number. */
  private static final int[] CODES = codes();

  private final ChunkSink stored;
  private long pending;
  private int pendingBits;

  private DigitMember(ChunkSink stored) {
    this.stored = stored;
  }

  /** These fill the code exactly, as readers require. */
  private static int lengthOf(int symbol) {
    return switch (symbol) {
      case '\n', '1', '2', '3' -> 3;
      case '0', '4', '5', '6', '7', '8', '9' -> 4;
      case '\r' -> 5;
      default -> (symbol >= 'a' && symbol <= 'k') ? MOST_BITS - 1 : MOST_BITS;
    };
  }

  private static int[] codes() {
    int[] codes = new int[END_OF_BLOCK + 1];
    for (int length = 1, next = 0; length <= MOST_BITS; length++, next <<= 1) {
      for (int symbol = 0; symbol < codes.length; symbol++) {
        if (lengthOf(symbol) == length) {
          codes[symbol] = reversed(next++, length) << Byte.SIZE | length;
        }
      }
    }
    return codes;
  }

  private static int reversed(int code, int length) {
    return Integer.reverse(code) >>> (Integer.SIZE - length);
  }

  /** By a sample from all over it, past any header. Other bytes only take more room. */
  static boolean suits(ChunkSink chunk) {
    return chunk.size() >= LEAST_BYTES
        && IntStream.rangeClosed(1, SAMPLES)
            .map(i -> chunk.bytes()[(int) ((long) chunk.size() * i / SAMPLES) - 1 - i % 16])
            .allMatch(each -> "0123456789\r\n".indexOf(each) >= 0);
  }

  static void write(ChunkSink chunk, ChunkSink stored) {
    stored.add(HEADER);
    DigitMember member = new DigitMember(stored);
    member.describeCode();
    int words = chunk.size() & -Integer.BYTES;
    for (int from = 0; from < words; from += Strings.STRIDE) {
      member.addWords(chunk.bytes(), from, Math.min(words, from + Strings.STRIDE));
    }
    for (int at = words; at < chunk.size(); at++) {
      member.addSymbol(chunk.bytes()[at] & 0xFF);
    }
    member.addSymbol(END_OF_BLOCK);
    member.put(0, -member.pendingBits & 7);
    CRC32 checksum = new CRC32();
    checksum.update(chunk.bytes(), 0, chunk.size());
    member.put(checksum.getValue(), Integer.SIZE);
    member.put(chunk.size(), Integer.SIZE);
  }

  /** Each length takes four bits. The two distances are never used, but zlib writes them too. */
  private void describeCode() {
    put(LAST_BLOCK_WITH_OWN_CODE, 3);
    // How many more than the least there are of symbols, of distances, and of lengths' lengths.
    put(0, 5);
    put(1, 5);
    put(15, 4);
    // The first three are for runs.
    put(0, 3 * 3);
    for (int length = 0; length < 16; length++) {
      put(4, 3);
    }
    for (int symbol = 0; symbol <= END_OF_BLOCK + 2; symbol++) {
      put(reversed(symbol <= END_OF_BLOCK ? lengthOf(symbol) : 1, 4), 4);
    }
  }

  private void addWords(byte[] text, int from, int to) {
    stored.reserve((to - from) * MOST_BITS / Byte.SIZE + 2 * Long.BYTES);
    byte[] into = stored.bytes();
    int end = stored.size();
    long bits = pending;
    int count = pendingBits;
    for (int at = from; at < to; at += Integer.BYTES) {
      int four = Bytes.getInt(text, at);
      int a = CODES[four & 0xFF];
      int b = CODES[four >>> 8 & 0xFF];
      int c = CODES[four >>> 16 & 0xFF];
      int d = CODES[four >>> 24];
      int first = a >>> Byte.SIZE | (b >>> Byte.SIZE) << a;
      int second = c >>> Byte.SIZE | (d >>> Byte.SIZE) << c;
      bits |= (first | (long) second << (a + b)) << count;
      count += (a + b + c + d) & 0xFF;
      Bytes.setLong(into, end, bits);
      end += count >>> 3;
      bits >>>= count & ~7;
      count &= 7;
    }
    stored.advance(end - stored.size());
    pending = bits;
    pendingBits = count;
  }

  private void addSymbol(int symbol) {
    put(CODES[symbol] >>> Byte.SIZE, CODES[symbol] & 0xFF);
  }

  private void put(long bits, int count) {
    pending |= bits << pendingBits;
    for (pendingBits += count; pendingBits >= Byte.SIZE; pendingBits -= Byte.SIZE) {
      stored.add((int) pending);
      pending >>>= Byte.SIZE;
    }
  }
}

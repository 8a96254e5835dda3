package dev.permacode.core.strings;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Strings of one length with an alphabet for each position. A fixed byte packs to nothing, a
 * hexadecimal or decimal digit to half a byte, and any other byte to itself.
 *
 * <p>The shape is cut into steps of up to eight positions: fixed bytes, digits of one case, fixed
 * bytes. A step's digits are stored first half in low nibbles, second half in high nibbles. The
 * free bytes follow the last step.
 */
final class Shape {
  static final byte FIXED = 0;
  static final byte LOWER_HEX = 1;
  static final byte UPPER_HEX = 2;
  static final byte FREE = 3;
  static final int MAX_LENGTH = 512;

  /** Writers' tables differ, but share most shapes, whose steps then stay in the core's cache. */
  private static final Map<ByteBuffer, Shape> READ = new ConcurrentHashMap<>();

  private static final int MAX_READ = 1024;

  final int length;
  final int packedLength;
  private final int digitBytes;
  private final byte[] alphabets;
  private final byte[] template;
  private final ShapeStep[] steps;

  /** Its stored form, interned, so that shapes of different tables are compared in one step. */
  private final String identity;

  /** Triples: position, position when packed, length. */
  private final int[] freeSpans;

  Shape(byte[] alphabets, byte[] template) {
    this.length = alphabets.length;
    this.alphabets = alphabets;
    this.template = template;
    ShapeStep[] found = new ShapeStep[length];
    int stepCount = 0;
    int packed = 0;
    for (int start = 0; start < length; ) {
      if (alphabets[start] == FREE) {
        start++;
        continue;
      }
      int limit = Math.min(length, start + Long.BYTES);
      int digitsStart = endOf(FIXED, start, limit);
      boolean upper = digitsStart < limit && alphabets[digitsStart] == UPPER_HEX;
      int digitsEnd = endOf(upper ? UPPER_HEX : LOWER_HEX, digitsStart, limit);
      if (digitsEnd - digitsStart > 1 && digitsEnd == limit && limit < length) {
        // An odd digit wastes a nibble, so leave it to the next step if that has digits too.
        digitsEnd -= alphabets[limit] == alphabets[digitsStart] ? (digitsEnd - digitsStart) % 2 : 0;
      }
      int end = endOf(FIXED, digitsEnd, limit);
      found[stepCount++] = step(start, digitsStart, digitsEnd, end, packed, upper);
      packed += (digitsEnd - digitsStart + 1) / 2;
      start = end;
    }
    this.digitBytes = packed;
    IntStream.Builder spans = IntStream.builder();
    for (int start = 0, end; start < length; start = end) {
      end = endOf(alphabets[start], start, length);
      if (alphabets[start] == FREE) {
        spans.add(start).add(packed).add(end - start);
        packed += end - start;
      }
    }
    this.steps = Arrays.copyOf(found, stepCount);
    this.freeSpans = spans.build().toArray();
    this.packedLength = packed;
    ByteWriter stored = new ByteWriter(64);
    write(stored);
    this.identity = new String(stored.toArray(), StandardCharsets.ISO_8859_1).intern();
  }

  @SuppressWarnings("ReferenceEquality") // Both are interned.
  boolean isSameAs(Shape other) {
    return identity == other.identity;
  }

  private int endOf(byte alphabet, int start, int limit) {
    int end = start;
    while (end < limit && alphabets[end] == alphabet) {
      end++;
    }
    return end;
  }

  private ShapeStep step(
      int start, int digitsStart, int digitsEnd, int end, int packed, boolean upper) {
    int digits = digitsEnd - digitsStart;
    int digitShift = digits == 0 ? 0 : 8 * (digitsStart - start);
    long digitMask = Bytes.lowBytes(digits);
    long fixedMask = Bytes.lowBytes(end - start) & ~(digitMask << digitShift);
    long word = Bytes.getLong(Arrays.copyOfRange(template, start, start + Long.BYTES), 0);
    return new ShapeStep(
        start,
        packed,
        fixedMask,
        word & fixedMask,
        digitShift,
        digitMask,
        8 * ((digits + 1) / 2),
        (upper ? 'A' : 'a') - '9' - 1);
  }

  Kernels.Routes routes() {
    BytePattern pattern = BytePattern.ofLength(length);
    int[] nibbles = new int[length];
    for (int at = 0, free = digitBytes; at < length; at++) {
      nibbles[at] = alphabets[at] == FREE ? 2 * free++ : -1;
      if (alphabets[at] == FIXED) {
        pattern.allowOnly(at, template[at]);
      } else if (alphabets[at] != FREE) {
        pattern.allowHex(at, alphabets[at] == UPPER_HEX);
      }
    }
    for (ShapeStep step : steps) {
      step.route(nibbles);
    }
    return new Kernels.Routes(pattern, nibbles, packedLength);
  }

  /** The words that hold the packed digits. */
  int digitWords() {
    return (digitBytes + Long.BYTES - 1) / Long.BYTES;
  }

  /**
   * Packs the digits of strings of this length into {@code words}, a column for each word, and
   * leaves zero in {@code wrong} for those that have this shape.
   */
  void packDigits(
      byte[] source, int[] starts, int count, long[][] words, long[] wrong, long[] scratch) {
    Arrays.fill(wrong, 0, count, 0);
    for (int word = 0; word < digitWords(); word++) {
      Arrays.fill(words[word], 0, count, 0);
    }
    for (ShapeStep step : steps) {
      step.pack(source, starts, count, words, wrong, scratch);
    }
  }

  /** Puts packed digits after the tags at {@code starts}, and changes no byte past them. */
  void storeDigits(long[][] words, int count, byte[] target, int[] starts) {
    for (int word = 0; word < words.length; word++) {
      int at = word * Long.BYTES;
      Words.store(words[word], count, target, starts, 1 + at, digitBytes - at);
    }
  }

  boolean hasFreeBytes() {
    return freeSpans.length > 0;
  }

  void packFreeBytes(byte[] source, int start, byte[] target, int at) {
    for (int i = 0; i < freeSpans.length; i += 3) {
      System.arraycopy(
          source, start + freeSpans[i], target, at + freeSpans[i + 1], freeSpans[i + 2]);
    }
  }

  /** Unpacks many strings, each into its place, and changes no other byte of the target. */
  void unpack(byte[] source, int[] ats, byte[] target, int[] starts, int count, long[] scratch) {
    for (ShapeStep step : steps) {
      step.unpack(source, ats, target, starts, count, length, scratch);
    }
    for (int i = 0; freeSpans.length > 0 && i < count; i++) {
      unpackFreeBytes(source, ats[i], target, starts[i]);
    }
  }

  /** Unpacks one string, and may write up to 7 bytes past it. */
  void unpack(byte[] source, int at, byte[] target, int start) {
    for (ShapeStep step : steps) {
      step.unpack(source, at, target, start);
    }
    unpackFreeBytes(source, at, target, start);
  }

  private void unpackFreeBytes(byte[] source, int at, byte[] target, int start) {
    for (int i = 0; i < freeSpans.length; i += 3) {
      System.arraycopy(
          source, at + freeSpans[i + 1], target, start + freeSpans[i], freeSpans[i + 2]);
    }
  }

  /** Writes the length, then each stretch of one alphabet as its kind, length and fixed bytes. */
  void write(ByteWriter out) {
    out.writeCount(length);
    for (int start = 0, end; start < length; start = end) {
      end = endOf(alphabets[start], start, length);
      out.writeCount((end - start) << 2 | alphabets[start]);
      if (alphabets[start] == FIXED) {
        out.writeBytes(template, start, end - start);
      }
    }
  }

  static Shape read(ByteReader in) {
    int length = in.readCount(MAX_LENGTH);
    byte[] alphabets = new byte[length];
    byte[] template = new byte[length];
    for (int start = 0, end; start < length; start = end) {
      int stretch = in.readCount((length - start) << 2 | FREE);
      end = start + (stretch >>> 2);
      if (end == start) {
        throw PermacodeException.damaged("A shape of packed strings is malformed.");
      }
      Arrays.fill(alphabets, start, end, (byte) (stretch & 3));
      if (alphabets[start] == FIXED) {
        System.arraycopy(in.readBytes(end - start), 0, template, start, end - start);
      }
    }
    if (READ.size() >= MAX_READ) {
      READ.clear();
    }
    ByteBuffer key = ByteBuffer.allocate(2 * length).put(alphabets).put(template).flip();
    return READ.computeIfAbsent(key, unused -> new Shape(alphabets, template));
  }
}

package dev.permacode.vectors;

import static dev.permacode.core.strings.Polymur.LONGEST;
import static dev.permacode.core.strings.Polymur.MIDDLING;
import static dev.permacode.core.strings.Polymur.MIXER;
import static dev.permacode.vectors.Inlined.WIDTH;
import static dev.permacode.vectors.Inlined.high;
import static dev.permacode.vectors.Inlined.load;
import static dev.permacode.vectors.Inlined.reduce;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ULT;
import static jdk.incubator.vector.VectorOperators.XOR;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.permacode.core.strings.Kernels;
import dev.permacode.core.strings.Polymur;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;

/**
 * PolymurHash 2.0, bit for bit, on eight strings of 8 to 49 bytes at once. It multiplies seven
 * overlapping words of seven bytes in pairs. Strings of other lengths go to the library.
 */
final class VectorHash implements Kernels.Hashing {
  private static final int SHORTEST = 8;

  private static final int LANES = 8;

  /** Eight strings' words: at first a vector for each string, and then one for each word. */
  private static final int SQUARE = LANES * LANES;

  private static final int STEP = 128;
  private static final ThreadLocal<long[]> WORDS =
      ThreadLocal.withInitial(() -> new long[STEP * LANES]);
  private static final ThreadLocal<int[]> OTHERS = ThreadLocal.withInitial(() -> new int[STEP]);

  /** For each length, where the bytes of the seven words come from. The eighth is the length. */
  private static final byte[] SOURCES = new byte[WIDTH * WIDTH];

  /** For each round of transposing a square, the two ways to choose from a pair of vectors. */
  private static final long[] SWAPS = new long[6 * LANES];

  private static final long[] OF_STRING = new long[LANES];
  private static final long[] OF_LENGTH = {0, 0, 0, 0, 0, 0, 0, 0xFF};

  static {
    for (int n = SHORTEST; n <= LONGEST; n++) {
      int middle = (n - 7) / 2;
      int[] starts =
          n < MIDDLING
              ? new int[] {0, middle, n - 7, 0, middle, 0, 0, n}
              : new int[] {0, middle, n - 7, 7, 14, n - 21, n - 14, n};
      for (int i = 0; i < WIDTH; i++) {
        SOURCES[n * WIDTH + i] = (byte) (starts[i / Long.BYTES] + i % Long.BYTES);
      }
    }
    for (int i = 0; i < SWAPS.length; i++) {
      int bit = 1 << (i / (2 * LANES));
      int lane = i % LANES;
      SWAPS[i] = (lane & ~bit) | (i / LANES % 2 == 0 ? 0 : bit) | ((lane & bit) == 0 ? 0 : LANES);
    }
    Arrays.fill(OF_STRING, 0, LANES - 1, -1L >>> Byte.SIZE);
  }

  private final Hasher64 polymur;
  private final long k;
  private final long k2;
  private final long k3;
  private final long k4;
  private final long k7;
  private final long s;

  VectorHash(Polymur keys) {
    polymur = keys.library();
    k = keys.k();
    k2 = keys.k2();
    k3 = keys.k3();
    k4 = keys.k4();
    k7 = keys.k7();
    s = keys.s();
  }

  @Override
  public void ofRange(Strings strings, int from, int to, long[] into, int at) {
    long[] words = WORDS.get();
    int[] others = OTHERS.get();
    for (int first = from; first < to; first += STEP) {
      int count = Math.min(STEP, to - first);
      int length = Math.clamp(strings.length(first), SHORTEST, LONGEST);
      int left = 0;
      if (strings.allHaveLength(first, first + count, length)) {
        evenToWords(strings.bytes(), strings.start(first), length, count, words);
      } else {
        left = toWords(strings.bytes(), strings.offsets(), first, count, words, others);
      }
      if (left < count) {
        transpose(words, count);
        firstProduct(words, count);
        middleProducts(words, count);
        lastProduct(words, count);
        System.arraycopy(words, 0, into, at + first - from, count);
      }
      for (int i = 0; i < left; i++) {
        int row = others[i];
        into[at + row - from] =
            polymur.hashBytesToLong(strings.bytes(), strings.start(row), strings.length(row));
      }
    }
  }

  /** Lists the strings of other lengths, and returns how many there are. */
  private static int toWords(
      byte[] bytes, int[] offsets, int first, int count, long[] words, int[] others) {
    LongVector ofString = load(OF_STRING, 0);
    LongVector ofLength = load(OF_LENGTH, 0);
    int left = 0;
    for (int i = 0; i < count; i++) {
      int start = offsets[first + i];
      int length = offsets[first + i + 1] - start;
      var sources = load(SOURCES, (length & (WIDTH - 1)) * WIDTH);
      LongVector own = sources.selectFrom(load(bytes, start)).reinterpretAsLongs().and(ofString);
      own.or(sources.reinterpretAsLongs().and(ofLength)).intoArray(words, i * LANES);
      others[left] = first + i;
      left += ((length - SHORTEST) | (LONGEST - length)) >>> 31;
    }
    return left;
  }

  private static void evenToWords(byte[] bytes, int start, int length, int count, long[] words) {
    var sources = load(SOURCES, length * WIDTH);
    LongVector ofString = load(OF_STRING, 0);
    LongVector lastWord = sources.reinterpretAsLongs().and(load(OF_LENGTH, 0));
    for (int i = 0, at = start; i < count; i++, at += length) {
      LongVector own = sources.selectFrom(load(bytes, at)).reinterpretAsLongs().and(ofString);
      own.or(lastWord).intoArray(words, i * LANES);
    }
  }

  private static void transpose(long[] words, int count) {
    LongVector a1 = load(SWAPS, 0);
    LongVector b1 = load(SWAPS, LANES);
    LongVector a2 = load(SWAPS, 2 * LANES);
    LongVector b2 = load(SWAPS, 3 * LANES);
    LongVector a4 = load(SWAPS, 4 * LANES);
    LongVector b4 = load(SWAPS, 5 * LANES);
    for (int at = 0; at < count * LANES; at += SQUARE) {
      LongVector r0 = load(words, at), r1 = load(words, at + 8);
      LongVector r2 = load(words, at + 16), r3 = load(words, at + 24);
      LongVector r4 = load(words, at + 32), r5 = load(words, at + 40);
      LongVector r6 = load(words, at + 48), r7 = load(words, at + 56);
      LongVector s0 = a1.selectFrom(r0, r1), s1 = b1.selectFrom(r0, r1);
      LongVector s2 = a1.selectFrom(r2, r3), s3 = b1.selectFrom(r2, r3);
      LongVector s4 = a1.selectFrom(r4, r5), s5 = b1.selectFrom(r4, r5);
      LongVector s6 = a1.selectFrom(r6, r7), s7 = b1.selectFrom(r6, r7);
      LongVector t0 = a2.selectFrom(s0, s2), t2 = b2.selectFrom(s0, s2);
      LongVector t1 = a2.selectFrom(s1, s3), t3 = b2.selectFrom(s1, s3);
      LongVector t4 = a2.selectFrom(s4, s6), t6 = b2.selectFrom(s4, s6);
      LongVector t5 = a2.selectFrom(s5, s7), t7 = b2.selectFrom(s5, s7);
      a4.selectFrom(t0, t4).intoArray(words, at);
      a4.selectFrom(t1, t5).intoArray(words, at + 8);
      a4.selectFrom(t2, t6).intoArray(words, at + 16);
      a4.selectFrom(t3, t7).intoArray(words, at + 24);
      b4.selectFrom(t0, t4).intoArray(words, at + 32);
      b4.selectFrom(t1, t5).intoArray(words, at + 40);
      b4.selectFrom(t2, t6).intoArray(words, at + 48);
      b4.selectFrom(t3, t7).intoArray(words, at + 56);
    }
  }

  /** Adds the product of the first two words to the sixth. */
  private void firstProduct(long[] words, int count) {
    for (int at = 0; at < count * LANES; at += SQUARE) {
      LongVector a = load(words, at).add(k2);
      LongVector b = load(words, at + 8).add(k7);
      load(words, at + 40).add(reduce(high(a, b), a.mul(b))).intoArray(words, at + 40);
    }
  }

  /** Leaves the halves of the sum of two products in place of the first two words. */
  private void middleProducts(long[] words, int count) {
    for (int at = 0; at < count * LANES; at += SQUARE) {
      LongVector a = load(words, at + 16).add(k);
      LongVector b = load(words, at + 56).add(k3);
      LongVector c = load(words, at + 24).add(k2);
      LongVector d = load(words, at + 32).add(k7);
      LongVector one = a.mul(b);
      LongVector low = one.add(c.mul(d));
      low.intoArray(words, at);
      high(a, b).add(high(c, d)).add(1, low.compare(ULT, one)).intoArray(words, at + 8);
    }
  }

  /** Leaves the hashes at the start of the array. */
  private void lastProduct(long[] words, int count) {

    for (int row = 0; row < count; row += LANES) {
      int at = row * LANES;
      LongVector a = load(words, at + 40);
      LongVector b = load(words, at + 48).add(k4).blend(0, load(words, at + 56).lt(MIDDLING));
      LongVector before = load(words, at);
      LongVector low = before.add(a.mul(b));
      LongVector x =
          reduce(load(words, at + 8).add(high(a, b)).add(1, low.compare(ULT, before)), low);
      x = x.lanewise(XOR, x.lanewise(LSHR, 32)).mul(MIXER);
      x = x.lanewise(XOR, x.lanewise(LSHR, 32)).mul(MIXER);
      x.lanewise(XOR, x.lanewise(LSHR, 28)).add(s).intoArray(words, row);
    }
  }
}

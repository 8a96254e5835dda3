package dev.permacode.vectors;

import static dev.permacode.core.strings.Polymur.MIXER;
import static dev.permacode.vectors.Inlined.load;
import static dev.permacode.vectors.Inlined.lowHalf;
import static dev.permacode.vectors.Inlined.reduceColumns;
import static dev.permacode.vectors.Inlined.topHalf;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Kernels;
import dev.permacode.core.strings.Polymur;
import dev.permacode.core.strings.Strings;
import java.util.stream.LongStream;
import jdk.incubator.vector.LongVector;

/**
 * PolymurHash 2.0 for AVX2, which multiplies only halves of words, and has no quick way to turn
 * strings into columns of words. Plain loads do that, and it pays only if their length is a
 * constant.
 */
final class VectorUuidHash implements Kernels.Hashing {
  private static final int LENGTH = 36;

  /** What those factors have besides the keys: five words, and the first product. */
  private static final long MOST_OF_WORDS = 1L << 62;

  private static final int LANES = Inlined.LONGS.length();
  private static final int STEP = 136;
  private static final ThreadLocal<long[]> COLUMNS =
      ThreadLocal.withInitial(() -> new long[5 * STEP]);

  private final Polymur keys;

  VectorUuidHash(Polymur keys) {
    this.keys = keys;
  }

  /** Whether the six factors of a sum are always under 2^64 together, as for nearly all keys. */
  static boolean suits(Polymur keys) {
    long eighth =
        LongStream.of(keys.k(), keys.k2(), keys.k3(), keys.k4(), keys.k7(), MOST_OF_WORDS)
            .map(key -> (key >>> 3) + 1)
            .sum();
    return eighth < 1L << 61;
  }

  @Override
  public void ofRange(Strings strings, int from, int to, long[] into, int at) {
    long[] columns = COLUMNS.get();
    for (int first = from; first < to; first += STEP) {
      int count = Math.min(STEP, to - first);
      if (strings.allHaveLength(first, first + count, LENGTH)) {
        toColumns(strings.bytes(), strings.start(first), count, columns);
        firstProduct(columns, count);
        middleProducts(columns, count);
        lastProduct(columns, count);
        mix(columns, count);
        System.arraycopy(columns, 0, into, at + first - from, count);
      } else {
        keys.ofRange(strings, first, first + count, into, at + first - from);
      }
    }
  }

  /** A factor has seven bytes of a word. The middle word gives two. */
  private static void toColumns(byte[] bytes, int start, int count, long[] columns) {
    for (int i = 0; i < count; i++) {
      int at = start + LENGTH * i;
      columns[i] = Bytes.getLong(bytes, at);
      columns[STEP + i] = Bytes.getLong(bytes, at + 6);
      columns[2 * STEP + i] = Bytes.getLong(bytes, at + 14);
      columns[3 * STEP + i] = Bytes.getLong(bytes, at + 21);
      columns[4 * STEP + i] = Bytes.getLong(bytes, at + 28);
    }
  }

  /** Leaves the last product's first factor in the first column. */
  private void firstProduct(long[] columns, int count) {
    long k2 = keys.k2();
    long k7 = keys.k7();
    for (int i = 0; i < count; i += LANES) {
      LongVector middle = load(columns, 2 * STEP + i);
      LongVector a = load(columns, i).and(Polymur.SEVEN_BYTES).add(k2);
      LongVector b = middle.and(Polymur.SEVEN_BYTES).add(k7);
      LongVector low = lowHalf(a).mul(lowHalf(b));
      LongVector cross = lowHalf(a).mul(topHalf(b)).add(topHalf(a).mul(lowHalf(b)));
      reduceColumns(topHalf(a).mul(topHalf(b)), cross.add(topHalf(low)), lowHalf(low))
          .add(middle.lanewise(LSHR, 8))
          .intoArray(columns, i);
      b.intoArray(columns, 2 * STEP + i);
    }
  }

  /** Leaves their sum in place of their words, as three parts that are 32 bits apart. */
  private void middleProducts(long[] columns, int count) {
    long k = keys.k();
    long k2 = keys.k2();
    LongVector d = LongVector.broadcast(Inlined.LONGS, keys.k3() + LENGTH);
    for (int i = 0; i < count; i += LANES) {
      LongVector a = load(columns, STEP + i).lanewise(LSHR, 8).add(k2);
      LongVector b = load(columns, 2 * STEP + i);
      LongVector c = load(columns, 4 * STEP + i).lanewise(LSHR, 8).add(k);
      LongVector a0 = lowHalf(a), a1 = topHalf(a), b0 = lowHalf(b), b1 = topHalf(b);
      LongVector c0 = lowHalf(c), c1 = topHalf(c), d0 = lowHalf(d), d1 = topHalf(d);
      LongVector one = a0.mul(b0), other = c0.mul(d0);
      lowHalf(one).add(lowHalf(other)).intoArray(columns, STEP + i);
      LongVector cross = a0.mul(b1).add(a1.mul(b0)).add(c0.mul(d1)).add(c1.mul(d0));
      cross.add(topHalf(one)).add(topHalf(other)).intoArray(columns, 2 * STEP + i);
      a1.mul(b1).add(c1.mul(d1)).intoArray(columns, 4 * STEP + i);
    }
  }

  /** The middle part is less than the sum of all factors. */
  private void lastProduct(long[] columns, int count) {
    long k4 = keys.k4();
    for (int i = 0; i < count; i += LANES) {
      LongVector a = load(columns, i);
      LongVector b = load(columns, 3 * STEP + i).lanewise(LSHR, 8).add(k4);
      LongVector a0 = lowHalf(a), a1 = topHalf(a), b0 = lowHalf(b), b1 = topHalf(b);
      LongVector low = a0.mul(b0).add(load(columns, STEP + i));
      LongVector cross = a0.mul(b1).add(a1.mul(b0)).add(load(columns, 2 * STEP + i));
      LongVector high = a1.mul(b1).add(load(columns, 4 * STEP + i));
      reduceColumns(high, cross.add(topHalf(low)), lowHalf(low)).intoArray(columns, i);
    }
  }

  private void mix(long[] columns, int count) {
    long s = keys.s();
    LongVector mixer = LongVector.broadcast(Inlined.LONGS, MIXER);
    LongVector m0 = lowHalf(mixer), m1 = topHalf(mixer);
    for (int i = 0; i < count; i += LANES) {
      LongVector x = load(columns, i);
      LongVector x1 = topHalf(x), x0 = lowHalf(x.lanewise(XOR, x1));
      LongVector y = x0.mul(m1).add(x1.mul(m0)).lanewise(LSHL, 32).add(x0.mul(m0));
      LongVector y1 = topHalf(y), y0 = lowHalf(y.lanewise(XOR, y1));
      LongVector z = y0.mul(m1).add(y1.mul(m0)).lanewise(LSHL, 32).add(y0.mul(m0));
      z.lanewise(XOR, z.lanewise(LSHR, 28)).add(s).intoArray(columns, i);
    }
  }
}

package dev.permacode.vectors;

import static dev.permacode.core.strings.Polymur.PRIME;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** The only methods that may take or return a vector: see bin/lib/vectors.flags. */
final class Inlined {
  /** Without its permutations of bytes, AVX-512 is of no more use here than AVX2. */
  static final VectorSpecies<Byte> BYTES =
      (ByteVector.SPECIES_PREFERRED.length() == 64 && Vectors.processorHas("avx512vbmi"))
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_256;

  static final int WIDTH = BYTES.length();
  static final boolean WIDE = WIDTH == 64;
  static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);
  static final VectorSpecies<Long> LONGS = BYTES.withLanes(long.class);

  private static final long LOW_HALF = 0xFFFF_FFFFL;

  private Inlined() {}

  static ByteVector load(byte[] array, int at) {
    return ByteVector.fromArray(BYTES, array, at);
  }

  static IntVector load(int[] array, int at) {
    return IntVector.fromArray(INTS, array, at);
  }

  static LongVector load(long[] array, int at) {
    return LongVector.fromArray(LONGS, array, at);
  }

  // The compiler knows that a product of two of these takes one instruction.

  static LongVector lowHalf(LongVector words) {
    return words.and(LOW_HALF);
  }

  static LongVector topHalf(LongVector words) {
    return words.lanewise(LSHR, 32);
  }

  /** {@link #reduce} for three parts that are 32 bits apart, of which the lowest has no more. */
  static LongVector reduceColumns(LongVector high, LongVector middle, LongVector low) {
    LongVector below = middle.lanewise(LSHL, 32).and(PRIME).or(low);
    return below.add(middle.lanewise(LSHR, 29)).add(high.lanewise(LSHL, 3));
  }

  /** The high half of a product. Both factors are under 2^63, so the middle sum can't overflow. */
  static LongVector high(LongVector a, LongVector b) {
    LongVector a0 = a.and(LOW_HALF);
    LongVector a1 = a.lanewise(LSHR, 32);
    LongVector b0 = b.and(LOW_HALF);
    LongVector b1 = b.lanewise(LSHR, 32);
    LongVector middle = a0.mul(b1).add(a1.mul(b0)).add(a0.mul(b0).lanewise(LSHR, 32));
    return a1.mul(b1).add(middle.lanewise(LSHR, 32));
  }

  /** One step of reducing 128 bits modulo 2^61 - 1. */
  static LongVector reduce(LongVector high, LongVector low) {
    return low.and(PRIME).add(low.lanewise(LSHR, 61).or(high.lanewise(LSHL, 3)));
  }

  /**
   * The bytes that are not in a range. Its lowest byte and its count of more have their signs
   * flipped, since AVX2 compares only signed numbers.
   */
  static VectorMask<Byte> outside(ByteVector text, ByteVector lowest, ByteVector more) {
    return text.sub(lowest).compare(GT, more);
  }

  static ByteVector loadFlipped(byte[] array, int at) {
    return load(array, at).lanewise(XOR, Byte.MIN_VALUE);
  }

  /** Each byte of the result takes one of the values whole, and one as its high half. */
  static ByteVector join(ByteVector values, ByteVector lows, ByteVector highs) {
    IntVector raised = highs.selectFrom(values).reinterpretAsInts().lanewise(LSHL, 4);
    return lows.selectFrom(values).or(raised.reinterpretAsBytes());
  }

  /** Leaves the next byte's bits at the top of each. The processor has no shift of bytes. */
  static ByteVector lower(ByteVector bytes, int bits) {
    return bytes.reinterpretAsInts().lanewise(LSHR, bits).reinterpretAsBytes();
  }
}

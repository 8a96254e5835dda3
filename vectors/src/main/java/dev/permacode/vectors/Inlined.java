package dev.permacode.vectors;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.UGT;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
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
  private static final long PRIME = (1L << 61) - 1;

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

  /** A bit for each byte that is in neither of a pattern's ranges. */
  static long misfits(
      ByteVector text,
      ByteVector lowest,
      ByteVector more,
      ByteVector otherLowest,
      ByteVector otherMore) {
    return text.sub(otherLowest)
        .compare(UGT, otherMore, text.sub(lowest).compare(UGT, more))
        .toLong();
  }

  /** Each byte of the result takes one of the values whole, and one as its high half. */
  static ByteVector join(ByteVector values, ByteVector lows, ByteVector highs) {
    IntVector raised = highs.selectFrom(values).reinterpretAsInts().lanewise(LSHL, 4);
    return lows.selectFrom(values).or(raised.reinterpretAsBytes());
  }

  /** The bytes of input that a tag of Snappy would take if it began at each. */
  static ByteVector sizesOfTags(ByteVector bytes) {
    ByteVector kind = bytes.and((byte) 3);
    ByteVector literal = lower(bytes, 2).and((byte) 63).add((byte) 1);
    return kind.blend(literal, kind.eq((byte) 0)).add((byte) 1);
  }

  /** Leaves the next byte's bits at the top of each. The processor has no shift of bytes. */
  static ByteVector lower(ByteVector bytes, int bits) {
    return bytes.reinterpretAsInts().lanewise(LSHR, bits).reinterpretAsBytes();
  }
}

package dev.permacode.formats.parquet;

import dev.permacode.core.Bytes;
import dev.permacode.formats.ReadOptions;
import java.util.Arrays;
import java.util.UUID;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * A chunk's least and greatest value, by its footer. They are the only sign of damage to a page
 * that has no checksum.
 */
sealed interface Bounds {
  boolean hold(Values value);

  /** Null unless the footer gives both, for a type whose order all writers agree on. */
  static @Nullable Bounds of(@Nullable Statistics chunk, Type stored, ValueType type) {
    // The older fields, min and max, were often compared as signed bytes.
    if (chunk == null || !chunk.isSetMin_value() || !chunk.isSetMax_value()) {
      return null;
    }
    byte[] least = chunk.getMin_value();
    byte[] greatest = chunk.getMax_value();
    return switch (type) {
      case BYTES -> stored == Type.BYTE_ARRAY ? OfBytes.of(least, greatest) : null;
      case UUID -> OfBytes.of(least, greatest);
      case SIGNED, SIGNED_8, SIGNED_16, DECIMAL -> OfIntegers.of(least, greatest, stored, 0);
      case UNSIGNED_8, UNSIGNED_16, UNSIGNED_32, UNSIGNED_64 ->
          OfIntegers.of(least, greatest, stored, Long.MIN_VALUE);
      default -> null;
    };
  }

  /** Steps through that many values. */
  default boolean holdFor(Values values, int count) {
    for (int i = 0; i < count; i++) {
      values.advance();
      if (!hold(values)) {
        return false;
      }
    }
    return true;
  }

  default void check(Values values, int count) {
    if (!holdFor(values, count)) {
      throw new BadData(
          "it is damaged: a value near here is outside the bounds that its footer gives. Copy or"
              + " write the file again."
              + ReadOptions.OR_EXACT);
    }
  }

  /**
   * Writers cut long bounds short, so only as much of a value is compared.
   *
   * @param shared how many bytes both bounds start with. The next eight settle most values.
   */
  record OfBytes(byte[] least, byte[] greatest, int shared, long leastWord, long greatestWord)
      implements Bounds {
    static OfBytes of(byte[] least, byte[] greatest) {
      int shared = Math.max(0, Arrays.mismatch(least, greatest));
      return new OfBytes(least, greatest, shared, wordOf(least, shared), wordOf(greatest, shared));
    }

    @Override
    public boolean hold(Values value) {
      int at = value.start + shared;
      if (value.length > shared && at <= value.bytes.length - Long.BYTES) {
        long word = wordOf(value.bytes, at, value.length - shared);
        if (word > leastWord
            && word < greatestWord
            && (shared == 0 || Bytes.equal(value.bytes, value.start, least, 0, shared))) {
          return true;
        }
      }
      return compare(value, least) >= 0 && compare(value, greatest) <= 0;
    }

    private static long wordOf(byte[] bound, int at) {
      return wordOf(Arrays.copyOfRange(bound, at, at + Long.BYTES), 0, Long.BYTES);
    }

    /** One to eight bytes and then zeros, as a number that is ordered as they are. */
    private static long wordOf(byte[] bytes, int at, int length) {
      long kept = -1L << (Byte.SIZE * Math.max(0, Long.BYTES - length));
      return (Long.reverseBytes(Bytes.getLong(bytes, at)) & kept) ^ Long.MIN_VALUE;
    }

    private static int compare(Values value, byte[] bound) {
      int end = value.start + Math.min(value.length, bound.length);
      return Arrays.compareUnsigned(value.bytes, value.start, end, bound, 0, bound.length);
    }
  }

  /** Numbers are compared after an XOR with {@code flip}, which orders unsigned ones. */
  record OfIntegers(long least, long greatest, long flip) implements Bounds {
    static @Nullable Bounds of(byte[] least, byte[] greatest, Type stored, long flip) {
      int width = stored == Type.INT32 ? Integer.BYTES : Long.BYTES;
      return least.length == width && greatest.length == width
          ? new OfIntegers(numberOf(least) ^ flip, numberOf(greatest) ^ flip, flip)
          : null;
    }

    private static long numberOf(byte[] bound) {
      return bound.length == Integer.BYTES ? Bytes.getInt(bound, 0) : Bytes.getLong(bound, 0);
    }

    @Override
    public boolean hold(Values value) {
      long number = value.number ^ flip;
      return number >= least && number <= greatest;
    }
  }
}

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
      case BYTES -> stored == Type.BYTE_ARRAY ? new OfBytes(least, greatest) : null;
      case UUID -> new OfBytes(least, greatest);
      case SIGNED, DECIMAL -> OfIntegers.of(least, greatest, stored, 0);
      case UNSIGNED_32, UNSIGNED_64 -> OfIntegers.of(least, greatest, stored, Long.MIN_VALUE);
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

  /** Writers cut long bounds short, so only as much of a value is compared. */
  record OfBytes(byte[] least, byte[] greatest, long leastStart, long greatestStart)
      implements Bounds {
    OfBytes(byte[] least, byte[] greatest) {
      this(
          least,
          greatest,
          startOf(Arrays.copyOf(least, Long.BYTES), 0),
          startOf(Arrays.copyOf(greatest, Long.BYTES), 0));
    }

    @Override
    public boolean hold(Values value) {
      if (value.length >= Long.BYTES) {
        long start = startOf(value.bytes, value.start);
        if (start > leastStart && start < greatestStart) {
          return true;
        }
      }
      return compare(value, least) >= 0 && compare(value, greatest) <= 0;
    }

    /** Eight bytes, as a number that is ordered as they are. */
    private static long startOf(byte[] bytes, int at) {
      return Long.reverseBytes(Bytes.getLong(bytes, at)) ^ Long.MIN_VALUE;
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

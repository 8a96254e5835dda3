package dev.permacode.sql;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The functions of single cells, which are in portable 64-bit Roaring. Other bytes give an {@link
 * IllegalArgumentException}.
 */
public final class Bitmaps {
  /** An engine holds an array in memory whole. */
  private static final int MOST_LISTED = 100_000_000;

  private Bitmaps() {}

  public static byte[] and(byte[] one, byte[] other) {
    return combine(one, other, (into, by) -> into.and(by));
  }

  public static byte[] or(byte[] one, byte[] other) {
    return combine(one, other, (into, by) -> into.or(by));
  }

  public static byte[] andNot(byte[] one, byte[] other) {
    return combine(one, other, (into, by) -> into.andNot(by));
  }

  private static byte[] combine(
      byte[] one, byte[] other, BiConsumer<Roaring64NavigableMap, Roaring64NavigableMap> change) {
    Roaring64NavigableMap set = read(one);
    change.accept(set, read(other));
    return write(set);
  }

  public static long count(byte[] bitmap) {
    return read(bitmap).getLongCardinality();
  }

  /** In rising order. */
  public static long[] codes(byte[] bitmap) {
    Roaring64NavigableMap set = read(bitmap);
    if (set.getLongCardinality() > MOST_LISTED) {
      throw new IllegalArgumentException(
          "The bitmap has over %,d codes. List each row's before merging them."
              .formatted(MOST_LISTED));
    }
    return set.toArray();
  }

  static Roaring64NavigableMap empty() {
    return new Roaring64NavigableMap(/* signedLongs= */ false, /* cacheCardinalities= */ false);
  }

  static Roaring64NavigableMap read(byte[] bitmap) {
    Roaring64NavigableMap set = empty();
    ByteArrayInputStream in = new ByteArrayInputStream(bitmap);
    try {
      set.deserializePortable(new DataInputStream(in));
      if (in.available() > 0) {
        throw new IOException("Bytes are left over.");
      }
    } catch (IOException | RuntimeException e) {
      throw new IllegalArgumentException("A cell is not a bitmap in portable 64-bit Roaring.", e);
    }
    return set;
  }

  static byte[] write(Roaring64NavigableMap set) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      set.serializePortable(new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}

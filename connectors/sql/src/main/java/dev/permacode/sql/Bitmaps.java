package dev.permacode.sql;

import java.util.List;

/**
 * The functions of single cells, which are in portable 64-bit Roaring. Other bytes give an {@link
 * IllegalArgumentException}.
 */
public final class Bitmaps {
  /** An engine holds an array in memory whole. */
  private static final int MOST_LISTED = 100_000_000;

  private Bitmaps() {}

  public static byte[] and(byte[] one, byte[] other) {
    return CodeSet.merge(List.of(one, other), CodeSet.AND).toCell();
  }

  public static byte[] or(byte[] one, byte[] other) {
    return CodeSet.merge(List.of(one, other), CodeSet.OR).toCell();
  }

  public static byte[] andNot(byte[] one, byte[] other) {
    return CodeSet.merge(List.of(one, other), CodeSet.AND_NOT).toCell();
  }

  public static long count(byte[] bitmap) {
    return CodeSet.read(bitmap).count();
  }

  /** In rising order. */
  public static long[] codes(byte[] bitmap) {
    CodeSet set = CodeSet.read(bitmap);
    if (set.count() > MOST_LISTED) {
      throw new IllegalArgumentException(
          "The bitmap has over %,d codes. List each row's before merging them."
              .formatted(MOST_LISTED));
    }
    return set.toArray();
  }
}

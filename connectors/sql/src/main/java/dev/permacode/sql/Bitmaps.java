package dev.permacode.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions of single cells, which are in portable 64-bit Roaring. Other bytes, or two cells
 * whose tags name different dictionaries, give an {@link IllegalArgumentException}. A null, as an
 * outer join gives for a missing group, is the empty set.
 */
public final class Bitmaps {
  /** An engine holds an array in memory whole. */
  private static final int MOST_LISTED = 100_000_000;

  /** So the union of any number of one range's parts takes at most 8 MiB. */
  private static final int BITS_OF_A_RANGE = 26;

  /** A bitmap's members from {@code number} times 2^26 on, up to the next such code. */
  public record Part(long number, byte[] bitmap) {}

  private Bitmaps() {}

  private static byte[] orEmpty(byte @Nullable [] bitmap) {
    return bitmap == null ? new CodeSet().toCell() : bitmap;
  }

  public static byte[] and(byte @Nullable [] one, byte @Nullable [] other) {
    return CodeSet.merge(List.of(orEmpty(one), orEmpty(other)), CodeSet.AND).toCell();
  }

  public static byte[] or(byte @Nullable [] one, byte @Nullable [] other) {
    return CodeSet.merge(List.of(orEmpty(one), orEmpty(other)), CodeSet.OR).toCell();
  }

  public static byte[] andNot(byte @Nullable [] one, byte @Nullable [] other) {
    return CodeSet.merge(List.of(orEmpty(one), orEmpty(other)), CodeSet.AND_NOT).toCell();
  }

  public static long count(byte @Nullable [] bitmap) {
    return CodeSet.read(orEmpty(bitmap)).count();
  }

  /** The parts that have members, in rising order. Each keeps the tag. */
  public static List<Part> split(byte @Nullable [] bitmap) {
    return CodeSet.read(orEmpty(bitmap)).inRanges(BITS_OF_A_RANGE).entrySet().stream()
        .map(part -> new Part(part.getKey(), part.getValue().toCell()))
        .toList();
  }

  /** In rising order. */
  public static long[] codes(byte @Nullable [] bitmap) {
    CodeSet set = CodeSet.read(orEmpty(bitmap));
    if (set.count() > MOST_LISTED) {
      throw new IllegalArgumentException(
          "The bitmap has over %,d codes. List each row's before merging them."
              .formatted(MOST_LISTED));
    }
    return set.toArray();
  }
}

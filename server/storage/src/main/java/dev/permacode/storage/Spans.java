package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Stretches of a slab's ordinals that have consecutive codes. Both rise.
 *
 * @param sums a checksum of each stretch, which is not stored
 */
record Spans(int[] ordinals, int[] lengths, long[] codes, long[] sums) implements Segments {
  static final Spans NONE = new Builder().build();
  static final int BITS_EACH = 2 * Integer.SIZE + 2 * Long.SIZE;

  Spans(int[] ordinals, int[] lengths, long[] codes) {
    this(ordinals, lengths, codes, new long[codes.length]);
    Arrays.setAll(sums, this::sumOf);
  }

  private long sumOf(int span) {
    return codes[span] + ordinals[span] + lengths[span];
  }

  /** A search that ends between two sound stretches went right, whatever else it passed. */
  private int sound(int span) {
    for (int i = Math.max(0, span); i <= span + 1 && i < sums.length; i++) {
      if (sums[i] != sumOf(i)) {
        throw new Changed();
      }
    }
    return span;
  }

  /** Numbers the ordinals below {@code count} that are not dropped, from {@code firstCode} on. */
  static Spans skipping(BitSet dropped, int count, long firstCode) {
    Builder spans = new Builder();
    long code = firstCode;
    for (int start = dropped.nextClearBit(0); start < count; ) {
      int next = dropped.nextSetBit(start);
      int end = next < 0 ? count : next;
      spans.add(start, end - start, code);
      code += end - start;
      start = dropped.nextClearBit(end);
    }
    return spans.build();
  }

  @Override
  public Span get(int span) {
    return new Span(ordinals[sound(span)], lengths[span], codes[span]);
  }

  @Override
  public int count() {
    return ordinals.length;
  }

  @Override
  public long firstCode() {
    return codes[sound(0)];
  }

  @Override
  public long lastCode() {
    int last = sound(count() - 1);
    return codes[last] + lengths[last] - 1;
  }

  @Override
  public long codeOf(int ordinal) {
    int span = sound(floor(Arrays.binarySearch(ordinals, ordinal)));
    return span >= 0 && ordinal - ordinals[span] < lengths[span]
        ? codes[span] + (ordinal - ordinals[span])
        : Codes.NONE;
  }

  @Override
  public int ordinalOf(long code) {
    int span = sound(floor(Arrays.binarySearch(codes, code)));
    return span >= 0 && code - codes[span] < lengths[span]
        ? ordinals[span] + (int) (code - codes[span])
        : -1;
  }

  @Override
  public int endThrough(long code) {
    int span = sound(floor(Arrays.binarySearch(codes, code)));
    return span < 0 ? 0 : ordinals[span] + (int) Math.min(lengths[span], code - codes[span] + 1);
  }

  @Override
  public int spanOf(int ordinal) {
    int span = sound(floor(Arrays.binarySearch(ordinals, ordinal)));
    if (span < 0 || ordinal - ordinals[span] >= lengths[span]) {
      throw new Changed();
    }
    return span;
  }

  /** From a binary search's result, the index of the last element that is not above the key. */
  static int floor(int found) {
    return found >= 0 ? found : -found - 2;
  }

  static final class Builder {
    private final IntStream.Builder ordinals = IntStream.builder();
    private final IntStream.Builder lengths = IntStream.builder();
    private final LongStream.Builder codes = LongStream.builder();

    void add(int ordinal, int length, long code) {
      ordinals.add(ordinal);
      lengths.add(length);
      codes.add(code);
    }

    Spans build() {
      return new Spans(
          ordinals.build().toArray(), lengths.build().toArray(), codes.build().toArray());
    }
  }
}

package dev.permacode.formats.bitmap;

import java.util.Arrays;

/** Sorts numbers that are not negative. Dense codes differ in few bits, so they take few passes. */
final class RadixSort {
  private static final int FEW_NUMBERS = 256;
  private static final int MOST_BITS_A_PASS = 11;

  /** Loops run in pieces of this size, because the JIT compiles a method that is called often. */
  private static final int STRIDE = 1024;

  private RadixSort() {}

  /** Returns the array that it was given, or another. */
  static long[] sort(long[] numbers) {
    if (numbers.length <= FEW_NUMBERS) {
      Arrays.sort(numbers);
      return numbers;
    }
    long differing = 1;
    for (int from = 0; from < numbers.length; from += STRIDE) {
      differing |= differingBits(numbers, from, Math.min(numbers.length, from + STRIDE));
    }
    int bits = Long.SIZE - Long.numberOfLeadingZeros(differing);
    int width = Math.ceilDiv(bits, Math.ceilDiv(bits, MOST_BITS_A_PASS));
    long[] source = numbers;
    long[] target = new long[numbers.length];
    for (int shift = 0; shift < bits; shift += width) {
      sortByDigit(source, target, shift, new int[1 << width]);
      long[] sorted = target;
      target = source;
      source = sorted;
    }
    return source;
  }

  private static long differingBits(long[] numbers, int from, int to) {
    long differing = 0;
    for (int i = from; i < to; i++) {
      differing |= numbers[i] ^ numbers[0];
    }
    return differing;
  }

  private static void sortByDigit(long[] source, long[] target, int shift, int[] places) {
    for (int from = 0; from < source.length; from += STRIDE) {
      count(source, from, Math.min(source.length, from + STRIDE), shift, places);
    }
    for (int digit = 0, start = 0; digit < places.length; digit++) {
      int count = places[digit];
      places[digit] = start;
      start += count;
    }
    for (int from = 0; from < source.length; from += STRIDE) {
      scatter(source, from, Math.min(source.length, from + STRIDE), shift, places, target);
    }
  }

  private static void count(long[] source, int from, int to, int shift, int[] counts) {
    for (int i = from; i < to; i++) {
      counts[(int) (source[i] >>> shift) & (counts.length - 1)]++;
    }
  }

  private static void scatter(
      long[] source, int from, int to, int shift, int[] places, long[] target) {
    for (int i = from; i < to; i++) {
      target[places[(int) (source[i] >>> shift) & (places.length - 1)]++] = source[i];
    }
  }
}

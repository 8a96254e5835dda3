package dev.permacode.bench.check;

import java.util.concurrent.atomic.AtomicLongArray;

/** A set of numbers from 0 that many threads fill at once. */
final class AtomicBits {
  private final AtomicLongArray words;

  AtomicBits(long size) {
    words = new AtomicLongArray(Math.toIntExact(Math.ceilDiv(size, Long.SIZE)));
  }

  /** Returns false if the number was already there. */
  boolean add(long number) {
    long bit = 1L << number;
    return (words.getAndAccumulate((int) (number >>> 6), bit, (a, b) -> a | b) & bit) == 0;
  }

  long count() {
    long count = 0;
    for (int word = 0; word < words.length(); word++) {
      count += Long.bitCount(words.get(word));
    }
    return count;
  }
}

package dev.permacode.core.strings;

import java.util.Arrays;
import java.util.Comparator;

/** Finds the distinct values of a list, in segment order. Reusable; not thread-safe. */
public final class Deduplicator {
  private static final int INDEX_BITS = 31;

  /** Fewer bytes of values stay in a core's own cache. */
  private static final int CACHED_BYTES = 256 << 10;

  private final UniformSort sorter = new UniformSort();
  private long[] keys = new long[0];
  private int[] distinct = new int[0];
  private int[] ranks = new int[0];
  private int[] guesses = new int[0];
  private int distinctCount;

  @SuppressWarnings("unused") // Reads whose result went nowhere would be optimized away.
  private int sink;

  /** Sorts and deduplicates strings, none of them null, and returns how many are distinct. */
  public int run(Strings strings, long[] hashes) {
    int[] places = new int[strings.count()];
    for (int i = 0; i < places.length; i++) {
      places[i] = (int) (hashes[i] >>> 32);
    }
    return run(
        strings, places, (a, b) -> KeyedHash.compare(hashes[a], strings, a, hashes[b], strings, b));
  }

  /**
   * The same for strings or their keys.
   *
   * @param places unsigned numbers that never fall as the hash rises
   * @param order the order of indexes whose places are equal
   */
  public int run(Strings values, int[] places, Comparator<Integer> order) {
    int count = values.count();
    if (keys.length < count) {
      keys = new long[count + count / 8];
      distinct = new int[keys.length];
      ranks = new int[keys.length];
      guesses = new int[Math.min(keys.length, Strings.STRIDE)];
    }
    fillKeys(places, count);
    long[] sorted = sorter.sort(keys, count);
    distinctCount = 0;
    for (int next = 0; next < count; ) {
      int stop = Math.min(count, next + Strings.STRIDE);
      int clash = firstClash(values, sorted, rank(sorted, next, stop));
      if (clash >= 0) {
        distinctCount = ranks[indexOf(sorted[clash])] + 1;
      }
      next = clash < 0 ? stop : settleTie(values, sorted, clash, order);
    }
    return distinctCount;
  }

  /** For each rank, the index of a value that has it. */
  public int[] distinct() {
    return distinct;
  }

  /** For each value, its rank among the distinct ones. */
  public int[] ranks() {
    return ranks;
  }

  private void fillKeys(int[] places, int count) {
    for (int i = 0; i < count; i++) {
      keys[i] = Integer.toUnsignedLong(places[i]) << INDEX_BITS | i;
    }
  }

  /**
   * Ranks sorted keys as if equal places meant equal values, and returns how many such guesses it
   * made. With no branch and no look at the values, the processor never has to wait.
   */
  private int rank(long[] sorted, int from, int to) {
    long previous = from == 0 ? -1 : sorted[from - 1];
    int rank = distinctCount - 1;
    int guessed = 0;
    for (int i = from; i < to; i++) {
      int isNew = (int) (-((previous ^ sorted[i]) >>> INDEX_BITS) >>> 63);
      rank += isNew;
      distinct[rank] = indexOf(sorted[i]);
      ranks[indexOf(sorted[i])] = rank;
      guesses[guessed] = i;
      guessed += 1 - isNew;
      previous = sorted[i];
    }
    distinctCount = rank + 1;
    return guessed;
  }

  /** The first sorted key whose value differs from the one before in the same place, or -1 (R3). */
  private int firstClash(Strings values, long[] sorted, int guessed) {
    prefetch(values, sorted, guessed);
    for (int guess = 0; guess < guessed; guess++) {
      int i = guesses[guess];
      if (!values.equal(indexOf(sorted[i]), values, indexOf(sorted[i - 1]))) {
        return i;
      }
    }
    return -1;
  }

  /** The comparisons have branches that depend on each value, so their waits would not overlap. */
  private void prefetch(Strings values, long[] sorted, int guessed) {
    if (values.totalBytes() < CACHED_BYTES) {
      return;
    }
    byte[] bytes = values.bytes();
    int[] offsets = values.offsets();
    int sum = 0;
    for (int guess = 0; guess < guessed; guess++) {
      int one = indexOf(sorted[guesses[guess]]);
      int other = indexOf(sorted[guesses[guess] - 1]);
      sum += bytes[offsets[one]] + bytes[offsets[one + 1]];
      sum += bytes[offsets[other]] + bytes[offsets[other + 1]];
    }
    sink = sum;
  }

  /** Ranks all of the keys that have the clashing one's place anew, and returns where they end. */
  private int settleTie(Strings values, long[] sorted, int clash, Comparator<Integer> order) {
    int start = clash;
    int end = clash;
    while (start > 0 && samePlace(sorted[start - 1], sorted[clash])) {
      start--;
    }
    while (end < values.count() && samePlace(sorted[end], sorted[clash])) {
      end++;
    }
    Integer[] tied = new Integer[end - start];
    for (int i = 0; i < tied.length; i++) {
      tied[i] = indexOf(sorted[start + i]);
    }
    Arrays.sort(tied, order);
    distinctCount--;
    for (int i = 0; i < tied.length; i++) {
      if (i == 0 || !values.equal(tied[i], values, tied[i - 1])) {
        distinct[distinctCount++] = tied[i];
      }
      ranks[tied[i]] = distinctCount - 1;
    }
    return end;
  }

  private static int indexOf(long key) {
    return (int) key & Integer.MAX_VALUE;
  }

  private static boolean samePlace(long key, long other) {
    return (key ^ other) >>> INDEX_BITS == 0;
  }
}

package dev.permacode.storage.index;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.UniformSort;
import java.util.Arrays;

/** A list of pairs of numbers, each in one long that sorts by the first. Not thread-safe. */
public final class Pairs {

  static final int SECOND_BITS = 31;

  private final UniformSort sorter = new UniformSort();
  private long[] pairs = new long[64];
  private long[] unsorted = new long[0];
  private int count;

  /** The first has up to 32 bits. */
  public static long of(long first, int second) {
    return first << SECOND_BITS | second;
  }

  public static long first(long pair) {
    return pair >>> SECOND_BITS;
  }

  public static int second(long pair) {
    return (int) pair & Integer.MAX_VALUE;
  }

  /** What a pair adds to a sum that any one changed bit changes. It is worked out very often. */
  static long term(long pair) {
    return pair ^ (pair >>> 29);
  }

  public void add(long pair) {
    if (count == pairs.length) {
      pairs = Arrays.copyOf(pairs, 4 * count);
    }
    pairs[count++] = pair;
  }

  /** Adds so many for the caller to set, and returns the array that they are the last of. */
  public long[] extend(int added) {
    count += added;
    if (count > pairs.length) {
      pairs = Arrays.copyOf(pairs, 2 * count);
    }
    return pairs;
  }

  /** It starts with the pairs. Adding one may replace it. */
  public long[] array() {
    return pairs;
  }

  public void cutTo(int kept) {
    count = kept;
  }

  /**
   * Adds the fingerprint and the index of each of the hashes {@code from} to {@code to}, sorted.
   */
  public void addFingerprints(long[] hashes, int from, int to, int shards) {
    int first = count;
    long[] into = extend(to - from);
    for (int i = from; i < to; i++) {
      into[first - from + i] = of(KeyedHash.placeInRange(hashes[i], shards), i);
    }
    sortFrom(first);
  }

  public long get(int index) {
    return pairs[index];
  }

  public int count() {
    return count;
  }

  public void clear() {
    count = 0;
  }

  /** Sorts those from an index on. */
  public void sortFrom(int from) {
    int rising = from + 1;
    while (rising < count && pairs[rising - 1] <= pairs[rising]) {
      rising++;
    }
    if (rising < count) {
      unsorted = unsorted.length < count - from ? new long[pairs.length] : unsorted;
      System.arraycopy(pairs, from, unsorted, 0, count - from);
      System.arraycopy(sorter.sort(unsorted, count - from), 0, pairs, from, count - from);
    }
  }
}

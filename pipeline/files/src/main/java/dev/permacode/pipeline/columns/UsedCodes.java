package dev.permacode.pipeline.columns;

import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** A set of a version's codes. Once they are counted, each has a rank, from 0 in their order. */
final class UsedCodes {
  private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int STEP_ROWS = 256;

  /** After an array's compact header of 12 bytes, this keeps each pair in one line of memory. */
  private static final int FIRST = 1;

  private final Snapshot snapshot;
  private final long firstCode;

  /** Pairs: a bit for each of 32 codes, and the count of bits in earlier pairs. */
  private final int[] pairs;

  UsedCodes(Snapshot snapshot) {
    this.snapshot = snapshot;
    this.firstCode = snapshot.firstCode();
    this.pairs = new int[FIRST + Math.toIntExact(bytesFor(snapshot) / Integer.BYTES)];
  }

  static long bytesFor(Snapshot snapshot) {
    return ((snapshot.size() - snapshot.firstCode() + 1) / Integer.SIZE + 1) * Long.BYTES;
  }

  /**
   * For many threads at once. A code that is not in use is left for its row to be refused. An
   * atomic change waits for its line of memory, so two loops whose misses overlap come first: one
   * reads the lines, and one takes them from other cores by storing to the unused counts.
   */
  void add(long[] codes) {
    long[] absent = new long[STEP_ROWS];
    for (int from = 0; from < codes.length; from += STEP_ROWS) {
      int count = 0;
      for (int row = from; row < Math.min(codes.length, from + STEP_ROWS); row++) {
        long index = codes[row] - firstCode;
        absent[count] = index;
        count += ~(pairs[pairOf(index)] >>> (int) index) & 1;
      }
      for (int i = 0; i < count; i++) {
        pairs[pairOf(absent[i]) + 1] = 0;
      }
      for (int i = 0; i < count; i++) {
        if (snapshot.holds(absent[i] + firstCode)) {
          var _ = (int) INTS.getAndBitwiseOr(pairs, pairOf(absent[i]), 1 << (int) absent[i]);
        }
      }
    }
  }

  private int pairOf(long index) {
    return (int) Math.min(pairs.length - 2, FIRST + ((index >>> 5) << 1));
  }

  private int words() {
    return pairs.length / 2;
  }

  /** Call it once, after the last are added. */
  long count() {
    long count = 0;
    for (int word = 0; word < words(); word++) {
      pairs[FIRST + 2 * word + 1] = (int) count;
      count += Integer.bitCount(pairs[FIRST + 2 * word]);
    }
    return count;
  }

  Codes withRanks(int firstRank, int count) {
    int word = 0;
    for (int step = Integer.highestOneBit(words()); step > 0; step >>= 1) {
      word += (word + step < words() && firstRankIn(word + step) <= firstRank) ? step : 0;
    }
    long[] codes = new long[count];
    for (int next = firstRankIn(word) - firstRank; next < count; word++) {
      for (int bits = pairs[FIRST + 2 * word]; bits != 0 && next < count; bits &= bits - 1) {
        codes[Math.max(0, next++)] =
            firstCode + (long) word * Integer.SIZE + Integer.numberOfTrailingZeros(bits);
      }
    }
    return new Codes(codes);
  }

  private int firstRankIn(int word) {
    return pairs[FIRST + 2 * word + 1];
  }

  /** A row with no code gets rank 0. */
  void findRanks(long[] codes, int from, int count, int[] ranks) {
    // A short loop has more misses under way.
    for (int i = 0; i < count; i++) {
      ranks[i] = firstRankIn((int) (Math.max(0, codes[from + i] - firstCode) >> 5));
    }
    int unknown = 0;
    for (int i = 0; i < count; i++) {
      long index = Math.max(0, codes[from + i] - firstCode);
      int word = (int) (index >> 5);
      int upToOwn = pairs[FIRST + 2 * word] << ~(int) index;
      ranks[i] += Integer.bitCount(upToOwn << 1);
      unknown |= ~upToOwn & (int) (-codes[from + i] >> 63);
    }
    if (unknown < 0) {
      throw new IllegalStateException("A code was not there when its column was first read.");
    }
  }
}

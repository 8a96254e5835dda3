package dev.permacode.pipeline.columns;

import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import java.util.concurrent.atomic.AtomicLongArray;

/** A set of a version's codes. Once they are counted, each has a rank, from 0 in their order. */
final class UsedCodes {
  private final Snapshot snapshot;
  private final long firstCode;

  /**
   * Each word has a bit for each of 32 codes, and above them the count of bits in earlier words.
   */
  private final AtomicLongArray words;

  UsedCodes(Snapshot snapshot) {
    this.snapshot = snapshot;
    this.firstCode = snapshot.firstCode();
    this.words = new AtomicLongArray(Math.toIntExact(bytesFor(snapshot) / Long.BYTES));
  }

  static long bytesFor(Snapshot snapshot) {
    return ((snapshot.size() - snapshot.firstCode() + 1) / Integer.SIZE + 1) * Long.BYTES;
  }

  /**
   * For many threads at once. A code that is not in use is left for its row to be refused. It reads
   * first, in a loop whose misses overlap as those of atomic changes would not.
   */
  void add(long[] codes) {
    int[] before = new int[codes.length];
    for (int row = 0, last = words.length() - 1; row < codes.length; row++) {
      before[row] = (int) words.getPlain((int) Math.min(last, (codes[row] - firstCode) >>> 5));
    }
    for (int row = 0; row < codes.length; row++) {
      long bit = 1L << ((codes[row] - firstCode) & 31);
      if ((before[row] & bit) == 0 && snapshot.holds(codes[row])) {
        words.accumulateAndGet((int) ((codes[row] - firstCode) >> 5), bit, (a, b) -> a | b);
      }
    }
  }

  /** Call it once, after the last are added. */
  long count() {
    long count = 0;
    for (int word = 0; word < words.length(); word++) {
      long bits = words.getPlain(word);
      words.setPlain(word, count << Integer.SIZE | bits);
      count += Long.bitCount(bits);
    }
    return count;
  }

  Codes withRanks(int firstRank, int count) {
    int word = 0;
    for (int step = Integer.highestOneBit(words.length()); step > 0; step >>= 1) {
      word += (word + step < words.length() && firstRankIn(word + step) <= firstRank) ? step : 0;
    }
    long[] codes = new long[count];
    for (int next = firstRankIn(word) - firstRank; next < count; word++) {
      for (int bits = (int) words.getPlain(word); bits != 0 && next < count; bits &= bits - 1) {
        codes[Math.max(0, next++)] =
            firstCode + (long) word * Integer.SIZE + Integer.numberOfTrailingZeros(bits);
      }
    }
    return new Codes(codes);
  }

  private int firstRankIn(int word) {
    return (int) (words.getPlain(word) >>> Integer.SIZE);
  }

  /** A row with no code gets rank 0. */
  void findRanks(long[] codes, int from, int count, int[] ranks) {
    int unknown = 0;
    for (int i = 0; i < count; i++) {
      long index = Math.max(0, codes[from + i] - firstCode);
      long word = words.getPlain((int) (index >> 5));
      int upToOwn = (int) word << ~(int) index;
      ranks[i] = (int) (word >>> Integer.SIZE) + Integer.bitCount(upToOwn << 1);
      unknown |= ~upToOwn & (int) (-codes[from + i] >> 63);
    }
    if (unknown < 0) {
      throw new IllegalStateException("A code was not there when its column was first read.");
    }
  }
}

package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import java.util.BitSet;

/** Consecutive codes for the ordinals that a rebase left, in about a bit each however they lie. */
final class Survivors implements Numbering {
  private static final int WORDS_PER_GROUP = 8;

  private final long[] words;

  /** How many survive before each group of words. */
  private final int[] before;

  private final long firstCode;
  private final int count;

  Survivors(BitSet dropped, int ordinals, long firstCode) {
    BitSet kept = new BitSet(ordinals);
    kept.set(0, ordinals);
    kept.andNot(dropped);
    this.words = kept.toLongArray();
    this.before = new int[Math.ceilDiv(words.length, WORDS_PER_GROUP)];
    this.firstCode = firstCode;
    int seen = 0;
    for (int word = 0; word < words.length; word++) {
      if (word % WORDS_PER_GROUP == 0) {
        before[word / WORDS_PER_GROUP] = seen;
      }
      seen += Long.bitCount(words[word]);
    }
    this.count = seen;
  }

  @Override
  public long firstCode() {
    return firstCode;
  }

  @Override
  public long lastCode() {
    return firstCode + count - 1;
  }

  @Override
  public long codeOf(int ordinal) {
    int word = ordinal / Long.SIZE;
    long bit = 1L << (ordinal % Long.SIZE);
    if (ordinal < 0 || word >= words.length || (words[word] & bit) == 0) {
      return Codes.NONE;
    }
    int rank = before[word / WORDS_PER_GROUP] + Long.bitCount(words[word] & (bit - 1));
    for (int earlier = word - word % WORDS_PER_GROUP; earlier < word; earlier++) {
      rank += Long.bitCount(words[earlier]);
    }
    return firstCode + rank;
  }

  @Override
  public int ordinalOf(long code) {
    if (code < firstCode || code > lastCode()) {
      return -1;
    }
    int rank = (int) (code - firstCode);
    int group = groupOf(rank);
    int word = group * WORDS_PER_GROUP;
    for (rank -= before[group]; rank >= Long.bitCount(words[word]); word++) {
      rank -= Long.bitCount(words[word]);
    }
    return word * Long.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << rank, words[word]));
  }

  /** The last group that starts at or below the rank. Equal starts mean empty groups. */
  private int groupOf(int rank) {
    int low = 0;
    int high = before.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (before[middle] <= rank) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  @Override
  public int endThrough(long code) {
    return ordinalOf(Math.min(code, lastCode())) + 1;
  }
}

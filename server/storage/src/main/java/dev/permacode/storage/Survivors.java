package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import java.util.BitSet;

/** Consecutive codes for the ordinals that a rebase left, in about a bit each however they lie. */
final class Survivors implements Numbering {
  private static final int WORDS_PER_GROUP = 8;

  private final long[] words;

  /** How many survive before each group of words, and then in all. */
  private final int[] before;

  private final long firstCode;
  private final long lastCode;

  Survivors(BitSet dropped, int ordinals, long firstCode) {
    BitSet kept = new BitSet(ordinals);
    kept.set(0, ordinals);
    kept.andNot(dropped);
    this.words = kept.toLongArray();
    this.before = new int[Math.ceilDiv(words.length, WORDS_PER_GROUP) + 1];
    this.firstCode = firstCode;
    int seen = 0;
    for (int word = 0; word < words.length; word++) {
      if (word % WORDS_PER_GROUP == 0) {
        before[word / WORDS_PER_GROUP] = seen;
      }
      seen += Long.bitCount(words[word]);
    }
    before[before.length - 1] = seen;
    this.lastCode = firstCode + seen - 1;
  }

  /** The code of a group's first survivor, once the group has been counted again. */
  private long firstCodeOf(int group) {
    int seen = before[group];
    int end = Math.min(words.length, (group + 1) * WORDS_PER_GROUP);
    for (int word = group * WORDS_PER_GROUP; word < end; word++) {
      seen += Long.bitCount(words[word]);
    }
    if (seen != before[group + 1]) {
      throw new Changed();
    }
    return firstCode() + before[group];
  }

  @Override
  public long firstCode() {
    if (firstCode + before[before.length - 1] - 1 != lastCode) {
      throw new Changed();
    }
    return firstCode;
  }

  @Override
  public long lastCode() {
    return firstCode() + before[before.length - 1] - 1;
  }

  @Override
  public long codeOf(int ordinal) {
    int word = ordinal / Long.SIZE;
    long bit = 1L << (ordinal % Long.SIZE);
    if (ordinal < 0 || word >= words.length) {
      return Codes.NONE;
    }
    long code = firstCodeOf(word / WORDS_PER_GROUP) + Long.bitCount(words[word] & (bit - 1));
    for (int earlier = word - word % WORDS_PER_GROUP; earlier < word; earlier++) {
      code += Long.bitCount(words[earlier]);
    }
    return (words[word] & bit) == 0 ? Codes.NONE : code;
  }

  @Override
  public int ordinalOf(long code) {
    if (code < firstCode() || code > lastCode()) {
      return -1;
    }
    int group = groupOf((int) (code - firstCode));
    int rank = (int) (code - firstCodeOf(group));
    int word = group * WORDS_PER_GROUP;
    for (; rank >= Long.bitCount(words[word]); word++) {
      rank -= Long.bitCount(words[word]);
    }
    return word * Long.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << rank, words[word]));
  }

  /** The last group that starts at or below the rank. Equal starts mean empty groups. */
  private int groupOf(int rank) {
    int low = 0;
    int high = before.length - 2;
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

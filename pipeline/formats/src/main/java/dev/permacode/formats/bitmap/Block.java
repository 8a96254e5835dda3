package dev.permacode.formats.bitmap;

import static dev.permacode.formats.bitmap.Bitmap.FULL_LENGTH;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * The members of {@link #KEYS} neighbouring containers while they are gathered, as bits. A key's
 * low bits say which is its slot. The work on a slot with few members goes by the words that they
 * are in.
 */
final class Block {
  /** With these, a block fits a core's second cache. */
  static final int KEYS = Integer.SIZE;

  private static final int WORDS = (1 << Bitmap.LOW_BITS) / Long.SIZE;
  private static final int MARK_WORDS = WORDS / Long.SIZE;
  private static final int CHARS_A_WORD = Long.SIZE / Character.SIZE;

  /** Times a power of two, it has different top bits for each. */
  private static final long DE_BRUIJN = 0x03F79D71B4CB0A89L;

  private static final int TOP_BITS_SHIFT = 58;
  private static final byte[] POSITIONS = positions();

  /**
   * A slot that has been given so many members is dense: going through all its words is quicker.
   */
  private static final int DENSE = 64;

  private static final int MOST_SPARES = 8;
  private static final ThreadLocal<Deque<Block>> SPARES = ThreadLocal.withInitial(ArrayDeque::new);

  private final long[] words = new long[KEYS * WORDS];

  /** A bit for each dense slot. */
  private int dense;

  /** Has once each word that is not zero and not of a dense slot, and may have some of those. */
  private final int[] used = new int[2 * KEYS * DENSE];

  private int usedCount;

  /** A bit for each of {@link #used}, which sorts them while they are listed. */
  private final long[] marks = new long[KEYS * MARK_WORDS];

  /** For each slot, no less than its count of members. */
  private final long[] added = new long[KEYS];

  /** With room for what is written past a list's end. */
  private final char[] list = new char[FULL_LENGTH + 2];

  private final int[] wordsOfSlot = new int[WORDS];

  private Block() {}

  /** An empty one. Most sets are far smaller than a block, so each thread keeps a few. */
  static Block borrow() {
    Block spare = SPARES.get().poll();
    return spare == null ? new Block() : spare;
  }

  /** It must be empty, so work that has failed doesn't give it back. */
  void giveBack() {
    Deque<Block> spares = SPARES.get();
    if (spares.size() < MOST_SPARES) {
      spares.push(this);
    }
  }

  private static int slotOf(long key) {
    return (int) key & (KEYS - 1);
  }

  void add(Bitmap bitmap, int container) {
    long key = bitmap.keys[container];
    int start = bitmap.starts[container];
    if (bitmap.isList(container)) {
      addList(key, bitmap.data, start, bitmap.starts[container + 1]);
    } else if (bitmap.isRuns(container)) {
      addRuns(key, bitmap.data, start, bitmap.starts[container + 1]);
    } else {
      int first = slotOf(key) * WORDS;
      note(slotOf(key), bitmap.counts[container]);
      for (int word = 0; word < WORDS; word++) {
        words[first + word] |= wordOf(bitmap.data, start, word);
      }
    }
  }

  private void note(int slot, long moreMembers) {
    added[slot] += moreMembers;
    dense |= (added[slot] >= DENSE ? 1 : 0) << slot;
  }

  private boolean isDense(int slot) {
    return (dense >>> slot & 1) != 0;
  }

  void addList(long key, char[] lows, int from, int to) {
    int first = slotOf(key) * WORDS;
    note(slotOf(key), to - from);
    if (isDense(slotOf(key))) {
      for (int i = from; i < to; i++) {
        words[first + (lows[i] >>> 6)] |= 1L << lows[i];
      }
    } else {
      for (int i = from; i < to; i++) {
        addSparse(first + (lows[i] >>> 6), 1L << lows[i]);
      }
    }
  }

  private void addSparse(int word, long bits) {
    used[usedCount] = word;
    usedCount += 1 - oneUnlessZero(words[word]);
    words[word] |= bits;
  }

  /** Each is a first member and a last. */
  void addRuns(long key, char[] runs, int from, int to) {
    for (int run = from; run < to; run += 2) {
      int first = slotOf(key) * WORDS + (runs[run] >>> 6);
      int last = slotOf(key) * WORDS + (runs[run + 1] >>> 6);
      for (int word = first; word <= last; word++) {
        words[word] |=
            (word == first ? -1L << runs[run] : -1) & (word == last ? -1L >>> ~runs[run + 1] : -1);
      }
      note(slotOf(key), Math.max(DENSE, runs[run + 1] - runs[run] + 1));
    }
  }

  private static long wordOf(char[] bits, int start, int word) {
    int at = start + word * CHARS_A_WORD;
    return bits[at]
        | (long) bits[at + 1] << 16
        | (long) bits[at + 2] << 32
        | (long) bits[at + 3] << 48;
  }

  static int countBits(char[] bits, int start) {
    int count = 0;
    for (int word = 0; word < WORDS; word++) {
      count += Long.bitCount(wordOf(bits, start, word));
    }
    return count;
  }

  /** Empties the other. */
  void combine(Combination.Operator operator, Block other) {
    for (int slot = 0; slot < KEYS; slot++) {
      note(slot, other.added[slot]);
    }
    for (int slots = dense; slots != 0; slots &= slots - 1) {
      int first = lowestBit(slots) * WORDS;
      for (int word = first; word < first + WORDS; word++) {
        words[word] = operator.apply(words[word], other.words[word]);
      }
      other.clear(lowestBit(slots));
    }
    for (int i = 0; i < other.usedCount; i++) {
      addSparse(other.used[i], 0);
    }
    int kept = 0;
    for (int i = 0; i < usedCount; i++) {
      int word = used[i];
      if (!isDense(word / WORDS)) {
        words[word] = operator.apply(words[word], other.words[word]);
        other.words[word] = 0;
        used[kept] = word;
        kept += oneUnlessZero(words[word]);
      }
    }
    usedCount = kept;
    other.noteEmpty();
  }

  int countAndClear() {
    int count = 0;
    for (int slots = dense; slots != 0; slots &= slots - 1) {
      count += count(lowestBit(slots));
      clear(lowestBit(slots));
    }
    for (int i = 0; i < usedCount; i++) {
      count += Long.bitCount(words[used[i]]);
      words[used[i]] = 0;
    }
    noteEmpty();
    return count;
  }

  private int count(int slot) {
    long count = 0;
    for (int word = slot * WORDS; word < (slot + 1) * WORDS; word++) {
      count += Long.bitCount(words[word]);
    }
    return (int) count;
  }

  /** Appends the members, and empties this. The key is any of the block's. */
  void moveTo(Supplier<Bitmap> into, long key) {
    int slots = dense;
    for (int i = 0; i < usedCount; i++) {
      if (!isDense(used[i] / WORDS)) {
        marks[used[i] >>> 6] |= 1L << used[i];
        slots |= 1 << (used[i] / WORDS);
      }
    }
    for (; slots != 0; slots &= slots - 1) {
      moveContainerTo(into.get(), key - slotOf(key) + lowestBit(slots));
    }
    noteEmpty();
  }

  private void moveContainerTo(Bitmap bitmap, long key) {
    int slot = slotOf(key);
    int first = slot * WORDS;
    int count = added[slot] > FULL_LENGTH ? count(slot) : 0;
    if (count <= FULL_LENGTH) {
      bitmap.appendList(key, list, moveToList(slot));
      return;
    }
    int start = bitmap.append(key, count);
    for (int i = 0; i < FULL_LENGTH; i++) {
      bitmap.data[start + i] = (char) (words[first + i / CHARS_A_WORD] >>> (i * Character.SIZE));
    }
    clear(slot);
  }

  private void clear(int slot) {
    Arrays.fill(words, slot * WORDS, (slot + 1) * WORDS, 0);
  }

  private void noteEmpty() {
    Arrays.fill(added, 0);
    dense = 0;
    usedCount = 0;
  }

  /** Lists in {@link #wordsOfSlot} those that are not zero, in order, and returns how many. */
  private int findWords(int slot) {
    int found = 0;
    if (isDense(slot)) {
      for (int word = slot * WORDS; word < (slot + 1) * WORDS; word++) {
        wordsOfSlot[found] = word;
        found += oneUnlessZero(words[word]);
      }
      return found;
    }
    int marked = 0;
    for (int mark = 0; mark < MARK_WORDS; mark++) {
      marked |= oneUnlessZero(marks[slot * MARK_WORDS + mark]) << mark;
    }
    for (; marked != 0; marked &= marked - 1) {
      int mark = slot * MARK_WORDS + lowestBit(marked);
      for (long left = marks[mark]; left != 0; left &= left - 1) {
        wordsOfSlot[found++] = mark * Long.SIZE + lowestBit(left);
      }
      marks[mark] = 0;
    }
    return found;
  }

  /** Returns the list's length. */
  private int moveToList(int slot) {
    int count = 0;
    for (int i = 0, found = findWords(slot); i < found; i++) {
      int word = wordsOfSlot[i];
      long bits = words[word];
      words[word] = 0;
      // Two at a time, since few words have more, and a branch that is seldom taken costs little.
      do {
        list[count] = (char) (word * Long.SIZE + lowestBit(bits));
        count += oneUnlessZero(bits);
        bits &= bits - 1;
        list[count] = (char) (word * Long.SIZE + lowestBit(bits));
        count += oneUnlessZero(bits);
        bits &= bits - 1;
      } while (bits != 0);
    }
    return count;
  }

  private static int oneUnlessZero(long bits) {
    return (int) ((bits | -bits) >>> (Long.SIZE - 1));
  }

  /** Long.numberOfTrailingZeros is a chain of branches until the optimising compiler has run. */
  private static int lowestBit(long bits) {
    return POSITIONS[(int) (((bits & -bits) * DE_BRUIJN) >>> TOP_BITS_SHIFT)];
  }

  private static byte[] positions() {
    byte[] positions = new byte[Long.SIZE];
    for (byte bit = 0; bit < Long.SIZE; bit++) {
      positions[(int) ((DE_BRUIJN << bit) >>> TOP_BITS_SHIFT)] = bit;
    }
    return positions;
  }
}

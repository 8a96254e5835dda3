package dev.permacode.formats.bitmap;

import static dev.permacode.formats.bitmap.Bitmap.FULL_LENGTH;

import java.util.Arrays;

/** One container's members while they are gathered. Emptying it costs little if they are few. */
final class Block {
  /** Times a power of two, it has different top bits for each. */
  private static final int DE_BRUIJN = 0x077CB531;

  private static final int TOP_BITS_SHIFT = 27;
  private static final byte[] POSITIONS = positions();

  private final char[] words = new char[FULL_LENGTH];

  /** A bit for each word that may not be zero. */
  private final int[] used = new int[FULL_LENGTH / Integer.SIZE];

  /** Not kept up once a container of bits has been added. */
  private int count;

  private boolean hasBits;

  void add(Bitmap bitmap, int container) {
    int start = bitmap.starts[container];
    if (bitmap.isRuns(container)) {
      addRuns(bitmap.data, start, bitmap.starts[container + 1]);
    } else if (bitmap.counts[container] <= FULL_LENGTH) {
      addList(bitmap.data, start, bitmap.starts[container + 1]);
    } else {
      addBits(bitmap.data, start);
    }
  }

  void addList(char[] lows, int from, int to) {
    char[] bits = words;
    int repeats = 0;
    for (int i = from; i < to; i++) {
      int word = lows[i] >>> 4;
      int bit = lows[i] & 15;
      repeats += (bits[word] >>> bit) & 1;
      bits[word] = (char) (bits[word] | 1 << bit);
      used[word >>> 5] |= 1 << word;
    }
    count += to - from - repeats;
  }

  private void addBits(char[] bits, int start) {
    char[] own = words;
    for (int word = 0; word < FULL_LENGTH; word++) {
      own[word] |= bits[start + word];
    }
    hasBits = true;
  }

  void addRuns(char[] runs, int from, int to) {
    for (int run = from; run < to; run += 2) {
      addRun(runs[run], runs[run + 1]);
    }
  }

  /** From {@code first} to {@code last}, both included. */
  private void addRun(int first, int last) {
    for (int word = first >>> 4; word <= last >>> 4; word++) {
      int from = Math.max(0, first - word * Character.SIZE);
      int to = Math.min(Character.SIZE, last + 1 - word * Character.SIZE);
      int added = ((1 << to) - (1 << from)) & ~words[word];
      count += Integer.bitCount(added);
      words[word] |= (char) added;
      used[word >>> 5] |= 1 << word;
    }
  }

  static int countBits(char[] bits, int start) {
    int count = 0;
    for (int i = start; i < start + FULL_LENGTH; i += 4) {
      count +=
          Long.bitCount(
              bits[i]
                  | (long) bits[i + 1] << 16
                  | (long) bits[i + 2] << 32
                  | (long) bits[i + 3] << 48);
    }
    return count;
  }

  boolean has(char low) {
    return (words[low >>> 4] >>> (low & 15) & 1) != 0;
  }

  /** Becomes those members of a container of bits that it had, or those that it lacked. */
  void keepOf(char[] bits, int start, boolean had) {
    int flip = had ? 0 : -1;
    for (int word = 0; word < FULL_LENGTH; word++) {
      words[word] = (char) (bits[start + word] & (words[word] ^ flip));
    }
    hasBits = true;
  }

  /** Appends the members, if there are any, and empties this. */
  void moveTo(Bitmap bitmap, long key) {
    int members = hasBits ? countBits(words, 0) : count;
    if (members > FULL_LENGTH) {
      int start = bitmap.append(key, members);
      System.arraycopy(words, 0, bitmap.data, start, FULL_LENGTH);
      Arrays.fill(words, '\0');
    } else if (members > 0) {
      if (hasBits) {
        Arrays.fill(used, -1);
      }
      int start = bitmap.append(key, members);
      moveToList(bitmap.data, start);
    }
    noteEmpty();
  }

  void clear() {
    for (int group = 0; group < used.length; group++) {
      if (hasBits || used[group] != 0) {
        Arrays.fill(words, group * Integer.SIZE, (group + 1) * Integer.SIZE, '\0');
      }
    }
    noteEmpty();
  }

  private void noteEmpty() {
    Arrays.fill(used, 0);
    count = 0;
    hasBits = false;
  }

  private void moveToList(char[] lows, int start) {
    int at = start;
    for (int group = 0; group < used.length; group++) {
      for (int marks = used[group]; marks != 0; marks &= marks - 1) {
        int word = group * Integer.SIZE + lowestBit(marks);
        for (int bits = words[word]; bits != 0; bits &= bits - 1) {
          lows[at++] = (char) (word * Character.SIZE + lowestBit(bits));
        }
        words[word] = 0;
      }
    }
  }

  /** Integer.numberOfTrailingZeros is a chain of branches until the optimising compiler has run. */
  private static int lowestBit(int bits) {
    return POSITIONS[((bits & -bits) * DE_BRUIJN) >>> TOP_BITS_SHIFT];
  }

  private static byte[] positions() {
    byte[] positions = new byte[Integer.SIZE];
    for (byte bit = 0; bit < Integer.SIZE; bit++) {
      positions[(DE_BRUIJN << bit) >>> TOP_BITS_SHIFT] = bit;
    }
    return positions;
  }
}

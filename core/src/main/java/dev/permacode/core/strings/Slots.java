package dev.permacode.core.strings;

import dev.permacode.core.Bytes;

/**
 * Keys as three words each, so that a writer moves and compares them with no regard to length.
 *
 * <pre>
 *             high half of the head   next 3 bytes    low byte   second word    third word
 * short key   place in its shard      bytes 16-18     tag + 1    bytes 0-7      bytes 8-15
 * long key    place in its shard      its length      255        the hash       page, start
 * </pre>
 *
 * The bytes are those after the tag, padded with zeros. No head is zero.
 */
public final class Slots {
  public static final int WORDS = 3;

  public static final int LONGEST_SHORT_KEY = 20;
  private static final int LONG = 0xFF;
  private static final int STEP = 256;

  /** For each length of key, the bits that it has in each word, and then all bits if it is long. */
  private static final long[] MASKS = new long[4 * 32];

  static {
    for (int length = 1; length <= LONGEST_SHORT_KEY; length++) {
      for (int word = 0; word < WORDS; word++) {
        int bytes = Math.min(Long.BYTES, Math.max(0, length - 1 - word * Long.BYTES));
        MASKS[4 * length + word] = Bytes.lowBytes(bytes);
      }
    }
    MASKS[4 * (LONGEST_SHORT_KEY + 1) + WORDS] = -1;
  }

  private Slots() {}

  /**
   * Makes each key's slot, and says if any is long. Whoever stores that one sets its third word.
   */
  static boolean of(Strings keys, long[] hashes, int shards, long[] into) {
    byte[] bytes = keys.bytes();
    int[] offsets = keys.offsets();
    long anyLong = 0;
    for (int i = 0, count = keys.count(); i < count; i++) {
      int at = offsets[i];
      int length = offsets[i + 1] - at;
      int masks = 4 * (Math.min(length, LONGEST_SHORT_KEY + 1) & 31);
      long ifLong = MASKS[masks + WORDS];
      long middle = (Bytes.getInt(bytes, at + 17) & MASKS[masks + 2]) | (length & ifLong);
      long kind = ((bytes[at] + 1) | ifLong) & LONG;
      into[WORDS * i] = KeyedHash.placeInRange(hashes[i], shards) << 32 | middle << 8 | kind;
      into[WORDS * i + 1] = (Bytes.getLong(bytes, at + 1) & MASKS[masks]) | (hashes[i] & ifLong);
      into[WORDS * i + 2] = Bytes.getLong(bytes, at + 9) & MASKS[masks + 1];
      anyLong |= ifLong;
    }
    return anyLong != 0;
  }

  /** With a vector to spare. */
  public static long[] roomFor(int count) {
    return new long[WORDS * count + Strings.SLACK / Long.BYTES];
  }

  /** Where among a slot's bytes one of a short key's lies. */
  public static int placeOfPackedByte(int index) {
    return index < 2 * Long.BYTES ? Long.BYTES + index : 1 + index - 2 * Long.BYTES;
  }

  static void completeOfFirstShape(long[] slots, int count, long[] hashes, int shards) {
    for (int i = 0; i < count; i++) {
      slots[WORDS * i] |= KeyedHash.placeInRange(hashes[i], shards) << 32 | 1;
    }
  }

  public static long place(long head) {
    return head >>> 32;
  }

  public static boolean isLong(long head) {
    return (head & LONG) == LONG;
  }

  /** With no branch. */
  public static int oneIfLong(long head) {
    return ((int) (head & LONG) + 1) >> Byte.SIZE;
  }

  public static int longLength(long head) {
    return (int) head >>> 8;
  }

  public static long address(int page, int start) {
    return (long) page << 32 | start;
  }

  public static int page(long address) {
    return (int) (address >>> 32);
  }

  public static int start(long address) {
    return (int) address;
  }

  /** Adds the keys of the slots {@code chosen[from]} to {@code chosen[to - 1]} to a list. */
  public static void addKeys(
      Shapes shapes, long[] slots, int[] chosen, int from, int to, byte[][] pages, Strings into) {
    int[] lengths = new int[Math.min(to - from, STEP)];
    int[] longOnes = new int[lengths.length];
    for (int first = from; first < to; first += STEP) {
      int count = Math.min(STEP, to - first);
      int longCount = 0;
      for (int i = 0; i < count; i++) {
        long head = slots[WORDS * chosen[first + i]];
        int ifLong = -oneIfLong(head);
        lengths[i] = (longLength(head) & ifLong) | (shapes.shortKeyLength(tag(head)) & ~ifLong);
        longOnes[longCount] = i;
        longCount -= ifLong;
      }
      int firstKey = into.count();
      into.extend(lengths, count);
      byte[] bytes = into.bytes();
      // All are written as if they were short, since a branch would often be guessed wrong.
      for (int i = 0; i < count; i++) {
        int at = into.start(firstKey + i);
        bytes[at] = (byte) tag(slots[WORDS * chosen[first + i]]);
        write(slots, WORDS * chosen[first + i], bytes, at + 1);
      }
      for (int i = 0; i < longCount; i++) {
        lengths[i] = ends(slots, chosen[first + longOnes[i]], pages);
      }
      for (int i = 0; i < longCount; i++) {
        long address = slots[WORDS * chosen[first + longOnes[i]] + 2];
        int key = firstKey + longOnes[i];
        System.arraycopy(
            pages[page(address)], start(address), bytes, into.start(key), into.length(key));
      }
    }
  }

  /** A long key's first and last byte. A tight loop of this fetches many keys at once. */
  public static int ends(long[] slots, int slot, byte[][] pages) {
    long address = slots[WORDS * slot + 2];
    byte[] page = pages[page(address)];
    return page[start(address)] << 8 ^ page[start(address) + longLength(slots[WORDS * slot]) - 1];
  }

  /** The tag of the shape that all of so many slots have, if they are short; or else -1. */
  public static int commonShape(long[] slots, int count) {
    long differing = 0;
    for (int i = 0; i < count; i++) {
      differing |= slots[WORDS * i] ^ slots[0];
    }
    boolean common = count > 0 && (differing & LONG) == 0 && tag(slots[0]) < Shapes.FIRST_PLAIN_TAG;
    return common ? tag(slots[0]) : -1;
  }

  /** How many strings of one shape a block takes. */
  public static int mostInBlock(Shapes shapes, int tag) {
    int length = shapes.shapes[tag].length;
    return Math.min(PackedBlock.MAX_COUNT, (PackedBlock.TARGET_BYTES + length - 1) / length);
  }

  /** What {@link Packer} would make of chosen slots that have a {@link #commonShape}. */
  public static byte[] block(Shapes shapes, int tag, long[] slots, int[] chosen, int from, int to) {
    byte[] block = Packer.emptyUniform(shapes, tag, to - from);
    int stride = shapes.shapes[tag].packedLength;
    int end = block.length - PackedBlock.PADDING;
    int at = end - (to - from) * stride;
    int next = from;
    for (; next < to && at + LONGEST_SHORT_KEY <= block.length; next++, at += stride) {
      write(slots, WORDS * chosen[next], block, at);
    }
    for (byte[] one = new byte[LONGEST_SHORT_KEY]; next < to; next++, at += stride) {
      write(slots, WORDS * chosen[next], one, 0);
      System.arraycopy(one, 0, block, at, stride);
    }
    return block;
  }

  private static int tag(long head) {
    return (int) (head & LONG) - 1;
  }

  /** Writes the padding too. */
  private static void write(long[] slots, int slot, byte[] into, int at) {
    Bytes.setLong(into, at, slots[slot + 1]);
    Bytes.setLong(into, at + 8, slots[slot + 2]);
    Bytes.setInt(into, at + 16, (int) slots[slot] >>> 8);
  }
}

package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.BYTES;
import static dev.permacode.vectors.Inlined.INTS;
import static dev.permacode.vectors.Inlined.WIDTH;
import static dev.permacode.vectors.Inlined.load;
import static dev.permacode.vectors.Inlined.sizesOfTags;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.ULT;

import dev.permacode.core.Bytes;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;

/** Finds where Snappy's tags are, which only the one before can say of each. For one thread. */
final class VectorTags {
  /** A tag that starts in a window has its first three bytes in the window's wide vector. */
  static final int WINDOW = 62;

  static final int MOST_WINDOWS = 40;

  private static final int JUMPS = 6 * WIDTH;
  private static final byte[] COUNTING = ByteVector.zero(BYTES).addIndex(1).toArray();

  private final byte[] scratch = new byte[MOST_WINDOWS * JUMPS];

  /** Lists the first bytes of the windows' tags, up to a long literal, and returns their count. */
  int find(byte[] area, int input, int windows, int[] tags) {
    if (Inlined.WIDE) {
      findJumps(area, input, windows, scratch);
      return findTags(area, input, windows, scratch, tags);
    }
    findSizes(area, input, windows * WINDOW, scratch);
    return followTags(area, input, windows * WINDOW, scratch, tags);
  }

  private static void findSizes(byte[] area, int input, int length, byte[] sizes) {
    for (int at = 0; at < length; at += WIDTH) {
      sizesOfTags(load(area, input + at)).intoArray(sizes, at);
    }
  }

  private static int followTags(byte[] area, int input, int length, byte[] sizes, int[] tags) {
    int count = 0;
    for (int at = 0; at < length && sizes[at] < WINDOW; ) {
      int size = sizes[at];
      tags[count++] = Bytes.getInt(area, input + at);
      at += size;
    }
    return count;
  }

  /**
   * For each byte of each window, taken as a tag's start: where the next tag is, and then those 1,
   * 2, 4, 8 and 16 on within the window, whose last tag leads to itself.
   */
  private static void findJumps(byte[] area, int input, int windows, byte[] jumps) {
    ByteVector lanes = load(COUNTING, 0);
    for (int window = 0; window < windows; window++) {
      int at = window * JUMPS;
      ByteVector next = sizesOfTags(load(area, input + window * WINDOW)).add(lanes);
      ByteVector on1 = lanes.blend(next, next.compare(ULT, (byte) WINDOW));
      ByteVector on2 = on1.selectFrom(on1);
      ByteVector on4 = on2.selectFrom(on2);
      ByteVector on8 = on4.selectFrom(on4);
      next.intoArray(jumps, at);
      on1.intoArray(jumps, at + WIDTH);
      on2.intoArray(jumps, at + 2 * WIDTH);
      on4.intoArray(jumps, at + 3 * WIDTH);
      on8.intoArray(jumps, at + 4 * WIDTH);
      on8.selectFrom(on8).intoArray(jumps, at + 5 * WIDTH);
    }
  }

  private static int findTags(byte[] area, int input, int windows, byte[] jumps, int[] tags) {
    ByteVector lanes = load(COUNTING, 0);
    ByteVector inWord = lanes.and((byte) 3);
    VectorMask<Byte> by1 = lanes.and((byte) 4).compare(NE, (byte) 0);
    VectorMask<Byte> by2 = lanes.and((byte) 8).compare(NE, (byte) 0);
    VectorMask<Byte> by4 = lanes.and((byte) 16).compare(NE, (byte) 0);
    VectorMask<Byte> by8 = lanes.and((byte) 32).compare(NE, (byte) 0);
    ByteVector entry = ByteVector.zero(BYTES);
    int count = 0;
    for (int window = 0; window < windows; window++) {
      int at = window * JUMPS;
      ByteVector bytes = load(area, input + window * WINDOW);
      ByteVector on16 = load(jumps, at + 5 * WIDTH);
      ByteVector low = entry.blend(entry.selectFrom(load(jumps, at + WIDTH)), by1);
      low = low.blend(low.selectFrom(load(jumps, at + 2 * WIDTH)), by2);
      low = low.blend(low.selectFrom(load(jumps, at + 3 * WIDTH)), by4);
      low = low.blend(low.selectFrom(load(jumps, at + 4 * WIDTH)), by8);
      ByteVector high = low.selectFrom(on16);
      ByteVector toLast = on16.selectFrom(on16);
      ByteVector last = entry.selectFrom(toLast);
      low.add(inWord).selectFrom(bytes).reinterpretAsInts().intoArray(tags, count);
      high.add(inWord).selectFrom(bytes).reinterpretAsInts().intoArray(tags, count + INTS.length());
      count += (low.lt(last).trueCount() + high.lt(last).trueCount()) >> 2;
      if ((tags[count] & 0xF3) == 0xF0) {
        break;
      }
      count++;
      entry = entry.selectFrom(toLast.selectFrom(load(jumps, at)).sub((byte) WINDOW));
    }
    return count;
  }
}

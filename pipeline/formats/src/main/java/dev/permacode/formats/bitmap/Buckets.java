package dev.permacode.formats.bitmap;

import static dev.permacode.formats.bitmap.Bitmap.FULL_LENGTH;
import static dev.permacode.formats.bitmap.Bitmap.LOW_BITS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * A bitmap as every file format holds it: for each top half that its members have, that half in
 * four bytes and a standard 32-bit Roaring bitmap of the bottom halves. That is, in little-endian
 * order:
 *
 * <pre>
 * u32 12346, u32 containers    or: u16 12347, u16 containers - 1, a bit for each that is of runs
 * u16 key, u16 count - 1       for each container
 * u32 offset                   for each; left out after 12347 if there are fewer than four
 * the containers               of runs: u16 runs, and for each u16 first, u16 length - 1
 * </pre>
 *
 * <p>Runs are read, but not written: codes are in the order of hashes, so a group seldom has any.
 */
final class Buckets {
  static final int WITHOUT_RUNS = 12346;
  private static final int WITH_RUNS = 12347;
  private static final int LEAST_WITH_OFFSETS = 4;
  private static final int MOST_CONTAINERS = 1 << LOW_BITS;
  private static final int HEADER_BYTES = 8;
  static final int BYTES_A_CONTAINER = 8;

  private Buckets() {}

  static int count(Bitmap bitmap) {
    int count = 0;
    for (int first = 0; first < bitmap.containers; first = endOfBucket(bitmap, first)) {
      count++;
    }
    return count;
  }

  private static int endOfBucket(Bitmap bitmap, int first) {
    long high = bitmap.keys[first] >>> LOW_BITS;
    int end = first;
    while (end < bitmap.containers && bitmap.keys[end] >>> LOW_BITS == high) {
      end++;
    }
    return end;
  }

  static int bytes(Bitmap bitmap) {
    long bytes =
        (long) (Integer.BYTES + HEADER_BYTES) * count(bitmap)
            + (long) BYTES_A_CONTAINER * bitmap.containers
            + (long) Character.BYTES * bitmap.starts[bitmap.containers];
    Bitmap.checkSize(bytes);
    return (int) bytes;
  }

  static ByteBuffer write(Bitmap bitmap, ByteBuffer out) {
    for (int first = 0, end; first < bitmap.containers; first = end) {
      end = endOfBucket(bitmap, first);
      writeLows(bitmap, first, end, out.putInt((int) (bitmap.keys[first] >>> LOW_BITS)));
    }
    return out;
  }

  /** Writes the only bucket, without its top half. */
  static ByteBuffer writeLows(Bitmap bitmap, ByteBuffer out) {
    return writeLows(bitmap, 0, bitmap.containers, out);
  }

  private static ByteBuffer writeLows(Bitmap bitmap, int first, int end, ByteBuffer out) {
    int containers = end - first;
    int start = bitmap.starts[first];
    int[] index = new int[2 * containers];
    for (int i = 0; i < containers; i++) {
      index[i] = (char) bitmap.keys[first + i] | (bitmap.counts[first + i] - 1) << Character.SIZE;
      index[containers + i] =
          HEADER_BYTES
              + BYTES_A_CONTAINER * containers
              + Character.BYTES * (bitmap.starts[first + i] - start);
    }
    out.putInt(WITHOUT_RUNS).putInt(containers).asIntBuffer().put(index);
    skip(out, BYTES_A_CONTAINER * containers);
    out.asCharBuffer().put(bitmap.data, start, bitmap.starts[end] - start);
    return skip(out, Character.BYTES * (bitmap.starts[end] - start));
  }

  private static ByteBuffer skip(ByteBuffer buffer, int bytes) {
    return buffer.position(buffer.position() + bytes);
  }

  /** Like the other readers, it gives the last piece. */
  static Bitmap read(FileBytes in, long count, Pieces into) throws IOException {
    for (long left = count; left != 0; left--) {
      addLows(in, Integer.toUnsignedLong(in.getInt()), into);
    }
    return into.last();
  }

  /** What Java's Roaring64NavigableMap writes by default: a flag, then big-endian numbers. */
  static Bitmap readOldJava(FileBytes in, Pieces into) throws IOException {
    byte signed = in.get();
    int count = Integer.reverseBytes(in.getInt());
    // With the flag and no bucket, it would be the start of a portable file that was cut short.
    require(count >= 0 && (signed == 0 || (signed == 1 && count > 0)));
    for (int left = count; left > 0; left--) {
      addLows(in, Integer.toUnsignedLong(Integer.reverseBytes(in.getInt())), into);
    }
    return into.last();
  }

  /** Reads the only bucket, which has no top half. */
  static Bitmap readLows(FileBytes in, Pieces into) throws IOException {
    addLows(in, 0, into);
    return into.last();
  }

  private static void addLows(FileBytes in, long high, Pieces into) throws IOException {
    int cookie = in.getInt();
    boolean hasRuns = (char) cookie == WITH_RUNS;
    require(hasRuns || cookie == WITHOUT_RUNS);
    int containers = hasRuns ? (cookie >>> Character.SIZE) + 1 : in.getInt();
    require(containers >= 0 && containers <= MOST_CONTAINERS);
    byte[] runFlags = new byte[hasRuns ? Math.ceilDiv(containers, Byte.SIZE) : 0];
    int[] index = new int[containers];
    in.take(runFlags.length).get(runFlags);
    in.take(containers * Integer.BYTES).asIntBuffer().get(index);
    boolean hasOffsets = !hasRuns || containers >= LEAST_WITH_OFFSETS;
    in.take(hasOffsets ? containers * Integer.BYTES : 0);

    BitSet ofRuns = BitSet.valueOf(runFlags);
    require(ofRuns.length() <= containers);
    int from = 0;
    for (int runs = ofRuns.nextSetBit(0); runs >= 0; runs = ofRuns.nextSetBit(from)) {
      addPlain(in, high, index, from, runs, into);
      addRuns(in, keyOf(high, index[runs], into), countOf(index[runs]), into.open());
      from = runs + 1;
    }
    addPlain(in, high, index, from, containers, into);
  }

  private static long keyOf(long high, int entry, Pieces into) throws IOException {
    long key = high << LOW_BITS | (char) entry;
    require(key > into.lastKey());
    return key;
  }

  private static int countOf(int entry) {
    return (entry >>> Character.SIZE) + 1;
  }

  /** Adds a range of containers that are lists or bits. */
  private static void addPlain(FileBytes in, long high, int[] index, int from, int to, Pieces into)
      throws IOException {
    into.expect(to - from, 0);
    for (int next = from; next < to; ) {
      int count = countOf(index[next]);
      if (count <= FULL_LENGTH) {
        next = addLists(in, high, index, next, to, into);
      } else {
        Bitmap piece = into.open();
        int start = piece.append(keyOf(high, index[next++], into), count);
        in.getChars(piece.data, start, FULL_LENGTH);
        require(Block.countBits(piece.data, start) == count);
      }
    }
  }

  /** Most lists are short, so neighbours are copied and checked together. Returns their end. */
  private static int addLists(FileBytes in, long high, int[] index, int from, int to, Pieces into)
      throws IOException {
    Bitmap piece = into.open();
    int first = piece.containers;
    int next = from;
    int length = 0;
    for (; next < to && length < FULL_LENGTH && countOf(index[next]) <= FULL_LENGTH; next++) {
      piece.append(keyOf(high, index[next], into), countOf(index[next]));
      length += countOf(index[next]);
    }
    char[] lows = piece.data;
    int start = piece.starts[first];
    in.getChars(lows, start, length);
    // Each list must rise, so the lows may fall only where one starts.
    int falls = 0;
    for (int at = start + 1; at < start + length; at++) {
      falls += oneUnlessRising(lows, at);
    }
    for (int list = first + 1; list < piece.containers; list++) {
      falls -= oneUnlessRising(lows, piece.starts[list]);
    }
    require(falls == 0);
    return next;
  }

  private static int oneUnlessRising(char[] lows, int at) {
    return (lows[at] - lows[at - 1] - 1) >>> (Integer.SIZE - 1);
  }

  private static void addRuns(FileBytes in, long key, int count, Bitmap into) throws IOException {
    char[] runs = new char[2 * in.getChar()];
    int found = 0;
    for (int run = 0, last = -1; run < runs.length; run += 2) {
      int first = in.getChar();
      require(first > last);
      last = first + in.getChar();
      require(last <= Character.MAX_VALUE);
      runs[run] = (char) first;
      runs[run + 1] = (char) last;
      found += last - first + 1;
    }
    require(found == count);
    if (runs.length < Math.min(count, FULL_LENGTH)) {
      int start = into.append(key, count, runs.length);
      System.arraycopy(runs, 0, into.data, start, runs.length);
    } else {
      Block block = Block.borrow();
      block.addRuns(key, runs, 0, runs.length);
      block.moveTo(() -> into, key);
      block.giveBack();
    }
  }

  static void require(boolean holds) throws IOException {
    if (!holds) {
      throw new IOException("The bitmap is not valid.");
    }
  }
}

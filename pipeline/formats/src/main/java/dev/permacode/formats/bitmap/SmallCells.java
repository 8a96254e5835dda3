package dev.permacode.formats.bitmap;

import dev.permacode.core.Bytes;
import dev.permacode.core.DictionaryTag;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Gathers the members of small cells into one bitmap. Most cells of a table with many groups have a
 * few members, each in a container of its own, and a {@link Bitmap} for each would cost several
 * times as much as its members. It is for one thread.
 */
public final class SmallCells {
  /** A larger cell is quicker to merge by its containers, unless those are nearly empty. */
  private static final int SMALL_BYTES = 2048;

  private static final int MOST_BYTES = 16 << 20;
  private static final int MEMBERS_OF_A_SPARSE_CONTAINER = 4;

  /** So many members fit a core's cache while they are sorted. */
  private static final int USUAL_LOT = 1 << 16;

  private static final int LARGEST_LOT = 1 << 22;

  private long[] members = new long[1024];
  private int count;
  private long least = Long.MAX_VALUE;
  private long greatest;

  /**
   * Takes a cell that is small or sparse, and in the very form that {@link BitmapFormat#writeCell}
   * gives. Any other is left to {@link BitmapFormat#readCell}, which also judges damage.
   *
   * @return its greatest member, 0 if it has none, or -1 if it was not taken
   */
  public long add(byte[] bytes, int start, int length) {
    if (length > MOST_BYTES || length < Long.BYTES) {
      return -1;
    }
    if (count + length / Character.BYTES > members.length) {
      members =
          Arrays.copyOf(members, Math.max(2 * members.length, count + length / Character.BYTES));
    }
    int end = start + length;
    int at = start + Long.BYTES;
    int next = count;
    long last = -1;
    for (long buckets = Bytes.getLong(bytes, start); buckets != 0; buckets--) {
      if (end - at < 3 * Integer.BYTES
          || Bytes.getInt(bytes, at + Integer.BYTES) != Buckets.WITHOUT_RUNS) {
        return -1;
      }
      long high = (long) Bytes.getInt(bytes, at) << Integer.SIZE;
      int containers = Bytes.getInt(bytes, at + 2 * Integer.BYTES);
      int entry = at + 3 * Integer.BYTES;
      if (containers < 0 || containers > (end - entry) / Buckets.BYTES_A_CONTAINER) {
        return -1;
      }
      if (length > SMALL_BYTES && !isSparse(bytes, entry, containers)) {
        return -1;
      }
      at = entry + containers * Buckets.BYTES_A_CONTAINER;
      for (; containers > 0; containers--, entry += Integer.BYTES) {
        int keyAndCount = Bytes.getInt(bytes, entry);
        long base = high | (long) (char) keyAndCount << Bitmap.LOW_BITS;
        int stop = at + Character.BYTES * ((keyAndCount >>> Character.SIZE) + 1);
        if (base <= last || stop > end) {
          return -1;
        }
        for (; at < stop; at += Character.BYTES) {
          long member = base | (bytes[at] & 0xFF) | (bytes[at + 1] & 0xFF) << Byte.SIZE;
          if (member <= last) {
            return -1;
          }
          members[next++] = member;
          last = member;
        }
      }
    }
    if (at != end
        && (end - at != DictionaryTag.BYTES
            || DictionaryTag.atEndOf(ByteBuffer.wrap(bytes, start, length))
                == DictionaryTag.NONE)) {
      return -1;
    }
    if (next > count) {
      least = Math.min(least, members[count]);
      greatest = Math.max(greatest, last);
    }
    count = next;
    return Math.max(0, last);
  }

  /** If so, none of its containers is of bits, as none of a small cell's can be. */
  private static boolean isSparse(byte[] bytes, int entries, int containers) {
    long members = 0;
    int most = 0;
    for (int container = 0; container < containers; container++) {
      int count = (Bytes.getInt(bytes, entries + container * Integer.BYTES) >>> Character.SIZE) + 1;
      members += count;
      most = Math.max(most, count);
    }
    return most <= Bitmap.FULL_LENGTH
        && members <= (long) MEMBERS_OF_A_SPARSE_CONTAINER * containers;
  }

  /**
   * Whether to {@link #take} them now. Members that are far apart wait for more, since merging
   * their bitmaps would cost several times as much as sorting them all at once.
   */
  public boolean isFull() {
    long containers = (greatest - least) >> Bitmap.LOW_BITS;
    return count >= Math.clamp(MEMBERS_OF_A_SPARSE_CONTAINER * containers, USUAL_LOT, LARGEST_LOT);
  }

  /** How many members have been gathered, with repeats. */
  public int size() {
    return count;
  }

  /** Their union. It then starts afresh. */
  public Bitmap take() {
    long[] taken = Arrays.copyOf(members, count);
    count = 0;
    least = Long.MAX_VALUE;
    greatest = 0;
    return Bitmap.of(taken);
  }
}
